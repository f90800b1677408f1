package machine

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// batchOverheadBytes makes empty batches count against the limits in bytes.
const batchOverheadBytes = 1024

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
	t.cutBatchInRound() // 1. Assign indexes and a timestamp.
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
	t.delegatePublications()
}

// cutBatch extends the tree by the queued submissions. Nothing ever undoes it:
// the batch is retried until it commits or the term ends.
func (t *term) cutBatch() {
	b := &batch{start: t.head.Size, length: batchOverheadBytes, cutTime: t.env.Now()}
	requestsLength, entriesLength := 0, 0
	// After a failover the first batch is empty, so that the last chunk of a copy can carry its head.
	takesRequests := t.window != nil && (t.head.Epoch == t.epoch || t.cause == CauseNewMemberBoot)
	for takesRequests && len(t.queue) > 0 && requestsLength < t.machine.Limits.BatchBytes {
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
	membership, committedLifecycle := t.selectMembership(), t.head.CommittedLifecycle
	if t.record.Head.IsCreated() {
		committedLifecycle = max(committedLifecycle, t.record.Head.Lifecycle)
	}
	t.head = protocol.Head{
		TreeHead:      ct.TreeHead{Size: t.frontier.Size(), Root: t.frontier.Root(), Timestamp: timestamp},
		Epoch:         t.epoch,
		Checksum:      t.head.Checksum.Extend(b.entries),
		CommittedSize: max(t.head.CommittedSize, t.record.Head.Size),
		Membership:    membership,
		Lifecycle:     t.lifecycle,
		Settings:      t.head.Settings,

		Generation:         cmp.Or(t.claim.current, t.head.Generation),
		CommittedLifecycle: committedLifecycle,
		PinnedCheckpoint:   t.head.PinnedCheckpoint,
		AcceptedTimestamps: t.listAcceptedTimestamps(membership.Current),
		JoiningMembers:     t.listJoiningMembers(membership),

		IsGenerationInterrupted: t.claim.current != t.claim.proposed,
		MirrorRequirement:       t.head.MirrorRequirement.Advance(timestamp, t.record.Head.Timestamp, t.machine.HasMirror),
	}.Authenticate(t.signer)
	if membership.Next != nil {
		t.lastJointTimestamp = timestamp
	}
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

// pendingSwap is a record that the term has sent to the lock, and that is after term.record.
type pendingSwap struct {
	record    protocol.LockRecord
	startTime time.Time
}

// commitDurableBatches starts a compare-and-swap to the newest durable head.
func (t *term) commitDurableBatches() {
	if t.isCommitWithheld || len(t.swaps) >= t.machine.getPipelineDepth() || t.predecessor != nil && len(t.predecessor.swaps) > 0 {
		return
	}
	last := &t.record
	if len(t.swaps) > 0 {
		last = &t.swaps[len(t.swaps)-1].record
	}
	for _, b := range slices.Backward(t.batches[t.publishedCount:]) {
		if b.head.IsAfter(last.Head) && t.isDurable(b.head) && t.claimGeneration(b.head.Generation) {
			if t.wasSuspendedAt(b.head) && !t.advanceGapCheck(t.head) {
				return // The batch may have been only in memory, so another history may lack it.
			}
			swap := &pendingSwap{record: protocol.NewLockRecord(t.signer, t.getClaimedEpoch(), b.head), startTime: t.env.Now()}
			t.swaps = append(t.swaps, swap)
			t.swapRecord(swap)
			return
		}
	}
}

// swapRecord is the commit point. It expects the last confirmed record or any that the term has
// sent since, so it succeeds only if no one else has written, and an earlier swap that arrives
// after it fails. After an error the swap may still take effect, so the last one is repeated.
func (t *term) swapRecord(swap *pendingSwap) {
	if t.err != nil || len(t.swaps) == 0 || swap != t.swaps[len(t.swaps)-1] {
		return
	}
	expected := [][]byte{t.record.Encoded}
	for _, earlier := range t.swaps[:len(t.swaps)-1] {
		expected = append(expected, earlier.record.Encoded)
	}
	t.env.SwapRecord(t.signer.ID, expected, swap.record.Encoded, t.machine.extendTimeout(callTimeout), func(current []byte, err error) {
		index := slices.IndexFunc(t.swaps, func(sent *pendingSwap) bool { return bytes.Equal(current, sent.record.Encoded) })
		switch {
		case t.err != nil || !slices.Contains(t.swaps, swap):
		case err != nil:
			t.env.After(retryDelay, func() { t.swapRecord(swap) })
		case index < 0:
			t.fail(fmt.Errorf("%w, or the lock was rolled back: its record has changed", errSuperseded))
		default:
			t.record, t.swaps = t.swaps[index].record, t.swaps[index+1:]
			t.checkpoint, t.err = t.record.Head.SignCheckpoint(t.signer)
		}
		t.shard.advance()
	})
}

// publishCheckpoint sends the newest checkpoint to a follower that has recovered.
func (t *term) publishCheckpoint(f *follower) {
	checkpoint := t.checkpoint
	if f.acceptedTimestamp == 0 || max(f.checkpointTimestamp, f.sentCheckpointTimestamp) >= checkpoint.Timestamp || f.publicationCount >= t.machine.getPipelineDepth() {
		return
	}
	f.publicationCount, f.sentCheckpointTimestamp = f.publicationCount+1, checkpoint.Timestamp
	t.callFollower(f, t.newPublication(f), func(_ *protocolpb.Response, err error) {
		if t.finishCall(&f.publicationCount, err) {
			f.checkpointTimestamp = max(f.checkpointTimestamp, checkpoint.Timestamp)
		} else {
			f.sentCheckpointTimestamp = 0
		}
	})
}

func (t *term) newPublication(f *follower) *protocolpb.Request {
	return &protocolpb.Request{
		Shard: string(t.signer.Name), BootId: uint64(f.bootID),
		Operation: &protocolpb.Request_Publish{Publish: protocol.EncodeCheckpoint(t.checkpoint)},
	}
}

// delegatePublications answers each request whose own member would complete the majority that
// holds the checkpoint. The caller then publishes there, which saves a round trip.
func (t *term) delegatePublications() {
	for _, b := range t.batches[t.publishedCount:] {
		if b.head.Timestamp > t.checkpoint.Timestamp {
			return
		}
		isHolder := t.holdsCheckpoint(b.head)
		b.requests = slices.DeleteFunc(b.requests, func(r *request) bool {
			f := t.findFollower(r.member)
			if !t.machine.includesCurrentBoot(t.followers, r.member) || f.acceptedTimestamp == 0 ||
				!b.head.Membership.HasMajority(func(name topology.NodeName) bool { return name == f.name || isHolder(name) }) {
				return false
			}
			r.done(Answer{Results: r.results, Publication: t.newPublication(f)}, nil)
			return true
		})
	}
}

// releasePublishedBatches answers the requests of the batches that every
// checkpoint read now covers, and frees the batches that are no longer needed.
func (t *term) releasePublishedBatches() {
	// A published head covers the earlier ones, whose former members may have failed. See selectMembership.
	end := len(t.batches)
	for end > t.publishedCount && !t.isPublished(t.batches[end-1].head) {
		end--
	}
	for _, b := range t.batches[t.publishedCount:end] {
		for _, r := range b.requests {
			r.done(Answer{Results: r.results}, nil)
		}
		b.requests, t.published = nil, b.head
		t.machine.recordCommitLatency(t.env.Now().Sub(b.cutTime))
		t.publishedCount++
		t.unpublishedBytes, t.retainedBytes = t.unpublishedBytes-b.length, t.retainedBytes+b.length
	}
	for t.publishedCount > 0 && (t.machine.sumRetainedBytes() > t.machine.Limits.RetainedBytes || t.isAcceptedByAll(t.batches[0].head)) {
		t.retainedBytes -= t.batches[0].length
		t.batches[0] = nil
		t.batches, t.publishedCount = t.batches[1:], t.publishedCount-1
	}
}

func (t *term) isPublished(head protocol.Head) bool {
	return head.Membership.HasMajority(t.holdsCheckpoint(head))
}

func (m *Machine) sumRetainedBytes() (total int) {
	for _, s := range m.shards {
		if s.term != nil {
			total += s.term.retainedBytes
		}
	}
	return total
}
