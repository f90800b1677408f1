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
	"navarretrust.example/tilelog/internal/format/tree"
)

// retentionDuration exceeds that of a pull, so that the retained batches continue where a member's last pull has ended.
const retentionDuration = 2 * time.Second

// committer is the part of a term that orders submissions into batches, and commits and publishes those.
type committer struct {
	*term
	// frontier, lifecycle and mode are those of head.
	mode      protocol.MirrorMode
	frontier  tree.Frontier
	lifecycle protocol.Lifecycle
	// window is nil until it is loaded or inherited.
	window *window
	// lastJointTimestamp is that of the term's last head that names two write sets, or zero.
	lastJointTimestamp ct.Timestamp

	// batches are consecutive and end with head. The first publishedCount are
	// published, and are retained only for lagging followers.
	batches        []*batch
	publishedCount int
	// retainedBytes is the length of the published batches, and unpublishedBytes that of the rest.
	retainedBytes, unpublishedBytes int
	lastBatchTime                   time.Time
	// firstDequeueTime is that of the term's first batch that could have entries, or zero.
	firstDequeueTime time.Time
	// mayCutBatch is set during a round.
	mayCutBatch bool
	// isFlushing prevents further batches and PUTs before a renewal or a handover.
	isFlushing bool

	// swaps are in the order of their heads.
	swaps      []*pendingSwap
	checkpoint ct.Checkpoint
	claim      generationClaim
	gap        gapCheck
	// isCommitWithheld is set during confirmImportedHead, and during a claim that follows the fences.
	isCommitWithheld bool
}

// advanceCommits moves every batch as far as it can go. Each batch passes the
// steps in this order, and the steps of consecutive batches overlap.
func (c *committer) advanceCommits() {
	c.cutBatchInRound() // 1. Assign indexes and a timestamp.
	if c.err != nil {
		return
	}
	for _, f := range c.replicator.followers {
		c.replicator.replicate(f) // 2. Members verify and fsync the entries.
	}
	c.finishDurableBatches()
}

func (c *committer) finishDurableBatches() {
	if c.ring.advanceRing(); c.err != nil { // 3. In synchronous mode, the bucket confirms them.
		return
	}
	c.commitDurableBatches() // 4. Compare-and-swap, and only then sign.
	for _, f := range c.replicator.followers {
		c.ring.confirmEpoch(f)
	}
	c.signCommittedHead()
	for _, f := range c.replicator.followers {
		c.publishCheckpoint(f) // 5. Members hold the checkpoint.
	}
	c.releasePublishedBatches() // 6. Submit nodes may sign receipts.
	c.delegatePublications()
}

func (c *committer) listUnpublishedBatches() []*batch { return c.batches[c.publishedCount:] }

// pendingSwap is a record that the term has sent to the lock, and that is after term.record.
type pendingSwap struct {
	record    protocol.LockRecord
	batch     *batch
	startTime time.Time
}

// commitDurableBatches starts a compare-and-swap to the newest durable head.
func (c *committer) commitDurableBatches() {
	if c.isCommitWithheld || len(c.swaps) >= c.machine.Limits.PipelineDepth || c.predecessor != nil && len(c.predecessor.committer.swaps) > 0 {
		return
	}
	last := &c.record
	if len(c.swaps) > 0 {
		last = &c.swaps[len(c.swaps)-1].record
	}
	for _, b := range slices.Backward(c.listUnpublishedBatches()) {
		if b.head.IsAfter(last.Head) && c.replicator.isDurable(b.head) && c.ring.maySwap(b) && c.claimGeneration(b.head.Generation) {
			if c.wasSuspendedAt(b.head) && !c.advanceGapCheck(c.head) {
				return // The batch may have been only in memory, so another history may lack it.
			}
			swap := &pendingSwap{record: protocol.NewLockRecord(c.signer, c.getClaimedEpoch(), b.head), batch: b, startTime: c.env.Now()}
			c.swaps = append(c.swaps, swap)
			c.swapRecord(swap)
			return
		}
	}
}

// swapRecord is the commit point. It expects the last confirmed record or any that the term has
// sent since, so it succeeds only if no one else has written, and an earlier swap that arrives
// after it fails. After an error the swap may still take effect, so the last one is repeated.
func (c *committer) swapRecord(swap *pendingSwap) {
	if c.err != nil || len(c.swaps) == 0 || swap != c.swaps[len(c.swaps)-1] {
		return
	}
	expected := [][]byte{c.record.Encoded}
	for _, earlier := range c.swaps[:len(c.swaps)-1] {
		expected = append(expected, earlier.record.Encoded)
	}
	c.env.SwapRecord(c.signer.ID, expected, swap.record.Encoded, c.machine.extendTimeout(callTimeout), func(current []byte, err error) {
		index := slices.IndexFunc(c.swaps, func(sent *pendingSwap) bool { return bytes.Equal(current, sent.record.Encoded) })
		switch {
		case c.err != nil || !slices.Contains(c.swaps, swap):
		case err != nil:
			c.env.After(retryDelay, func() { c.swapRecord(swap) })
		case index < 0:
			c.fail(fmt.Errorf("%w, or the lock was rolled back: its record has changed", errSuperseded))
		default:
			c.swaps[index].batch.isSwapped = true
			c.record, c.swaps = c.swaps[index].record, c.swaps[index+1:]
			c.machine.swapDuration = c.env.Now().Sub(swap.startTime)
			c.swapTime = c.env.Now()
		}
		c.shard.advance()
	})
}

