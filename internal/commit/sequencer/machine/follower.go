package machine

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/block"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/sequencer/policy"
	"navarretrust.example/tilelog/internal/format/ct"
)

// follower is one boot of a member, to which a term replicates. Within a term,
// timestamps identify and order the heads.
type follower struct {
	name   topology.NodeName
	bootID protocol.BootID
	// acceptsBlocks is false for a member that runs a release with WAL format 2.
	acceptsBlocks bool
	// hasRestarted means that a call was answered with another boot ID.
	hasRestarted bool
	// isBound means that it has promised the epoch and holds the term's bindings.
	isBound bool
	// frontier is that of the tail that it reported to a fence.
	frontier []byte

	// verifiedSize is the prefix of the term's log that it is known to hold, and
	// nextSize the end of what it has staged beyond that.
	verifiedSize, nextSize ct.TreeSize
	// stagedSize is the end of what it reported to have staged, until a copy resumes there.
	stagedSize ct.TreeSize
	// source supplies the entries that it lacks, and the issuers after issuerCursor.
	source           *follower
	issuerCursor     *protocolpb.IssuerCursor
	hasHadSource     bool
	copiedChunkCount int
	// pendingRead is the unanswered call to source, or nil. Only one per chunk is abandoned,
	// because on a slow link each read may delay its source's polls.
	pendingRead      *protocolpb.ReadTail
	hasAbandonedRead bool
	// readAhead is the read of the chunk after the one that it is storing, or nil.
	readAhead *tailRead
	// isCopying means that the last replication call is a copy.
	isCopying bool

	acceptedTimestamp, checkpointTimestamp, sentCheckpointTimestamp ct.Timestamp
	// pendingTime is when the first call since its last durable write was sent, or zero.
	pendingTime time.Time
	// mismatchCount counts the appends that it has refused since it last accepted a head.
	mismatchCount int
	// These count the calls in flight. Both are bounded, so a slow follower receives
	// larger appends and never builds a queue.
	replicationCount, publicationCount int
	// sentTimestamp is that of the last head sent, or zero if no append may be pipelined after it.
	sentTimestamp ct.Timestamp
}

// newFollowers returns the current boot of each reachable member.
func (m *Machine) newFollowers(members protocol.WriteSet) (followers []*follower) {
	for _, member := range members {
		if m.isReachable(member) {
			followers = append(followers, &follower{name: member, bootID: m.peers[member].bootID, acceptsBlocks: m.peers[member].acceptsBlocks})
		}
	}
	return followers
}

// findFollower returns the named follower, or nil.
func (t *term) findFollower(name topology.NodeName) *follower {
	for _, f := range t.followers {
		if f.name == name {
			return f
		}
	}
	return nil
}

func (t *term) filterFollowers(predicate func(topology.NodeName) bool) []*follower {
	return slices.DeleteFunc(slices.Clone(t.followers), func(f *follower) bool { return !predicate(f.name) })
}

func (t *term) hasAccepted(head protocol.Head) func(topology.NodeName) bool {
	return func(name topology.NodeName) bool {
		f := t.findFollower(name)
		return f != nil && f.acceptedTimestamp >= head.Timestamp
	}
}

func (t *term) holdsCheckpoint(head protocol.Head) func(topology.NodeName) bool {
	return func(name topology.NodeName) bool {
		f := t.findFollower(name)
		return f != nil && f.checkpointTimestamp >= head.Timestamp
	}
}

func (t *term) isDurable(head protocol.Head) bool {
	return head.Membership.HasMajority(t.hasAccepted(head))
}

// isAcceptedByAll ignores unreachable followers, which later copy from the others.
func (t *term) isAcceptedByAll(head protocol.Head) bool {
	return !slices.ContainsFunc(t.followers, func(f *follower) bool {
		return f.acceptedTimestamp < head.Timestamp && t.machine.isReachable(f.name)
	})
}

func (t *term) keepsRefusing(name topology.NodeName) bool {
	const maxMismatchCount = 3
	f := t.findFollower(name)
	return f == nil || f.mismatchCount >= maxMismatchCount || !t.machine.isReachable(name)
}

func (t *term) countCopiedChunks() (count int) {
	for _, f := range t.followers {
		count += f.copiedChunkCount
	}
	return count
}

// finishCall decrements callCount, after retryDelay if err is not nil, and reports
// whether the call succeeded.
func (t *term) finishCall(callCount *int, err error) bool {
	if err == nil {
		*callCount--
		return true
	}
	t.logger.Debug("call to a member failed", "error", err)
	t.env.After(retryDelay, func() {
		*callCount--
		t.shard.advance()
	})
	return false
}

