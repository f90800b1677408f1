package machine

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/commit/block"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// replicator is the part of a term that brings each follower's log up to head.
type replicator struct {
	*term
	followers []*follower
	// bindings is nil until a quorum has answered the first fence.
	bindings protocol.Bindings
	// mirrorReadCount counts the calls of ReadMirrorTail in flight.
	mirrorReadCount int
}

// callFollower sends request to the follower's boot. A refusal becomes an error,
// and a refused epoch ends the term. callback does not run once the term has ended.
func (r *replicator) callFollower(f *follower, request *protocolpb.Request, callback func(*protocolpb.Response, error)) {
	r.callFollowerWithin(r.machine.extendTimeout(callTimeout), f, request, callback)
}

func (r *replicator) callFollowerWithin(timeout time.Duration, f *follower, request *protocolpb.Request, callback func(*protocolpb.Response, error)) {
	request.Shard, request.BootId = string(r.signer.Name), uint64(f.bootID)
	sendTime, usesWriteLink := r.env.Now(), request.GetAppend().GetHead() != nil || request.GetFence() != nil
	r.env.CallMember(f.name, request, timeout, func(response *protocolpb.Response, err error) {
		if err == nil && usesWriteLink {
			r.machine.peers[f.name].writeProbe.recordResponse(r.env.Now().Sub(sendTime))
		}
		if r.err != nil {
			return
		}
		if refusal := response.GetRefusal(); refusal != protocolpb.Refusal_REFUSAL_NONE {
			err = fmt.Errorf("%s answered %s", f.name, refusal)
			f.hasRestarted = f.hasRestarted || refusal == protocolpb.Refusal_REFUSAL_BOOT_ID
			if report, parseErr := protocol.ParseReport(f.name, response, 0); parseErr == nil && !report.Promised.Admits(r.epoch) && report.Promised != r.getClaimedEpoch() {
				r.observe(report.Promised, report.Head)
				r.fail(fmt.Errorf("%w: %s has promised epoch %v", errSuperseded, f.name, report.Promised))
			}
		}
		callback(response, err)
		r.shard.advance()
	})
}

// finishCall decrements callCount, after retryDelay if err is not nil, and reports
// whether the call succeeded.
func (r *replicator) finishCall(callCount *int, err error) bool {
	if err == nil {
		*callCount--
		return true
	}
	r.logger.Debug("call to a member failed", "error", err)
	r.env.After(retryDelay, func() {
		*callCount--
		r.shard.advance()
	})
	return false
}

// fenceRound collects the answers to one fence per follower.
type fenceRound struct {
	reports                     protocol.Reports
	followerCount, pendingCount int
	startTime                   time.Time
}

func (r *replicator) startFenceRound(followers []*follower) *fenceRound {
	round := &fenceRound{followerCount: len(followers), pendingCount: len(followers), startTime: r.env.Now()}
	for _, f := range followers {
		r.sendFence(f, func(report protocol.Report, err error) {
			round.pendingCount--
			if err == nil {
				round.reports = append(round.reports, report)
			}
		})
	}
	return round
}

// sendFence fences f. A head without a valid MAC counts as a damaged disk.
func (r *replicator) sendFence(f *follower, callback func(protocol.Report, error)) {
	bindings := r.bindings
	fence := &protocolpb.Fence{Epoch: r.epoch.Encode(), Bindings: bindings.Encode()}
	r.callFollower(f, &protocolpb.Request{Operation: &protocolpb.Request_Fence{Fence: fence}}, func(response *protocolpb.Response, err error) {
		var report protocol.Report
		if err == nil {
			report, err = protocol.ParseReport(f.name, response, 0)
		}
		if report.Head.Exists() && !report.Head.IsAuthentic(r.signer) {
			r.logger.Error("a member reports a tail that no sequencer wrote", "member", f.name, "tree_size", report.Head.Size)
			report = protocol.Report{Member: f.name, BootID: f.bootID, Suspect: true}
		}
		if report.CommittedHead.Exists() && !report.CommittedHead.IsAuthentic(r.signer) {
			r.logger.Error("a member reports a committed head that no sequencer wrote", "member", f.name, "tree_size", report.CommittedHead.Size)
			report.CommittedHead, report.Suspect = protocol.Head{}, true
		}
		r.observe(report.Promised, report.GetLatestHead())
		r.takeover.checkLateReport(report)
		if err == nil && !f.isBound && bindings != nil && slices.Equal(bindings, r.bindings) {
			f.isBound, f.frontier, f.nextSize = true, response.Content, report.CommittedSize
			f.stagedSize, f.issuerCursor = ct.TreeSize(response.CopyProgress.GetStagedSize()), response.CopyProgress.GetIssuerCursor()
			f.fencedHead = report.Head
			r.compareFencedHead(f)
		}
		callback(report, err)
	})
}

// bindFollower fences a follower that is outside the takeover's quorum, or has refused an append.
func (r *replicator) bindFollower(f *follower) {
	f.replicationCount++
	r.sendFence(f, func(_ protocol.Report, err error) { r.finishCall(&f.replicationCount, err) })
}

// compareFencedHead spares f a copy if it has reported the adopted tail.
func (r *replicator) compareFencedHead(f *follower) {
	if f.isBound && f.mismatchCount == 0 && r.adopted.Exists() && f.fencedHead.TreeHead == r.adopted.TreeHead && f.fencedHead.Checksum == r.adopted.Checksum {
		f.verifiedSize, f.nextSize = r.adopted.Size, r.adopted.Size
	}
}

