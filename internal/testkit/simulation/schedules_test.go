package simulation

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// startSchedule returns a world whose first three hosts are the write set and hold
// a few entries, with a as the sequencer. Any violation fails the test.
func startSchedule(t *testing.T, nodeCount int) (w *world, a, b, c *host) {
	w = startWorld(t, nodeCount, 3)
	return w, w.hosts[0], w.hosts[1], w.hosts[2]
}

func startWorld(t *testing.T, nodeCount, writeSetSize int) *world {
	w := newWorld(1, nodeCount, writeSetSize)
	t.Cleanup(func() {
		w.close()
		if w.violation != nil {
			t.Error(w.violation)
		}
	})
	w.createShard()
	w.expectReceipts(3)
	return w
}

func (w *world) expect(condition bool, description string) {
	if !condition {
		w.failf("expected %s", description)
	}
}

func (w *world) expectReceipts(count int) { w.expect(w.obtainReceipts(count, time.Minute), "receipts") }

func (w *world) expectNoSignature() {
	signed := w.checker.lastSigned
	w.expect(!w.obtainReceipts(1, 5*time.Second) && w.checker.lastSigned == signed, "no receipt and no signature")
}

// expectRecovery ends all network faults and requires progress.
func (w *world) expectRecovery() {
	w.network = network{isBlocked: map[[2]*host]bool{}}
	w.checker.checkProgress()
}

// holdMessages withholds the requests that match, and returns their list.
func (w *world) holdMessages(matches func(message) bool) *[]message {
	var held []message
	w.network.intercept = func(m message) bool {
		isHeld := matches(m)
		if isHeld {
			held = append(held, m)
		}
		return isHeld
	}
	return &held
}

func (w *world) releaseMessages(held *[]message) {
	w.network.intercept = nil
	for _, m := range *held {
		m.deliver()
	}
}

func (h *host) startTakeover() {
	h.process.machine.TakeOver(shardName, h.getStatus().Epoch, false, func(error) {})
}

func (h *host) runRecover(checkpoint []byte) error {
	return h.world.runCommand(func(done func(error)) {
		h.process.machine.Recover(shardName, machine.Recovery{SignedNote: checkpoint}, done)
	})
}

func (h *host) rollBack(snapshot *vfs.MemFS) {
	h.restoreDisk(snapshot)
	h.start()
}

func TestSchedule01RestoredAndLaggingMembersAreNoQuorum(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSchedule(t, 3)
	snapshot, record := b.snapshotDisk(), w.lock.value
	w.setPartition(true, c, a, b)
	w.expectReceipts(3)
	w.setPartition(true, a, b)
	w.setPartition(false, b, c)
	b.rollBack(snapshot)
	w.lock.value = record
	w.expectNoSignature()
	w.expect(!w.obtainCheckpoint(b, time.Second), "no checkpoint from B and C")
	w.expect(strings.Contains(b.getStatus().Problem, "waiting for [A]"), "B to say that it waits for A")
	w.expectRecovery()
}

func TestSchedule02PausedSequencerMeetsRolledBackMemberAndLock(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSchedule(t, 4)
	first := w.hosts[3]
	first.startTakeover()
	w.expectReceipts(3)
	snapshot := b.snapshotDisk()
	first.pausedUntil, first.staleLock = w.elapsed+3*time.Second, &lock{value: w.lock.value}
	w.setPartition(true, c, a, b)
	w.expectReceipts(3)
	w.setPartition(true, a, w.hosts...)
	b.rollBack(snapshot)
	w.schedule(first.pausedUntil-w.elapsed, first.submitNew)
	w.expectNoSignature()
	first.staleLock = nil
	w.expectRecovery()
}

