package machine

import (
	"cmp"
	"errors"
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// maxConcurrentPulls is the number of shards that one member copies at once, unless a majority needs it for more.
const maxConcurrentPulls = 4

var errSourceFailed = errors.New("the source of a copy has failed")

// isCopyDeferred keeps a returned member's catch-up from delaying commits. Unless a majority
// needs f, its copy follows the first publication, and few shards copy at once.
func (r *replicator) isCopyDeferred(f *follower) bool {
	firstCommitTimeout := crashTimeout
	if r.isFarBehind(f) {
		firstCommitTimeout = heartbeatTimeout
	}
	isFirstCommit := !r.published.Exists() && r.env.Now().Sub(r.committer.lastBatchTime) < firstCommitTimeout
	return r.hasMajorityWithout(f) && (isFirstCommit || r.machine.countPulls(f.name) >= maxConcurrentPulls)
}

// hasMajorityWithout reports whether a majority other than f answers and holds the committed and the adopted entries.
func (r *replicator) hasMajorityWithout(f *follower) bool {
	holderTimeout := standbyStagger
	if r.isFarBehind(f) {
		holderTimeout = silenceTimeout // A long copy cannot replace a holder soon, and would slow a busy one further.
	}
	return r.head.Membership.HasMajority(func(name topology.NodeName) bool {
		other := r.findFollower(name)
		return other != nil && other != f && other.isBound && other.verifiedSize >= r.head.CommittedSize && other.verifiedSize >= r.adopted.Size &&
			!r.machine.isSilent(name, holderTimeout)
	})
}

// countPulls returns the number of shards that member is copying.
func (m *Machine) countPulls(member topology.NodeName) (count int) {
	isPulling := func(f *follower) bool { return f.name == member && f.pendingPull != nil }
	for _, s := range m.shards {
		if s.term != nil && slices.ContainsFunc(s.term.replicator.followers, isPulling) {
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

// selectSource prefers the source whose issuers f has begun to copy, then f's zone, and then a node other
// than the sequencer's. Once that source has been replaced, the choice is random, in case it is faulty.
func (r *replicator) selectSource(f *follower, sources []*follower) *follower {
	if f.hasHadSource {
		return sources[r.env.Random()%uint64(len(sources))]
	}
	f.hasHadSource = true
	zone := r.machine.findZone(f.name)
	computeCost := func(source *follower) (cost int) {
		if uint64(source.bootID) == f.issuerCursor.GetBootId() {
			return -1
		}
		if r.machine.findZone(source.name) != zone {
			cost += 2
		}
		if source.name == r.machine.Name {
			cost++
		}
		return cost
	}
	return slices.MinFunc(sources, func(a, b *follower) int { return cmp.Compare(computeCost(a), computeCost(b)) })
}

func (m *Machine) findZone(name topology.NodeName) string {
	nodes := m.Environment.Nodes()
	if index := slices.IndexFunc(nodes, func(node topology.Node) bool { return node.Name == name }); index >= 0 {
		return nodes[index].Zone
	}
	return ""
}

// startPull makes f copy from another follower that holds the entries up to minSize. The
// source is not trusted: f verifies the staged entries against the next head.
func (r *replicator) startPull(f *follower, minSize ct.TreeSize) {
	sources := r.listSources(f, minSize)
	if len(sources) == 0 && r.isAdoptedFromRing && !r.published.Exists() && f.nextSize < r.adopted.Size {
		r.startMirrorCopy(f)
		return
	} else if len(sources) == 0 {
		r.finishCall(&f.replicationCount, errors.New("no reachable member holds the entries"))
		return
	}
	if !slices.Contains(sources, f.source) {
		f.source = r.selectSource(f, sources)
	}
	// The oldest retained batch may be freed during the copy, so it aims at all that the source holds.
	end, readTimeout := f.source.verifiedSize, r.machine.extendTimeout(callTimeout)
	head := r.findHead(end)
	pull := &protocolpb.Pull{
		Epoch: r.epoch.Encode(), Source: string(f.source.name), SourceBootId: uint64(f.source.bootID), TimeoutNanoseconds: int64(readTimeout),
		Read: &protocolpb.ReadTail{
			Start: uint64(f.nextSize), End: uint64(end), IssuerCursor: f.issuerCursor, AcceptsBlocks: f.acceptsBlocks,
			IsBackground: r.published.Exists() && r.hasMajorityWithout(f),
		},
		Head: head.Encoded,
	}
	f.pendingPull = pull
	finish := r.newPullCallback(f, pull, head)
	if f.acceptsBlocks && f.source.acceptsBlocks {
		r.callFollowerWithin(readTimeout+2*protocol.PullDuration, f, &protocolpb.Request{Operation: &protocolpb.Request_Pull{Pull: pull}}, finish)
	} else {
		r.emulatePull(f, pull, finish)
	}
}

func (r *replicator) newPullCallback(f *follower, pull *protocolpb.Pull, head protocol.Head) func(*protocolpb.Response, error) {
	return func(response *protocolpb.Response, err error) {
		if f.pendingPull == pull { // Otherwise another source has replaced it.
			r.finishPull(f, head, response, err)
		}
	}
}

// findHead returns the term's newest head of size in memory, which may not exist.
func (r *replicator) findHead(size ct.TreeSize) protocol.Head {
	for _, b := range slices.Backward(r.committer.batches) {
		if b.head.Size == size {
			return b.head
		}
	}
	return protocol.Head{}
}

func (r *replicator) finishPull(f *follower, head protocol.Head, response *protocolpb.Response, err error) {
	f.pendingPull, f.hasAbandonedPull = nil, false
	progress := response.GetCopyProgress()
	if err == nil {
		f.nextSize, f.issuerCursor = ct.TreeSize(progress.GetStagedSize()), progress.GetIssuerCursor()
	}
	if err != nil || progress.GetHasSourceFailed() {
		f.source = nil
		err = cmp.Or(err, errSourceFailed)
	}
	if !r.finishWrite(f, response, err, false) {
		return
	}
	f.copyStepCount++
	if progress.GetHasAcceptedHead() {
		r.recordAcceptedHead(f, head, response)
	}
}

// emulatePull copies one chunk through this node. A rolling upgrade needs it: the release with WAL format 2 neither pulls nor answers a storage node.
func (r *replicator) emulatePull(f *follower, pull *protocolpb.Pull, finish func(*protocolpb.Response, error)) {
	r.callFollower(f.source, &protocolpb.Request{Operation: &protocolpb.Request_ReadTail{ReadTail: pull.Read}}, func(response *protocolpb.Response, err error) {
		if err != nil || f.pendingPull != pull {
			finish(nil, err)
			return
		}
		r.forwardChunk(f, pull, response.GetChunk(), finish)
	})
}

// forwardChunk appends a chunk that answers pull.Read, and gives finish the response that pull would have had.
func (r *replicator) forwardChunk(f *follower, pull *protocolpb.Pull, chunk *protocolpb.Chunk, finish func(*protocolpb.Response, error)) {
	next, err := protocol.AdvanceRead(pull.Read, chunk)
	if err != nil {
		finish(nil, err)
		return
	}
	operation := protocol.NewPulledAppend(pull, chunk, next)
	r.callFollower(f, &protocolpb.Request{Operation: operation}, func(response *protocolpb.Response, err error) {
		progress := &protocolpb.CopyProgress{StagedSize: next.Start, IssuerCursor: next.IssuerCursor, HasAcceptedHead: len(operation.Append.Head) > 0}
		finish(&protocolpb.Response{Refusal: response.GetRefusal(), CopyProgress: progress}, err)
	})
}

func (r *replicator) countCopySteps() (count int) {
	for _, f := range r.followers {
		count += f.copyStepCount
	}
	return count
}