// sendFence fences f. A head without a valid MAC counts as a damaged disk.
func (t *term) sendFence(f *follower, callback func(protocol.Report, error)) {
	bindings := t.bindings
	fence := &protocolpb.Fence{Epoch: t.epoch.Encode(), Bindings: bindings.Encode()}
	t.callFollower(f, &protocolpb.Request{Operation: &protocolpb.Request_Fence{Fence: fence}}, func(response *protocolpb.Response, err error) {
		var report protocol.Report
		if err == nil {
			report, err = protocol.ParseReport(f.name, response, 0)
		}
		if report.Head.Exists() && !report.Head.IsAuthentic(t.signer) {
			t.logger.Error("a member reports a tail that no sequencer wrote", "member", f.name, "tree_size", report.Head.Size)
			report = protocol.Report{Member: f.name, BootID: f.bootID, Suspect: true}
		}
		if report.CommittedHead.Exists() && !report.CommittedHead.IsAuthentic(t.signer) {
			t.logger.Error("a member reports a committed head that no sequencer wrote", "member", f.name, "tree_size", report.CommittedHead.Size)
			report.CommittedHead, report.Suspect = protocol.Head{}, true
		}
		t.observe(report.Promised, report.GetLatestHead())
		if err == nil && !f.isBound && bindings != nil && slices.Equal(bindings, t.bindings) {
			f.isBound, f.frontier, f.nextSize = true, response.Content, report.CommittedSize
			f.stagedSize, f.issuerCursor = ct.TreeSize(response.CopyProgress.GetStagedSize()), response.CopyProgress.GetIssuerCursor()
			if f.mismatchCount == 0 && t.adopted.Exists() && report.Head.TreeHead == t.adopted.TreeHead && report.Head.Checksum == t.adopted.Checksum {
				f.verifiedSize, f.nextSize = t.adopted.Size, t.adopted.Size // It answered after the quorum, and needs no copy.
			}
		}
		callback(report, err)
	})
}

// replicate sends f the next thing that it lacks: the fence, entries that are no
// longer in memory, or the retained batches.
func (t *term) replicate(f *follower) {
	if !t.machine.isReachable(f.name) {
		f.pendingTime = time.Time{}
		return
	}
	if f.acceptedTimestamp == t.head.Timestamp {
		return
	}
	if f.pendingTime.IsZero() {
		f.pendingTime = t.env.Now()
	}
	if f.pendingRead != nil && !f.hasAbandonedRead && t.hasBetterSource(f, ct.TreeSize(f.pendingRead.End)) {
		f.replicationCount, f.pendingRead, f.hasAbandonedRead = 0, nil, true
	}
	if f.replicationCount > 0 {
		t.extendPipeline(f)
		return
	}
	f.replicationCount, f.sentTimestamp, f.isCopying = 1, 0, false
	if !f.isBound {
		t.sendFence(f, func(_ protocol.Report, err error) { t.finishCall(&f.replicationCount, err) })
		return
	}
	if f.stagedSize <= t.adopted.Size {
		f.nextSize, f.stagedSize = max(f.nextSize, f.stagedSize), 0
	}
	index := len(t.batches)
	for index > 0 && t.batches[index-1].start >= f.nextSize && t.batches[index-1].head.Timestamp > f.acceptedTimestamp {
		index--
	}
	batches := t.batches[index:]
	if len(batches) == 0 {
		batches = []*batch{{start: t.head.Size, head: t.head}}
	}
	switch {
	case f.nextSize == batches[0].start:
		t.sendBatches(f, batches)
	case t.isCopyDeferred(f):
		f.replicationCount, f.pendingTime = 0, time.Time{}
	default:
		t.copyChunk(f, batches[0].start)
	}
}

// isCopyDeferred keeps a returned member's catch-up from delaying commits. Unless a majority
// needs f, its copy follows the first publication and any pause, and few shards copy at once.
func (t *term) isCopyDeferred(f *follower) bool {
	holderTimeout, firstCommitTimeout, isPaused := standbyStagger, crashTimeout, false
	if t.isFarBehind(f) {
		// A long copy cannot replace a holder soon, and would slow a busy one further.
		holderTimeout, firstCommitTimeout = silenceTimeout, heartbeatTimeout
		isPaused = t.env.Now().Before(t.machine.peers[f.name].nextCopyTime)
	}
	holdsTail := func(name topology.NodeName) bool {
		other := t.findFollower(name)
		return other != nil && other != f && other.isBound && other.verifiedSize >= t.head.CommittedSize && other.verifiedSize >= t.adopted.Size &&
			!t.machine.isSilent(name, holderTimeout)
	}
	isFirstCommit := !t.published.Exists() && t.env.Now().Sub(t.lastBatchTime) < firstCommitTimeout
	return t.head.Membership.HasMajority(holdsTail) && (isFirstCommit || isPaused || t.machine.countCopies(f.name) > t.machine.peers[f.name].extraCopyCount)
}