func TestSchedule03RetransmittedBatchDoesNotRecoverMember(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSchedule(t, 3)
	held := w.holdMessages(func(m message) bool { return m.to == b && m.getAppend() != nil })
	w.expectReceipts(2)
	w.setPartition(true, b, a, c)
	b.restart()
	w.releaseMessages(held)
	w.runFor(time.Second)
	query := &protocolpb.Request{Shard: string(shardName), Operation: &protocolpb.Request_Query{}}
	w.expect(len(*held) > 0 && !testutil.Must(b.process.replicas.Handle(query)).Reports[0].Recovered, "B to stay unrecovered")
	w.expectRecovery()
}

func TestSchedule04RetryWaitsForPublicationOfAdoptedTail(t *testing.T) {
	t.Parallel()
	w, a, b, _ := startSchedule(t, 3)
	a.isLockBlocked = true
	a.submit(1000, 0)
	w.runFor(50 * time.Millisecond)
	a.crash()
	held, receiptCount := w.holdMessages(func(m message) bool { return m.request.GetPublish() != nil }), w.checker.receiptCount
	w.expect(w.runUntil(5*time.Second, func() bool { return len(*held) > 0 }), "B to commit the adopted tail")
	b.submit(1000, 0)
	w.runFor(500 * time.Millisecond)
	w.expect(w.checker.receiptCount == receiptCount, "no receipt before publication")
	w.releaseMessages(held)
	w.runFor(100 * time.Millisecond)
	w.expect(w.checker.receiptCount == receiptCount+1, "the receipt after publication")
	w.expectRecovery()
}

func TestSchedule05PartlyPublishedCheckpointDoesNotRegress(t *testing.T) {
	t.Parallel()
	w, a, _, c := startSchedule(t, 3)
	w.holdMessages(func(m message) bool { return m.to != a && m.request.GetPublish() != nil })
	a.submitNew()
	w.runFor(50 * time.Millisecond)
	w.setPartition(true, a, c)
	w.expect(w.obtainCheckpoint(a, time.Second) && w.checker.visible.Size == w.checker.lastSigned.Size, "the new checkpoint from A and B")
	w.expect(w.obtainCheckpoint(c, time.Second), "a checkpoint from B and C")
	w.expectRecovery()
}

func TestSchedule06UncommittedTileIsNeverServed(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSchedule(t, 3)
	// The first entry commits, and the others accumulate into one batch meanwhile.
	w.holdMessages(func(m message) bool {
		return m.from == a && m.to != a && len(getPayload(m.request)) > 200
	})
	for range 7 {
		a.submitNew()
	}
	w.runFor(100 * time.Millisecond)
	w.setPartition(true, a, b, c)
	_, published := a.getReplica().Bounds()
	uncommittedSize := a.getReplica().Head().Size
	w.expect(uncommittedSize >= 8 && published < 8, "an uncommitted full tile on A")
	w.runFor(3 * time.Second)
	w.expectReceipts(int(uncommittedSize - published))
	w.expect(w.obtainCheckpoint(b, time.Second) && w.checker.visible.Size == uncommittedSize, "other entries of the same count")
	writeBack := &protocolpb.Request_WriteBackNote{WriteBackNote: b.process.lastRead.Verified.Note}
	testutil.Must(a.process.replicas.Handle(&protocolpb.Request{Shard: string(shardName), Operation: writeBack}))
	_, publishedAfterwards := a.getReplica().Bounds()
	w.expect(publishedAfterwards == published, "A not to serve its own entries")
	w.expectRecovery()
}

func TestSchedule08RepeatedEpochCounterIsRefused(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSchedule(t, 3)
	w.setPartition(true, c, a, b)
	record, counter := w.lock.value, a.getStatus().Epoch.Counter
	b.startTakeover()
	w.runFor(100 * time.Millisecond)
	b.crash()
	w.lock.value = record
	w.setPartition(false, c, a)
	a.isLockBlocked = true // Only C can take over.
	refusalCount := 0
	w.holdMessages(func(m message) bool { return refusalCount == 0 && m.request.GetPoll() != nil })
	w.network.onResponse = func(m message, response *protocolpb.Response) {
		if m.request.GetFence().GetEpoch().GetCounter() == uint64(counter+1) && response.Refusal == protocolpb.Refusal_REFUSAL_EPOCH {
			refusalCount++
		}
	}
	c.startTakeover()
	w.expectReceipts(1)
	w.expect(refusalCount > 0 && c.getStatus().Epoch.Counter > counter+1, "a refusal, and then a higher epoch")
}

