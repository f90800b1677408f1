package machine

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/sequencer/policy"
	"navarretrust.example/tilelog/internal/format/ct"
)

// isCopyDeferred keeps a returned member's catch-up from delaying commits. Unless a majority
// needs f, its copy follows the first publication and any pause, and few shards copy at once.
func (r *replicator) isCopyDeferred(f *follower) bool {
	holderTimeout, firstCommitTimeout, isPaused := standbyStagger, crashTimeout, false
	if r.isFarBehind(f) {
		// A long copy cannot replace a holder soon, and would slow a busy one further.
		holderTimeout, firstCommitTimeout = silenceTimeout, heartbeatTimeout
		isPaused = r.env.Now().Before(r.machine.peers[f.name].nextCopyTime)
	}
	holdsTail := func(name topology.NodeName) bool {
		other := r.findFollower(name)
		return other != nil && other != f && other.isBound && other.verifiedSize >= r.head.CommittedSize && other.verifiedSize >= r.adopted.Size &&
			!r.machine.isSilent(name, holderTimeout)
	}
	isFirstCommit := !r.published.Exists() && r.env.Now().Sub(r.committer.lastBatchTime) < firstCommitTimeout
	return r.head.Membership.HasMajority(holdsTail) && (isFirstCommit || isPaused || r.machine.countCopies(f.name) > r.machine.peers[f.name].extraCopyCount)
}

// countCopies returns the number of shards with a chunk in flight to member.
func (m *Machine) countCopies(member topology.NodeName) (count int) {
	isCopying := func(f *follower) bool { return f.name == member && f.isCopying && f.replicationCount > 0 }
	for _, s := range m.shards {
		if s.term != nil && slices.ContainsFunc(s.term.replicator.followers, isCopying) {
			count++
		}
	}
	return count
}

// isFarBehind reports whether f has missed more than the last few batches.
func (r *replicator) isFarBehind(f *follower) bool {
	const maxLagMilliseconds = 2000
	report, isKnown := r.getReport(f.name)
	return isKnown && report.Head.Timestamp+maxLagMilliseconds < max(r.adopted.Timestamp, r.published.Timestamp)
}

// isCopyPaced is true while commits are slow, but only soon after member's return, so
// that it also catches up under lasting overload.
func (r *replicator) isCopyPaced(member topology.NodeName) bool {
	return r.machine.hasSlowCommits() && r.env.Now().Sub(r.machine.peers[member].returnTime) < policy.OutageTimeout
}

// paceCopies follows each chunk. A fast one lets another shard copy to member concurrently, so that
// transfer, verification and fsync overlap. Paced copies run at half their rate.
func (r *replicator) paceCopies(member topology.NodeName, chunkDuration time.Duration) {
	const maxExtraCopyCount = 3
	p := r.machine.peers[member]
	if p.extraCopyCount = min(p.extraCopyCount+1, maxExtraCopyCount); chunkDuration-r.machine.distance > slowCommitLatency || r.machine.hasSlowCommits() {
		p.extraCopyCount = 0
	}
	if r.isCopyPaced(member) {
		p.nextCopyTime = r.env.Now().Add(chunkDuration)
	}
}

// listSources returns the other followers that hold the entries up to end. It omits the
// silent ones, unless all are.
func (r *replicator) listSources(f *follower, end ct.TreeSize) []*follower {
	sources := slices.DeleteFunc(slices.Clone(r.followers), func(source *follower) bool {
		return source == f || source.verifiedSize < end || !r.machine.isReachable(source.name)
	})
	isSilent := func(source *follower) bool { return r.machine.isSilent(source.name, standbyStagger) }
	if answering := slices.DeleteFunc(slices.Clone(sources), isSilent); len(answering) > 0 {
		return answering
	}
	return sources
}

func (r *replicator) hasBetterSource(f *follower, end ct.TreeSize) bool {
	sources := r.listSources(f, end)
	return len(sources) > 0 && !slices.Contains(sources, f.source)
}

// copyChunk relays one chunk of [f.nextSize, end) from another follower. The
// source is not trusted: f verifies the staged entries against the next head.
func (r *replicator) copyChunk(f *follower, end ct.TreeSize) {
	if sources := r.listSources(f, end); !slices.Contains(sources, f.source) {
		if len(sources) == 0 {
			r.finishCall(&f.replicationCount, errors.New("no reachable member holds the entries"))
			return
		}
		f.source = sources[r.env.Random()%uint64(len(sources))]
		// The local member saves a round trip. Later choices are random, in case it is faulty.
		if local := r.findFollower(r.machine.Name); !f.hasHadSource && slices.Contains(sources, local) {
			f.source = local
		}
		hasCursor := func(source *follower) bool { return uint64(source.bootID) == f.issuerCursor.GetBootId() }
		if index := slices.IndexFunc(sources, hasCursor); !f.hasHadSource && index >= 0 {
			f.source = sources[index]
		}
		f.hasHadSource = true
	}
	// The oldest retained batch may be freed during the copy, so aim beyond it.
	if len(r.committer.batches) > 0 && end == r.committer.batches[0].start {
		end = f.source.verifiedSize
	}
	f.isCopying = true
	read := &protocolpb.ReadTail{Start: uint64(f.nextSize), End: uint64(end), IssuerCursor: f.issuerCursor, AcceptsBlocks: f.acceptsBlocks}
	f.pendingRead = read
	startTime := r.env.Now()
	r.readTail(f, read, func(response *protocolpb.Response, err error) {
		if f.pendingRead != read {
			return // Another source has replaced it.
		}
		f.pendingRead, f.hasAbandonedRead = nil, false
		chunk := response.GetChunk()
		leaves, parseErr := ct.ParseLeaves(chunk.GetEntries())
		if err := errors.Join(err, parseErr); err != nil {
			f.source = nil
			r.finishCall(&f.replicationCount, err)
			return
		}
		// In a takeover, the last chunk carries the first head, which saves an fsync and a round trip.
		count := uint64(len(leaves)) + chunk.GetBlockEntryCount()
		if !r.published.Exists() && count > 0 && ct.TreeSize(chunk.Start+count) == r.committer.batches[0].head.Size && f.acceptedTimestamp == 0 {
			r.sendHead(f, &protocolpb.Chunk{Start: chunk.Start, Entries: chunk.Entries, Blocks: chunk.Blocks, Issuers: chunk.Issuers}, r.committer.batches[0].head)
			return
		}
		next := &protocolpb.ReadTail{
			Start: chunk.GetStart() + count, End: read.End, IssuerCursor: cmp.Or(chunk.GetIssuerCursor(), f.issuerCursor), AcceptsBlocks: f.acceptsBlocks,
		}
		// Only a long copy gains from reading ahead, and a paced one would read during its pauses.
		if next.Start < next.End && f.source != nil && r.isFarBehind(f) && !r.isCopyPaced(f.name) {
			f.readAhead = r.startTailRead(f.source, next)
		}
		r.sendAppend(f, chunk, protocol.Head{}, func() {
			f.nextSize, f.issuerCursor = ct.TreeSize(next.Start), next.IssuerCursor
			f.copiedChunkCount++
			r.paceCopies(f.name, r.env.Now().Sub(startTime))
		})
	})
}

func (r *replicator) countCopiedChunks() (count int) {
	for _, f := range r.followers {
		count += f.copiedChunkCount
	}
	return count
}
