package machine

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// idleInterval, with the granularity of pollInterval, keeps the checkpoint of
	// an idle shard less than a second old.
	idleInterval = 850 * time.Millisecond
	// batchOverheadBytes makes empty batches count against the limits in bytes.
	batchOverheadBytes = 1024
)

// batch is the entries between two consecutive heads.
type batch struct {
	start   ct.TreeSize
	entries []byte
	// issuers includes those of entries that no earlier batch of the term carries.
	issuers  [][]byte
	head     protocol.Head
	requests []*request
	length   int
	cutTime  time.Time
}

// advanceCommits moves every batch as far as it can go. Each batch passes the
// steps in this order, and the steps of consecutive batches overlap.
func (t *term) advanceCommits() {
	if t.isBatchDue() {
		t.cutBatch() // 1. Assign indexes and a timestamp.
	}
	for _, f := range t.followers {
		t.replicate(f) // 2. Members verify and fsync the entries.
	}
	t.finishDurableBatches()
}

func (t *term) finishDurableBatches() {
	t.commitDurableBatches() // 3. Compare-and-swap, and only then sign.
	for _, f := range t.followers {
		t.publishCheckpoint(f) // 4. Members hold the checkpoint.
	}
	t.releasePublishedBatches() // 5. Submit nodes may sign receipts.
}

// isBatchDue implements group commit: submissions accumulate while the previous
// batch is being written, and for at least BatchInterval.
func (t *term) isBatchDue() bool {
	if t.window == nil || t.isFlushing || !t.isDurable(t.head) && !t.canPipelineBatch() || t.unpublishedBytes > t.machine.Limits.UnpublishedBytes {
		return false
	}
	elapsed := t.env.Now().Sub(t.lastBatchTime)
	isIdle := t.publishedCount == len(t.batches)
	if len(t.queue) == 0 && (!isIdle || elapsed < idleInterval && t.renewal == nil && !t.isMembershipChangeDue()) {
		return false
	}
	remaining := t.computeBatchInterval() - elapsed
	if remaining > 0 && !t.hasBatchTimer {
		t.hasBatchTimer = true
		t.env.After(remaining, func() {
			t.hasBatchTimer = false
			t.shard.advance()
		})
	}
	return remaining <= 0
}

// canPipelineBatch reports whether the queue is worth an fsync of its own before
// the previous batch is durable.
func (t *term) canPipelineBatch() bool {
	oldest := len(t.batches) - maxPipelineDepth
	return t.queueBytes >= t.machine.Limits.PipelineBytes && (oldest < t.publishedCount || t.isDurable(t.batches[oldest].head))
}

// cutBatch extends the tree by the queued submissions. Nothing ever undoes it:
// the batch is retried until it commits or the term ends.
func (t *term) cutBatch() {
	b := &batch{start: t.head.Size, length: batchOverheadBytes, cutTime: t.env.Now()}
	requestsLength, entriesLength := 0, 0
	for t.window != nil && len(t.queue) > 0 && requestsLength < t.machine.Limits.BatchBytes {
		r := t.dequeue()
		b.requests, requestsLength, entriesLength = append(b.requests, r), requestsLength+r.length+r.issuersLength, entriesLength+r.length
		t.lifecycle = max(t.lifecycle, r.lifecycle)
	}
	b.entries, b.length = make([]byte, 0, entriesLength), b.length+entriesLength
	t.refreshSettings()
	now := t.refreshClock(t.head.Membership.Current)
	t.freezeIfDue(now)
	timestamp := max(t.head.Timestamp+1, now)
	for _, r := range b.requests {
		r.results = make([]Result, len(r.submissions))
		for i, submission := range r.submissions {
			r.results[i] = t.sequenceSubmission(b, submission, r.issuers, timestamp)
		}
		r.submissions, r.issuers = nil, nil
	}
	membership := t.selectMembership()
	t.head = protocol.Head{
		TreeHead:      ct.TreeHead{Size: t.frontier.Size(), Root: t.frontier.Root(), Timestamp: timestamp},
		Epoch:         t.epoch,
		Checksum:      t.head.Checksum.Extend(b.entries),
		CommittedSize: max(t.head.CommittedSize, t.record.Head.Size),
		Membership:    membership,
		Lifecycle:     t.lifecycle,
		Settings:      t.head.Settings,

		Generation:         cmp.Or(t.claim.proposed, t.head.Generation),
		PinnedCheckpoint:   t.head.PinnedCheckpoint,
		AcceptedTimestamps: t.listAcceptedTimestamps(membership.Current),
		EmptyMembers:       t.listEmptyMembers(),
	}.Authenticate(t.signer)
	b.head, t.latestHead = t.head, t.head
	t.batches, t.unpublishedBytes, t.lastBatchTime = append(t.batches, b), t.unpublishedBytes+b.length, t.env.Now()
}

