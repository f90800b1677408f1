package machine

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/format/ct"
)

// ringStallTimeout ends a term whose PUT has no result, because another node may reach the bucket.
const ringStallTimeout = 3 * time.Second

// ringCommitter is the part of a term that puts durable heads into the ring, by rules C1 to C4 of journal/mirror-commits.md.
type ringCommitter struct {
	*term
	// writer is nil until the term's claim is confirmed.
	writer *ring.Writer
	ringID protocol.RingID
	// isClosed is set once the writer may send nothing more.
	isClosed bool
	// suffix has the entries before the next batch that no object has.
	suffix ring.Commit
	// mirroredSize is the last known result of Environment.GetMirroredSize, or nil.
	mirroredSize *ct.TreeSize
	// These are the timestamps of the term's last head that was sent, and that the ring has confirmed.
	sentTimestamp, confirmedTimestamp ct.Timestamp
}

func (r *ringCommitter) attachWriter(writer *ring.Writer, id protocol.RingID) {
	r.writer, r.ringID, r.mirror.lastError = writer, id, nil
	writer.SetCallback(r.shard.advance)
	if r.err != nil {
		r.closeWriter()
	}
}

func (r *ringCommitter) closeWriter() {
	if r.writer != nil && !r.isClosed {
		r.writer.Close()
		r.isClosed = true
	}
}

// chargeSuffix counts the suffix with the term's first batch, so that takeovers without a commit do not let it grow.
func (r *ringCommitter) chargeSuffix() {
	for _, first := range r.committer.batches[:min(1, len(r.committer.batches))] {
		for _, blocks := range r.suffix.Blocks {
			first.length, r.committer.unpublishedBytes = first.length+len(blocks), r.committer.unpublishedBytes+len(blocks)
		}
	}
}

// isIdle reports whether no PUT of the term can still land, and defeat a successor's.
func (r *ringCommitter) isIdle() bool {
	if r.writer == nil {
		return true
	}
	_, isIdle := r.writer.GetState()
	return isIdle
}

// advanceRing notes the confirmations, and sends the newest durable head if the ring accepts one.
func (r *ringCommitter) advanceRing() {
	if r.writer == nil || r.isClosed {
		return
	}
	if err := r.writer.Err(); err != nil {
		r.fail(r.recordRingError(err))
		return
	}
	if r.writer.GetStallDuration() > r.machine.extendTimeout(ringStallTimeout) {
		r.fail(r.recordRingError(cmp.Or(r.writer.GetLastError(), ring.ErrTimeout)))
		return
	}
	r.recordConfirmation()
	r.refreshCoveredSize()
	r.writer.SetWaitingBytes(r.countWaitingBytes())
	if !r.committer.isFlushing && !r.committer.isCommitWithheld && r.sentTimestamp != r.head.Timestamp && r.writer.CanAppend() {
		r.putDurableHead()
	}
}

// refreshCoveredSize lets the bucket's present state replace the ring's record, also after a loss of tiles.
func (r *ringCommitter) refreshCoveredSize() {
	if size, isKnown := r.env.GetMirroredSize(r.signer.Name, r.epoch); isKnown && (r.mirroredSize == nil || size != *r.mirroredSize) {
		r.mirroredSize = new(size)
		r.writer.SetCoveredSize(size)
	}
}

func (r *ringCommitter) recordConfirmation() {
	if r.writer == nil {
		return
	}
	head, _ := r.writer.GetConfirmed()
	if head.Epoch != r.epoch || head.Timestamp <= r.confirmedTimestamp {
		return
	}
	r.confirmedTimestamp = head.Timestamp
	for _, b := range r.committer.listUnpublishedBatches() {
		if b.head.Timestamp <= head.Timestamp && b.times.Mirrored.IsZero() {
			b.times.Durable, b.times.Mirrored = cmp.Or(b.times.Durable, r.env.Now()), r.env.Now()
		}
	}
}

