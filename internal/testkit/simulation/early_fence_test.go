package simulation

import (
	"strings"
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

const electionDuration = 900 * time.Millisecond

// pauseLeader silences the first host, which leads the shard and the lock, and runs until the election is about to end.
func (w *world) pauseLeader() {
	w.pause(time.Minute, w.hosts[0])
	w.lock.leaderlessUntil = w.elapsed + electionDuration
	w.runFor(electionDuration - time.Millisecond)
}

func (w *world) getRecord() protocol.LockRecord {
	return testutil.Must(protocol.ParseLockRecord(w.lock.value))
}

// replaceRecordBeforeClaim makes successor read the present record, and its claim find replacement.
func (w *world) replaceRecordBeforeClaim(successor *host, replacement []byte) {
	successor.responseDelay = 50 * time.Millisecond
	w.runFor(successor.responseDelay / 2)
	w.lock.value = replacement
}

// The calls are the read, the claim beside the append, a swap and a publication. The keys, which
// are read from the local member, take a fifth here.
func TestRoundTripsFromElectionToReceipt(t *testing.T) {
	t.Parallel()
	const roundTrip = 50 * time.Millisecond
	w, _, successor, _ := startSchedule(t, 3)
	successor.responseDelay = roundTrip
	w.pauseLeader()
	successor.submitNew()
	receiptCount := w.checker.receiptCount
	w.expect(w.runUntil(6*roundTrip, func() bool { return w.checker.receiptCount > receiptCount }), "a receipt after five round trips")
}

func TestEarlyFenceOvertakesConcurrentClaim(t *testing.T) {
	t.Parallel()
	w, _, b, c := startSchedule(t, 3)
	w.pauseLeader()
	record := w.getRecord()
	record.Epoch = protocol.Epoch{Counter: record.Epoch.Counter + 1, Owner: c.name}
	w.replaceRecordBeforeClaim(b, record.Authenticate(getSigner()).Encoded)
	w.expectTakeoverWithin(300 * time.Millisecond)
}

func TestEarlyFenceAcceptsLateCommitOfPredecessor(t *testing.T) {
	t.Parallel()
	w, _, b, _ := startSchedule(t, 3)
	w.pauseLeader()
	latest := w.lock.value
	w.lock.value = w.lock.history[len(w.lock.history)-2]
	w.replaceRecordBeforeClaim(b, latest)
	w.expectTakeoverWithin(300 * time.Millisecond)
}

func TestEarlyFenceObeysRecord(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*protocol.LockRecord){
		"fork":                func(record *protocol.LockRecord) { record.ForkReason = "the mirror holds a fork" },
		"required checkpoint": func(record *protocol.LockRecord) { record.RequiredHead.Size, record.RequiredHead.Timestamp = 1000, 1 },
		"head ahead of every tail": func(record *protocol.LockRecord) {
			record.Head.Size += 1000
			record.Head = record.Head.Authenticate(getSigner())
		},
	} {
		for _, isBeforeRead := range []bool{true, false} {
			t.Run(name, func(t *testing.T) {
				w, _, b, c := startSchedule(t, 3)
				w.pauseLeader()
				record, head := w.getRecord(), c.getReplica().Head()
				w.expect(c.getStatus().Epoch.Owner == b.name && record.Epoch.Owner != b.name, "a fence without a claim")
				change(&record)
				if encoded := record.Authenticate(getSigner()).Encoded; isBeforeRead {
					w.lock.value = encoded
				} else {
					w.replaceRecordBeforeClaim(b, encoded)
				}
				w.expectNoSignature()
				w.expect(!isBeforeRead || !c.getReplica().Head().IsAfter(head), "no append")
				w.expect(strings.Contains(b.getStatus().Problem+c.getStatus().Problem, "halted"), "a halt")
			})
		}
	}
}

// The limit is the detection of a silent node, heartbeatTimeout after the fence, and one poll.
func TestSuccessorWithoutLockIsReplacedAfterItsEarlyFence(t *testing.T) {
	t.Parallel()
	w, a, b, _ := startSchedule(t, 3)
	b.isLockBlocked = true
	w.pause(time.Minute, a)
	w.expectTakeoverWithin(1350 * time.Millisecond)
}
