package simulation

import (
	"slices"
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// A answers a read before the write set changes. B misses the change, and answers with the successor's checkpoint.
func TestReadThatSpansWriteSetChangeIsNotFollowedByOlderCheckpoint(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSchedule(t, 5)
	reader, formerHead := w.hosts[4], a.getReplica().Head()
	var delayedQueries []message
	hasChanged := func() bool { return !slices.Contains(w.getLockRecord().Head.Membership.Current, "B") }
	isDelaying := false
	w.network.intercept = func(m message) bool {
		switch {
		case isDelaying && m.from == reader && m.request.GetQuery() != nil && m.to != a:
			delayedQueries = append(delayedQueries, m)
			return true
		case m.to == b && m.getAppend() != nil:
			membership := testutil.Must(protocol.ParseHead(m.getAppend().GetHead())).Membership
			return membership.Next != nil || !slices.Contains(membership.Current, "B")
		default:
			return m.request.GetPublish() != nil && m.to != b && hasChanged()
		}
	}
	w.nodes[1].Draining = true
	w.expect(w.runUntil(time.Minute, func() bool { return w.hosts[3].getReplica().Head().Exists() }), "a head on D")
	isDelaying = true
	reader.process.lastRead = protocol.CheckpointRead{Head: formerHead}
	var first protocol.CheckpointRead
	reader.process.runCheckpointRead(func(read protocol.CheckpointRead) { first = read })
	isDelaying = false
	startTime := w.elapsed
	w.expect(w.repeatUntil(time.Second, func() bool {
		return b.getReplica().Checkpoint().Size > c.getReplica().Checkpoint().Size && hasChanged()
	}, func() {
		for i := range 20 {
			w.schedule(time.Duration(i)*5*time.Millisecond, a.submitNew)
		}
	}), "a larger checkpoint on B only")
	for _, m := range delayedQueries {
		if m.to == b {
			m.deliver()
		}
	}
	w.runUntil(50*time.Millisecond, func() bool { return first.Verified.Note != nil })
	t.Log(w.elapsed-startTime, first.Head.Membership, first.Verified.Size, w.getLockRecord().Head.Membership)
	w.setPartition(true, c, a)
	c.process.lastRead = protocol.CheckpointRead{Head: c.getReplica().Head()}
	c.readCheckpoint()
	w.runFor(50 * time.Millisecond)
	w.expectRecovery()
}