// countCopies returns the number of shards with a chunk in flight to member.
func (m *Machine) countCopies(member topology.NodeName) (count int) {
	isCopying := func(f *follower) bool { return f.name == member && f.isCopying && f.replicationCount > 0 }
	for _, s := range m.shards {
		if s.term != nil && slices.ContainsFunc(s.term.followers, isCopying) {
			count++
		}
	}
	return count
}

// isFarBehind reports whether f has missed more than the last few batches.
func (t *term) isFarBehind(f *follower) bool {
	const maxLagMilliseconds = 2000
	report, isKnown := t.getReport(f.name)
	return isKnown && report.Head.Timestamp+maxLagMilliseconds < max(t.adopted.Timestamp, t.published.Timestamp)
}

// isCopyPaced is true while commits are slow, but only soon after member's return, so
// that it also catches up under lasting overload.
func (t *term) isCopyPaced(member topology.NodeName) bool {
	return t.machine.hasSlowCommits() && t.env.Now().Sub(t.machine.peers[member].returnTime) < policy.OutageTimeout
}

// paceCopies follows each chunk. A fast one lets another shard copy to member concurrently, so that
// transfer, verification and fsync overlap. Paced copies run at half their rate.
func (t *term) paceCopies(member topology.NodeName, chunkDuration time.Duration) {
	const maxExtraCopyCount = 3
	p := t.machine.peers[member]
	if p.extraCopyCount = min(p.extraCopyCount+1, maxExtraCopyCount); chunkDuration-t.machine.distance > slowCommitLatency || t.machine.hasSlowCommits() {
		p.extraCopyCount = 0
	}
	if t.isCopyPaced(member) {
		p.nextCopyTime = t.env.Now().Add(chunkDuration)
	}
}

// extendPipeline transfers further batches while f still writes the earlier ones.
func (t *term) extendPipeline(f *follower) {
	if f.sentTimestamp == 0 || f.replicationCount >= t.machine.getPipelineDepth() {
		return
	}
	index := len(t.batches)
	for index > 0 && t.batches[index-1].head.Timestamp > f.sentTimestamp {
		index--
	}
	// At index 0, batches that f lacks may have been freed.
	if index > 0 && index < len(t.batches) {
		f.replicationCount++
		t.sendBatches(f, t.batches[index:])
	}
}

// getAppendLength returns what entries of size count in an append to any follower.
func (t *term) getAppendLength(size entrySize) int {
	if slices.ContainsFunc(t.followers, func(f *follower) bool { return !f.acceptsBlocks }) {
		return size.uncompressed
	}
	return size.getCost()
}

// sendBatches sends a prefix of batches as one append.
func (t *term) sendBatches(f *follower, batches []*batch) {
	getLength := func(b *batch) int { return b.length - b.size.getCost() + t.getAppendLength(b.size) }
	first := batches[0]
	chunk := &protocolpb.Chunk{Start: uint64(first.start), Blocks: slices.Clip(first.blocks), Issuers: slices.Clip(first.issuers)}
	head, length := first.head, getLength(first)
	for _, b := range batches[1:] {
		if length += getLength(b); length > t.machine.Limits.BatchBytes {
			break
		}
		chunk.Blocks, chunk.Issuers, head = append(chunk.Blocks, b.blocks...), append(chunk.Issuers, b.issuers...), b.head
	}
	if !f.acceptsBlocks {
		chunk.Entries, _ = block.Decompress(chunk.Blocks) // After an error, the member refuses the head.
		chunk.Blocks = nil
	}
	t.sendHead(f, chunk, head)
}

// sendHead sends chunk, which ends with head.
func (t *term) sendHead(f *follower, chunk *protocolpb.Chunk, head protocol.Head) {
	f.sentTimestamp = head.Timestamp
	t.sendAppend(f, chunk, head, func() {
		if head.Timestamp > f.acceptedTimestamp { // Responses arrive in any order.
			f.verifiedSize, f.nextSize, f.acceptedTimestamp, f.mismatchCount = head.Size, head.Size, head.Timestamp, 0
		}
	})
}

// listSources returns the other followers that hold the entries up to end. It omits the
// silent ones, unless all are.
func (t *term) listSources(f *follower, end ct.TreeSize) []*follower {
	sources := slices.DeleteFunc(slices.Clone(t.followers), func(source *follower) bool {
		return source == f || source.verifiedSize < end || !t.machine.isReachable(source.name)
	})
	isSilent := func(source *follower) bool { return t.machine.isSilent(source.name, standbyStagger) }
	if answering := slices.DeleteFunc(slices.Clone(sources), isSilent); len(answering) > 0 {
		return answering
	}
	return sources
}