// replicate sends f the next thing that it lacks: the fence, entries that are no
// longer in memory, or the retained batches.
func (r *replicator) replicate(f *follower) {
	if !r.machine.isReachable(f.name) {
		f.pendingTime = time.Time{}
		return
	}
	if f.acceptedTimestamp == r.head.Timestamp {
		return
	}
	if f.pendingTime.IsZero() {
		f.pendingTime = r.env.Now()
	}
	if f.pendingPull != nil && !f.hasAbandonedPull && r.hasBetterSource(f, ct.TreeSize(f.pendingPull.Read.End)) {
		f.replicationCount, f.pendingPull, f.hasAbandonedPull = 0, nil, true
	}
	if f.replicationCount > 0 {
		r.extendPipeline(f)
		return
	}
	f.sentTimestamp = 0
	if !f.isBound {
		r.bindFollower(f)
		return
	}
	f.replicationCount = 1
	if f.stagedSize <= r.adopted.Size {
		f.nextSize, f.stagedSize = max(f.nextSize, f.stagedSize), 0
	}
	index := len(r.committer.batches)
	for index > 0 && r.committer.batches[index-1].start >= f.nextSize && r.committer.batches[index-1].head.Timestamp > f.acceptedTimestamp {
		index--
	}
	batches := r.committer.batches[index:]
	if len(batches) == 0 {
		batches = []*batch{{start: r.head.Size, head: r.head}}
	}
	switch {
	case f.nextSize == batches[0].start:
		r.sendBatches(f, batches)
	case r.isCopyDeferred(f):
		f.replicationCount, f.pendingTime = 0, time.Time{}
	default:
		r.startPull(f, batches[0].start)
	}
}

// extendPipeline transfers further batches while f still writes the earlier ones.
func (r *replicator) extendPipeline(f *follower) {
	if f.sentTimestamp == 0 || f.replicationCount >= r.machine.Limits.PipelineDepth {
		return
	}
	index := len(r.committer.batches)
	for index > 0 && r.committer.batches[index-1].head.Timestamp > f.sentTimestamp {
		index--
	}
	// At index 0, batches that f lacks may have been freed.
	if index > 0 && index < len(r.committer.batches) {
		f.replicationCount++
		r.sendBatches(f, r.committer.batches[index:])
	}
}

// getAppendLength returns what entries of size count in an append to any follower.
func (r *replicator) getAppendLength(size entrySize) int {
	if slices.ContainsFunc(r.followers, func(f *follower) bool { return !f.acceptsBlocks }) {
		return size.uncompressed
	}
	return size.getCost()
}

// sendBatches sends a prefix of batches as one append.
func (r *replicator) sendBatches(f *follower, batches []*batch) {
	getLength := func(b *batch) int { return b.length - b.size.getCost() + r.getAppendLength(b.size) }
	first := batches[0]
	chunk := &protocolpb.Chunk{Start: uint64(first.start), Blocks: slices.Clip(first.blocks), Issuers: slices.Clip(first.issuers)}
	head, length := first.head, getLength(first)
	for _, b := range batches[1:] {
		if length += getLength(b); length > r.machine.Limits.BatchBytes {
			break
		}
		chunk.Blocks, chunk.Issuers, head = append(chunk.Blocks, b.blocks...), append(chunk.Issuers, b.issuers...), b.head
	}
	if !f.acceptsBlocks {
		chunk.Entries, _ = block.Decompress(chunk.Blocks) // After an error, the member refuses the head.
		chunk.Blocks = nil
	}
	f.sentTimestamp = head.Timestamp
	isPipelined := f.replicationCount > 1
	operation := &protocolpb.Request_Append{Append: &protocolpb.Append{Epoch: r.epoch.Encode(), Chunk: chunk, Head: head.Encoded}}
	r.callFollower(f, &protocolpb.Request{Operation: operation}, func(response *protocolpb.Response, err error) {
		if r.finishWrite(f, response, err, isPipelined) {
			r.recordAcceptedHead(f, head, response)
		}
	})
}

func (r *replicator) recordAcceptedHead(f *follower, head protocol.Head, response *protocolpb.Response) {
	if head.Timestamp <= f.acceptedTimestamp {
		return // Responses arrive in any order.
	}
	f.verifiedSize, f.nextSize, f.acceptedTimestamp = head.Size, head.Size, head.Timestamp
	f.mismatchCount, f.source, f.hasHadSource = 0, nil, false
	r.committer.recordAppendDelay(f, response)
}

// finishWrite ends an append or a pull, and reports whether it succeeded.
func (r *replicator) finishWrite(f *follower, response *protocolpb.Response, err error, isPipelined bool) bool {
	if r.finishCall(&f.replicationCount, err) {
		f.pendingTime = time.Time{}
		delete(r.stalls, f.name)
		return true
	}
	// The pipeline drains, and restarts from the accepted head. A pipelined append
	// may be refused only because its predecessor was lost.
	f.sentTimestamp = 0
	if !isPipelined && response.GetRefusal() == protocolpb.Refusal_REFUSAL_MISMATCH {
		// A new fence tells from where to copy again.
		f.isBound, f.source = false, nil
		f.mismatchCount++
		if r.head.Membership.IntersectsEveryMajority(r.keepsRefusing) {
			r.fail(errors.New(r.describeRefusals()))
		}
	}
	return false
}