func TestSchedule09CloneFormsNoSecondQuorum(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSchedule(t, 3)
	clone := w.addClone(b)
	a.usesClones, a.staleLock = true, &lock{value: w.lock.value}
	w.setPartition(true, a, b, c)
	w.setPartition(true, clone, b, c)
	w.repeatUntil(5*time.Second, func() bool { return false }, func() {
		for _, h := range w.hosts {
			h.submitNew()
			h.readCheckpoint()
		}
	})
	w.expect(w.checker.receiptCount > 10 && a.getReplica().Checkpoint().Size < 5, "receipts from B and C only")
}

// The clone recovers legitimately, so the original's claim to be recovered is stale.
func TestSupersededOriginalFormsNoQuorumWithLaggingMember(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSchedule(t, 3)
	w.setPartition(true, b, a, c)
	w.holdMessages(func(m message) bool { return m.from == a && m.to == c && m.getAppend() != nil })
	b.staleLock = &lock{value: w.lock.value}
	clone := w.addClone(b)
	a.usesClones = true
	w.expectReceipts(5)
	w.setPartition(true, c, a, clone)
	w.setPartition(false, b, c)
	w.expect(!w.obtainCheckpoint(b, 5*time.Second) && !b.getStatus().IsServing, "no checkpoint and no sequencer from B and C")
}

// B promises C's epoch and rolls back, and A recovers it in a lower epoch before C's
// fence reaches a second member.
func TestPromiseLostDuringFenceDoesNotCount(t *testing.T) {
	t.Parallel()
	t.Run("C knows the new boot", func(t *testing.T) { runLostPromiseSchedule(t, true) })
	t.Run("only the second fence reveals it", func(t *testing.T) { runLostPromiseSchedule(t, false) })
}

func runLostPromiseSchedule(t *testing.T, deliversBindings bool) {
	w, a, b, c := startSchedule(t, 4)
	slow := w.hosts[3]
	snapshot := b.snapshotDisk()
	record := testutil.Must(protocol.ParseLockRecord(w.lock.value))
	slow.staleLock = &lock{value: protocol.NewLockRecord(getSigner(), protocol.Epoch{Counter: 10}, record.Head).Encoded}
	held := w.holdMessages(func(m message) bool {
		revealsRecovery := len(m.request.GetFence().GetBindings()) > 0 || m.request.GetPublish() != nil
		return m.from == slow && (m.to != b || m.request.GetPoll() != nil) ||
			!deliversBindings && m.from != slow && m.to == c && revealsRecovery
	})
	w.network.onResponse = func(m message, _ *protocolpb.Response) {
		if m.from == slow && m.request.GetFence() != nil {
			w.network.onResponse = nil
			b.rollBack(snapshot)
		}
	}
	slow.process.machine.TakeOver(shardName, protocol.Epoch{Counter: 10}, false, func(error) {})
	if deliversBindings {
		w.expectReceipts(4)
	} else {
		w.obtainReceipts(4, 500*time.Millisecond)
		// A later checkpoint would halt the takeover even without the second fence.
		w.expect(c.getReplica().Checkpoint().Size <= c.getReplica().Head().Size, "C to hold no checkpoint beyond its tail")
	}
	w.setPartition(true, c, a, b)
	w.setPartition(true, slow, a)
	*held = slices.DeleteFunc(*held, func(m message) bool { return m.from != slow || m.to != c })
	w.releaseMessages(held)
	w.runFor(200 * time.Millisecond)
	w.expect(c.getStatus().Epoch.Counter == 11 && c.getReplica().Head().Epoch.Counter < 11, "C to promise epoch 11, which adopts no tail")
	slow.staleLock = nil
	w.expectRecovery()
}