func (t *term) hasBetterSource(f *follower, end ct.TreeSize) bool {
	sources := t.listSources(f, end)
	return len(sources) > 0 && !slices.Contains(sources, f.source)
}

// copyChunk relays one chunk of [f.nextSize, end) from another follower. The
// source is not trusted: f verifies the staged entries against the next head.
func (t *term) copyChunk(f *follower, end ct.TreeSize) {
	if sources := t.listSources(f, end); !slices.Contains(sources, f.source) {
		if len(sources) == 0 {
			t.finishCall(&f.replicationCount, errors.New("no reachable member holds the entries"))
			return
		}
		f.source = sources[t.env.Random()%uint64(len(sources))]
		// The local member saves a round trip. Later choices are random, in case it is faulty.
		if local := t.findFollower(t.machine.Name); !f.hasHadSource && slices.Contains(sources, local) {
			f.source = local
		}
		hasCursor := func(source *follower) bool { return uint64(source.bootID) == f.issuerCursor.GetBootId() }
		if index := slices.IndexFunc(sources, hasCursor); !f.hasHadSource && index >= 0 {
			f.source = sources[index]
		}
		f.hasHadSource = true
	}
	// The oldest retained batch may be freed during the copy, so aim beyond it.
	if len(t.batches) > 0 && end == t.batches[0].start {
		end = f.source.verifiedSize
	}
	f.isCopying = true
	read := &protocolpb.ReadTail{Start: uint64(f.nextSize), End: uint64(end), IssuerCursor: f.issuerCursor, AcceptsBlocks: f.acceptsBlocks}
	f.pendingRead = read
	startTime := t.env.Now()
	t.readTail(f, read, func(response *protocolpb.Response, err error) {
		if f.pendingRead != read {
			return // Another source has replaced it.
		}
		f.pendingRead, f.hasAbandonedRead = nil, false
		chunk := response.GetChunk()
		leaves, parseErr := ct.ParseLeaves(chunk.GetEntries())
		if err := errors.Join(err, parseErr); err != nil {
			f.source = nil
			t.finishCall(&f.replicationCount, err)
			return
		}
		// In a takeover, the last chunk carries the first head, which saves an fsync and a round trip.
		count := uint64(len(leaves)) + chunk.GetBlockEntryCount()
		if !t.published.Exists() && count > 0 && ct.TreeSize(chunk.Start+count) == t.batches[0].head.Size && f.acceptedTimestamp == 0 {
			t.sendHead(f, &protocolpb.Chunk{Start: chunk.Start, Entries: chunk.Entries, Blocks: chunk.Blocks, Issuers: chunk.Issuers}, t.batches[0].head)
			return
		}
		next := &protocolpb.ReadTail{
			Start: chunk.GetStart() + count, End: read.End, IssuerCursor: cmp.Or(chunk.GetIssuerCursor(), f.issuerCursor), AcceptsBlocks: f.acceptsBlocks,
		}
		// Only a long copy gains from reading ahead, and a paced one would read during its pauses.
		if next.Start < next.End && f.source != nil && t.isFarBehind(f) && !t.isCopyPaced(f.name) {
			f.readAhead = t.startTailRead(f.source, next)
		}
		t.sendAppend(f, chunk, protocol.Head{}, func() {
			f.nextSize, f.issuerCursor = ct.TreeSize(next.Start), next.IssuerCursor
			f.copiedChunkCount++
			t.paceCopies(f.name, t.env.Now().Sub(startTime))
		})
	})
}

func (t *term) sendAppend(f *follower, chunk *protocolpb.Chunk, head protocol.Head, onSuccess func()) {
	isPipelined := f.replicationCount > 1
	operation := &protocolpb.Request_Append{Append: &protocolpb.Append{Epoch: t.epoch.Encode(), Chunk: chunk, Head: head.Encoded}}
	t.callFollower(f, &protocolpb.Request{Operation: operation}, func(response *protocolpb.Response, err error) {
		if t.finishCall(&f.replicationCount, err) {
			f.pendingTime = time.Time{}
			delete(t.stalls, f.name)
			onSuccess()
			return
		}
		// The pipeline drains, and restarts from the accepted head. A pipelined append
		// may be refused only because its predecessor was lost.
		f.sentTimestamp = 0
		if !isPipelined && response.GetRefusal() == protocolpb.Refusal_REFUSAL_MISMATCH {
			// A new fence tells from where to copy again.
			f.isBound, f.source = false, nil
			f.mismatchCount++
			if t.head.Membership.IntersectsEveryMajority(t.keepsRefusing) {
				t.fail(errors.New("the write set keeps refusing a batch, which may be corrupt in this node's memory"))
			}
		}
	})
}
