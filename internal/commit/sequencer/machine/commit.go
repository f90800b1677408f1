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
)

// advanceCommits moves every batch as far as it can go. Each batch passes the
// steps in this order, and the steps of consecutive batches overlap.
func (t *term) advanceCommits() {
	t.cutBatchInRound() // 1. Assign indexes and a timestamp.
	if t.err != nil {
		return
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
	t.delegatePublications()
}

// pendingSwap is a record that the term has sent to the lock, and that is after term.record.
type pendingSwap struct {
	record    protocol.LockRecord
	startTime time.Time
}

// commitDurableBatches starts a compare-and-swap to the newest durable head.
func (t *term) commitDurableBatches() {
	for _, b := range t.batches[t.publishedCount:] {
		if b.times.Durable.IsZero() && t.isDurable(b.head) {
			b.times.Durable = t.env.Now()
		}
	}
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
			t.recordCommitTimes()
		}
		t.shard.advance()
	})
}

// recordCommitTimes marks the batches that t.record covers. One may have become durable only with a later one's write set.
func (t *term) recordCommitTimes() {
	for _, b := range t.batches[t.publishedCount:] {
		if b.times.Committed.IsZero() && !b.head.IsAfter(t.record.Head) {
			b.times.Durable, b.times.Committed = cmp.Or(b.times.Durable, t.env.Now()), t.env.Now()
		}
	}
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
			r.done(Answer{Results: r.results, Publication: t.newPublication(f), Times: b.times}, nil)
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
		b.answerRequests()
		t.published = b.head
		t.machine.recordCommitLatency(t.env.Now().Sub(b.times.Dequeued))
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