func TestSchedule10ForgedTailIsIgnored(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSchedule(t, 3)
	forged, frontier := c.getReplica().Head(), w.checker.frontier
	frontier.Append(0, ct.Hash{1})
	forged.Size, forged.Root, forged.Timestamp = frontier.Size(), frontier.Root(), forged.Timestamp+1000
	forged = forged.Authenticate(getSigner())
	forged.Encoded[len(forged.Encoded)-1] ^= 1
	w.network.onResponse = func(m message, response *protocolpb.Response) {
		if m.to == c && m.request.GetFence() != nil {
			response.Reports[0].Head, response.Content = forged.Encoded, frontier.Encode()
		}
		w.expect(testutil.Must(protocol.ParseHead(m.getAppend().GetHead())).Root != forged.Root, "no head over the forged tail")
	}
	w.setPartition(true, a, b, c)
	w.expectNoSignature()
	w.setPartition(false, a, b, c)
	w.expectReceipts(3)
}

func TestSchedule11TwoMembersRestartBesideRunningSequencer(t *testing.T) {
	t.Parallel()
	w, _, b, c := startSchedule(t, 3)
	b.restart()
	c.restart()
	w.expectRecovery()
}

func TestSchedule14RestartDoesNotWaitForDeadMember(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSchedule(t, 3)
	c.crash()
	w.runFor(time.Minute)
	b.restart()
	w.expect(w.obtainReceipts(1, 2*time.Second), "a receipt without C")
	c.start()
	w.runFor(2 * time.Second)
	w.expect(len(a.getStatus().Head.Membership.Current) == 3, "C to be a member again")
}

func TestSchedule15ClockOneYearOff(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{year, -year} {
		w, a, _, _ := startSchedule(t, 3)
		a.clockOffset = offset
		w.expectReceipts(50)
		w.expect(w.now().Sub(w.checker.lastSigned.Timestamp.Time()).Abs() < 2*time.Second, "a current timestamp")
	}
}

func TestSchedule16OneStableSequencer(t *testing.T) {
	t.Parallel()
	for _, isLockBlocked := range []bool{false, true} {
		w, a, b, _ := startSchedule(t, 3)
		a.isLockBlocked = isLockBlocked
		w.setPartition(!isLockBlocked, a, b)
		w.expectReceipts(3)
		epoch := w.findSequencer().getStatus().Epoch
		w.expectReceipts(80)
		w.expect(w.findSequencer().getStatus().Epoch == epoch, "no further takeover")
	}
}

func TestSchedule17SequencerDiesAtEachStepOfWriteSetChange(t *testing.T) {
	t.Parallel()
	for step, hasCrashed := 1, true; hasCrashed; step++ {
		w, _, _, _ := startSchedule(t, 6)
		oldRecord, remaining := w.lock.value, step
		hasCrashed = false
		w.network.onResponse = func(m message, _ *protocolpb.Response) {
			if m.request.GetPoll() == nil && m.request.GetQuery() == nil {
				if remaining--; remaining == 0 {
					hasCrashed = true
					m.from.crash()
					w.schedule(5*time.Second, m.from.start)
				}
			}
		}
		for i := range 3 {
			w.nodes[i].Draining = true
		}
		w.runFor(700 * time.Millisecond)
		w.network.onResponse = nil
		w.expect(w.obtainReceipts(1, 3*time.Second), "a receipt while the sequencer is down")
		w.runFor(10 * time.Second)
		w.expect(slices.Equal(w.hosts[5].getReplica().Head().Membership.Members(), protocol.WriteSet{"D", "E", "F"}), "the new write set")
		w.lock.value = oldRecord
		w.expectRecovery()
	}
}