// sequenceSubmission adds the submission to b unless the log already holds its
// key. The index covers entries below the watermark, and the window the rest.
func (t *term) sequenceSubmission(b *batch, submission Submission, issuers map[ct.Fingerprint]*cachedIssuer, timestamp ct.Timestamp) Result {
	if submission.Watermark < t.window.start {
		return Result{Outcome: StaleWatermark}
	}
	if result, isDuplicate := t.window.get(submission.Key); isDuplicate {
		return result
	}
	if t.lifecycle != protocol.Active || t.frontier.Size() == ct.MaxTreeSize {
		return Result{Outcome: Frozen}
	}
	if t.isPastFreezeTime(timestamp) {
		return Result{Outcome: Retry} // The freeze awaits clocks that agree.
	}
	if len(t.head.Membership.Current) < min(2, t.getSettings().WriteSetSize) {
		return Result{Outcome: Retry} // An operator's recovery left a single copy.
	}
	result := Result{Outcome: Committed, Index: ct.LeafIndex(t.frontier.Size()), Timestamp: timestamp}
	var leaf ct.Leaf
	leaf, b.entries = submission.Leaf.CopyTo(b.entries)
	leaf.Assign(result.Index, timestamp)
	t.frontier.Append(0, leaf.Hash())
	t.window.add(submission.Key, result)
	for fingerprint := range leaf.Fingerprints() {
		if issuer := issuers[fingerprint]; issuer.sentEpoch != t.epoch {
			issuer.sentEpoch = t.epoch
			b.issuers, b.length = append(b.issuers, issuer.der), b.length+len(issuer.der)
		}
	}
	return result
}

// commitDurableBatches starts a compare-and-swap to the newest durable head,
// unless one is pending.
func (t *term) commitDurableBatches() {
	if !t.getSwapStartTime().IsZero() {
		return
	}
	for _, b := range slices.Backward(t.batches[t.publishedCount:]) {
		if b.head.IsAfter(t.record.Head) && t.isDurable(b.head) && t.claimGeneration(b.head.Generation) {
			t.swapStartTime = t.env.Now()
			t.swapRecord(protocol.NewLockRecord(t.signer, t.getClaimedEpoch(), b.head))
			return
		}
	}
}

// swapRecord is the commit point. After an error the swap may still take effect,
// so only the identical swap can tell.
func (t *term) swapRecord(next protocol.LockRecord) {
	if t.err != nil {
		return
	}
	t.env.SwapRecord(t.signer.ID, t.record.Encoded, next.Encoded, callTimeout, func(current []byte, err error) {
		switch {
		case t.err != nil:
		case err != nil:
			t.env.After(retryDelay, func() { t.swapRecord(next) })
		case !bytes.Equal(current, next.Encoded):
			t.fail(fmt.Errorf("%w, or the lock was rolled back: its record has changed", errSuperseded))
		default:
			t.record, t.swapStartTime = next, time.Time{}
			t.checkpoint, t.err = next.Head.SignCheckpoint(t.signer)
		}
		t.shard.advance()
	})
}

// publishCheckpoint sends the newest checkpoint to a follower that has recovered.
func (t *term) publishCheckpoint(f *follower) {
	checkpoint := t.checkpoint
	if f.acceptedTimestamp == 0 || f.checkpointTimestamp >= checkpoint.Timestamp || f.publicationCount > 0 {
		return
	}
	f.publicationCount++
	request := &protocolpb.Request{Operation: &protocolpb.Request_Publish{Publish: protocol.EncodeCheckpoint(checkpoint)}}
	t.callFollower(f, request, func(_ *protocolpb.Response, err error) {
		if t.finishCall(&f.publicationCount, err) {
			f.checkpointTimestamp = checkpoint.Timestamp
		}
	})
}

// releasePublishedBatches answers the requests of the batches that every
// checkpoint read now covers, and frees the batches that are no longer needed.
func (t *term) releasePublishedBatches() {
	for _, b := range t.batches[t.publishedCount:] {
		if !b.head.Membership.HasMajority(t.holdsCheckpoint(b.head)) {
			break
		}
		for _, r := range b.requests {
			r.done(r.results, nil)
		}
		b.requests, t.published = nil, b.head
		t.jitter.recordLatency(t.env.Now().Sub(b.cutTime))
		t.publishedCount++
		t.unpublishedBytes, t.retainedBytes = t.unpublishedBytes-b.length, t.retainedBytes+b.length
	}
	for t.publishedCount > 0 && (t.machine.sumRetainedBytes() > t.machine.Limits.RetainedBytes || t.isAcceptedByAll(t.batches[0].head)) {
		t.retainedBytes -= t.batches[0].length
		t.batches[0] = nil
		t.batches, t.publishedCount = t.batches[1:], t.publishedCount-1
	}
}

func (m *Machine) sumRetainedBytes() (total int) {
	for _, s := range m.shards {
		if s.term != nil {
			total += s.term.retainedBytes
		}
	}
	return total
}