func (r *ringCommitter) countWaitingBytes() (length int) {
	for _, b := range slices.Backward(r.committer.listUnpublishedBatches()) {
		if b.head.Timestamp <= r.sentTimestamp {
			break
		}
		length += len(b.blocks)
	}
	return length
}

// putDurableHead sends one object with all batches up to the newest durable one.
func (r *ringCommitter) putDurableHead() {
	batches := slices.DeleteFunc(slices.Clone(r.committer.listUnpublishedBatches()), func(b *batch) bool { return b.head.Timestamp <= r.sentTimestamp })
	for len(batches) > 0 && !r.mayPut(batches[len(batches)-1].head) {
		batches = batches[:len(batches)-1]
	}
	if len(batches) == 0 {
		return
	}
	commit, last := r.suffix, batches[len(batches)-1]
	for _, b := range batches {
		commit.Blocks, commit.Issuers = append(commit.Blocks, b.blocks), append(commit.Issuers, b.issuers...)
	}
	commit.Head, commit.Frontier = last.head, last.frontier
	last.endsObject, r.sentTimestamp, r.suffix = true, last.head.Timestamp, ring.Commit{Start: last.head.Size}
	r.writer.Append(commit)
}

// mayPut lets a generation be claimed only while the ring is closed: before the PUT that opens it, or after the one that closes it.
func (r *ringCommitter) mayPut(head protocol.Head) bool {
	return head.Mirror.Mode.NeedsPut() && r.replicator.isDurable(head) && (r.takeover.isRingOpen() || r.committer.claimGeneration(head.Generation))
}

// maySwap reports whether the mode of b lets the lock have its head.
func (r *ringCommitter) maySwap(b *batch) bool {
	switch mode := b.head.Mirror.Mode; {
	case mode.NeedsPut():
		return b.endsObject && b.head.Timestamp <= r.confirmedTimestamp
	case mode == protocol.Detaching:
		// A member without this head could resume from the old ring, together with a single stale disk.
		return !slices.ContainsFunc(b.head.Membership.Members(), func(member topology.NodeName) bool {
			return r.replicator.findFollower(member) != nil && !r.replicator.hasAccepted(b.head)(member)
		})
	default:
		return true
	}
}

// confirmEpoch asks f whether it still follows the term, after the ring has confirmed a head. The
// ring alone would not fence this term if the bucket were restored (C4).
func (r *ringCommitter) confirmEpoch(f *follower) {
	timestamp := r.confirmedTimestamp
	if max(f.epochTimestamp, f.sentEpochTimestamp, r.committer.checkpoint.Timestamp) >= timestamp || f.epochQueryCount >= r.machine.Limits.PipelineDepth {
		return
	}
	f.epochQueryCount, f.sentEpochTimestamp = f.epochQueryCount+1, timestamp
	r.replicator.callFollower(f, &protocolpb.Request{Operation: &protocolpb.Request_Query{Query: &protocolpb.Query{}}}, func(response *protocolpb.Response, err error) {
		report, parseErr := protocol.ParseReport(f.name, response, 0)
		if err = cmp.Or(err, parseErr); err == nil && report.Promised != r.epoch {
			err = fmt.Errorf("%s has promised epoch %v", f.name, report.Promised)
		}
		if err == nil {
			f.epochQueryCount, f.epochTimestamp = f.epochQueryCount-1, max(f.epochTimestamp, timestamp)
			return
		}
		r.env.After(retryDelay, func() {
			f.epochQueryCount, f.sentEpochTimestamp = f.epochQueryCount-1, 0
			r.shard.advance()
		})
	})
}

// maySign reports whether the mode of b, which the lock has held, lets its head be signed.
func (r *ringCommitter) maySign(b *batch) bool {
	return !b.head.Mirror.Mode.NeedsPut() || b.head.Membership.HasMajority(func(member topology.NodeName) bool {
		f := r.replicator.findFollower(member)
		return f != nil && f.epochTimestamp >= b.head.Timestamp
	})
}