// signCommittedHead signs the newest head that the lock has held, and that its mode lets be signed.
func (c *committer) signCommittedHead() {
	for _, b := range slices.Backward(c.listUnpublishedBatches()) {
		if b.head.Timestamp <= c.checkpoint.Timestamp {
			return
		}
		if b.isSwapped && c.ring.maySign(b) {
			c.checkpoint, c.err = b.head.SignCheckpoint(c.signer)
			c.recordCommitTimes()
			return
		}
	}
}

// recordCommitTimes marks the batches that c.checkpoint covers. One may have become durable only with a later one's write set.
func (c *committer) recordCommitTimes() {
	for _, b := range c.listUnpublishedBatches() {
		if b.times.Committed.IsZero() && b.head.Timestamp <= c.checkpoint.Timestamp {
			b.times.Durable, b.times.Committed = cmp.Or(b.times.Durable, c.env.Now()), c.env.Now()
			b.times.Mirrored = cmp.Or(b.times.Mirrored, b.times.Durable)
		}
	}
}

// publishCheckpoint sends the newest checkpoint to a follower that has recovered.
func (c *committer) publishCheckpoint(f *follower) {
	checkpoint := c.checkpoint
	if f.acceptedTimestamp == 0 || max(f.checkpointTimestamp, f.sentCheckpointTimestamp) >= checkpoint.Timestamp || f.publicationCount >= c.machine.Limits.PipelineDepth {
		return
	}
	f.publicationCount, f.sentCheckpointTimestamp = f.publicationCount+1, checkpoint.Timestamp
	c.replicator.callFollower(f, c.newPublication(f), func(_ *protocolpb.Response, err error) {
		if c.replicator.finishCall(&f.publicationCount, err) {
			f.checkpointTimestamp = max(f.checkpointTimestamp, checkpoint.Timestamp)
		} else {
			f.sentCheckpointTimestamp = 0
		}
	})
}

func (c *committer) newPublication(f *follower) *protocolpb.Request {
	return &protocolpb.Request{
		Shard: string(c.signer.Name), BootId: uint64(f.bootID),
		Operation: &protocolpb.Request_Publish{Publish: protocol.EncodeCheckpoint(c.checkpoint)},
	}
}

// delegatePublications answers each request whose own member would complete the majority that
// holds the checkpoint. The caller then publishes there, which saves a round trip.
func (c *committer) delegatePublications() {
	for _, b := range c.listUnpublishedBatches() {
		if b.head.Timestamp > c.checkpoint.Timestamp {
			return
		}
		isHolder := c.replicator.holdsCheckpoint(b.head)
		b.requests = slices.DeleteFunc(b.requests, func(r *request) bool {
			f := c.replicator.findFollower(r.member)
			if !c.machine.includesCurrentBoot(c.replicator.followers, r.member) || f.acceptedTimestamp == 0 ||
				!b.head.Membership.HasMajority(func(name topology.NodeName) bool { return name == f.name || isHolder(name) }) {
				return false
			}
			r.done(b.newAnswer(r, c.newPublication(f)), nil)
			return true
		})
	}
}

// releasePublishedBatches answers the requests of the batches that every
// checkpoint read now covers, and frees the batches that are no longer needed.
func (c *committer) releasePublishedBatches() {
	// A published head covers the earlier ones, whose former members may have failed. See selectMembership.
	end := len(c.batches)
	for end > c.publishedCount && !c.isPublished(c.batches[end-1].head) {
		end--
	}
	for _, b := range c.batches[c.publishedCount:end] {
		b.answerRequests()
		c.published = b.head
		c.machine.recordStepDuration(b.times)
		c.publishedCount++
		c.unpublishedBytes, c.retainedBytes = c.unpublishedBytes-b.length, c.retainedBytes+b.length
	}
	for c.publishedCount > 0 && !c.isWorthRetaining(c.batches[0]) {
		c.retainedBytes -= c.batches[0].length
		c.batches[0] = nil
		c.batches, c.publishedCount = c.batches[1:], c.publishedCount-1
	}
}

// isWorthRetaining reports whether a follower lacks the published batch b, and lags so little that it should not pull it.
func (c *committer) isWorthRetaining(b *batch) bool {
	return !c.replicator.isAcceptedByAll(b.head) && c.env.Now().Sub(b.times.Committed) < retentionDuration &&
		c.machine.sumRetainedBytes() <= c.machine.Limits.RetainedBytes
}

func (c *committer) isPublished(head protocol.Head) bool {
	return head.Membership.HasMajority(c.replicator.holdsCheckpoint(head))
}

func (m *Machine) sumRetainedBytes() (total int) {
	for _, s := range m.shards {
		if s.term != nil {
			total += s.term.committer.retainedBytes
		}
	}
	return total
}