func TestSchedule19AllDirectoriesRestored(t *testing.T) {
	t.Parallel()
	for _, isFileCopy := range []bool{true, false} {
		w, a, _, _ := startSchedule(t, 3)
		record, checkpoint := w.lock.value, a.getReplica().Checkpoint()
		var snapshots []*vfs.MemFS
		for _, h := range w.hosts {
			snapshots = append(snapshots, h.snapshotDisk())
		}
		w.expectReceipts(3)
		if !isFileCopy {
			w.evidence = w.checker.lastSigned
		}
		for i, h := range w.hosts {
			h.wasCopied = isFileCopy
			h.rollBack(snapshots[i])
			h.restart() // The marker is valid again, but the WAL remembers.
		}
		w.lock.value = record
		w.expectNoSignature()
		w.expect(errors.Is(a.runRecover(checkpoint.Note), machine.ErrHalted), "recover to refuse")
		w.expectNoSignature()
	}
}

func TestRecoverAfterLockIsWiped(t *testing.T) {
	t.Parallel()
	w, a, _, _ := startSchedule(t, 3)
	w.lock.value = nil
	w.expectNoSignature()
	a.restart()
	err := w.runCommand(func(done func(error)) { a.process.machine.Create(shardName, done) })
	w.expect(errors.Is(err, machine.ErrAlreadyExists), "create to refuse a log ID that storage knows")
	w.expect(a.runRecover(nil) == nil, "recover to succeed")
	w.expectRecovery()
}

func TestRecoverAfterMemberIsLostDuringColdStart(t *testing.T) {
	t.Parallel()
	for _, wasCopied := range []bool{false, true} {
		w, a, b, c := startSchedule(t, 3)
		c.crash()
		b.wasCopied = wasCopied
		a.restart()
		b.restart()
		w.expectNoSignature()
		if err := a.runRecover(nil); wasCopied {
			w.expect(errors.Is(err, machine.ErrHalted), "recover to refuse with one intact directory")
			c.start()
		}
		w.expectRecovery()
	}
}

func TestFrozenShardStaysFrozenAcrossTakeover(t *testing.T) {
	t.Parallel()
	w, a, _, _ := startSchedule(t, 3)
	w.expect(w.runCommand(func(done func(error)) { a.process.machine.Freeze(shardName, done) }) == nil, "freeze to succeed")
	a.crash()
	w.expect(!w.obtainReceipts(1, 5*time.Second) && w.findSequencer() != nil, "a sequencer that refuses new entries")
}

func TestTakeoverCostAndQueueAreBounded(t *testing.T) {
	t.Parallel()
	w, a, b, _ := startSchedule(t, 3)
	w.expectReceipts(300)
	byteCount := 0
	w.network.onResponse = func(m message, response *protocolpb.Response) {
		if m.request.GetPoll() == nil && m.request.GetQuery() == nil {
			byteCount += proto.Size(response)
		}
	}
	a.crash()
	w.expect(w.runUntil(time.Second, func() bool { return b.getStatus().IsServing }) && byteCount < 8000, "a takeover that reads under 8,000 bytes")
	for range 1000 {
		b.submitNew()
	}
	w.expect(b.process.pendingSubmitCount < 100, "the queue to refuse most submissions")
}

func TestEmptyMemberCatchesUpUnderContinuousLoad(t *testing.T) {
	t.Parallel()
	w, a, _, c := startSchedule(t, 3)
	w.expectReceipts(10)
	// Each call to C lasts longer than a commit, but carries three entries.
	w.network.intercept = func(m message) bool {
		if m.to == c {
			w.schedule(25*time.Millisecond, m.deliver)
		}
		return m.to == c
	}
	c.rollBack(vfs.NewCrashableMem())
	for range 200 {
		a.submitNew()
		w.runFor(20 * time.Millisecond)
	}
	w.expect(c.getReplica().Head().Exists(), "C to recover")
}
