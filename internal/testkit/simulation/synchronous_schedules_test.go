package simulation

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
)

// These schedules break simpler designs. journal/mirror-commits-code-review.md maps them to the rules.

func startWorldWithSmallRing(t *testing.T) *world {
	w := newWorld(1, 3, 3)
	closeAfterTest(t, w)
	w.limits.Ring = ring.Options{SlotCount: 6}
	w.createSynchronousShard()
	w.expectReceipts(3)
	w.checker.requiresCompleteBucket = true
	return w
}

func TestSilentBucketCausesNoFallback(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSynchronousSchedule(t)
	restoreCluster := w.backUpCluster()
	w.setPartition(true, c, a, b)
	w.mirror.isDown = true
	w.expectNoSignatureAfterColdStart()
	restoreCluster(a)
	w.mirror.isDown = false
	startHosts(a, c)
	w.expectReceipts(3)
	b.start()
	w.expectRecovery()
}

func TestObsoleteTailOfAHighEpochLosesToTheRing(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSynchronousSchedule(t)
	restoreCluster := w.backUpCluster()
	c.crash()
	w.network.onResponse = func(m message, _ *protocolpb.Response) { w.mirror.isDown = w.mirror.isDown || m.getAppend() != nil }
	for range 5 {
		w.mirror.isDown = false
		previous := b.getReplica().Head()
		a.startTakeover()
		w.runUntilAccepted(func(head protocol.Head) bool { return head.Epoch != previous.Epoch }, a, b)
		w.runFor(20 * time.Millisecond)
	}
	restoreCluster(a)
	w.mirror.isDown = false
	startHosts(a, c)
	w.signOneEntry()
	restoreCluster()
	startHosts(a, b, c)
	w.expectRecovery()
}

func TestPutThatIsDelayedByALapFails(t *testing.T) {
	t.Parallel()
	w := startWorldWithSmallRing(t)
	a := w.findSequencer()
	w.runFor(2 * time.Second)
	release := w.holdPuts()
	a.submitNew()
	w.runFor(50 * time.Millisecond)
	w.getRingNetwork().InterceptPut = nil
	w.pause(20*time.Second, a)
	for range 14 {
		w.signOneEntry()
		w.runFor(time.Second)
	}
	hasWritten := false
	w.getRingBucket(shardName).OnWrite = func(int) { hasWritten = true }
	release()
	w.expect(!hasWritten, "a refusal of the delayed PUT")
	w.runFor(10 * time.Second)
	w.expectRecovery()
}

func TestEmptyMembersDoNotResumeFromARestoredBucket(t *testing.T) {
	t.Parallel()
	w, a, b, _ := startSynchronousSchedule(t)
	restoreCluster, restoreBucket := w.backUpCluster(), w.backUpBucket()
	w.expectReceipts(3)
	restoreCluster()
	restoreBucket()
	a.rollBack(vfs.NewCrashableMem())
	b.rollBack(vfs.NewCrashableMem())
	w.expectNoSignatureAfterColdStart()
	w.expectReason(verdict.ReasonMembersEmpty)
}

func TestUnconfirmedPutThatOpensTheRingStopsSignatures(t *testing.T) {
	t.Parallel()
	w := startShardBeforeEntry(t, 3)
	setSuspension := func(isSuspended bool) {
		err := w.runCommand(func(done func(error)) {
			w.findSequencer().process.machine.SuspendSubmissions(shardName, isSuspended, done)
		})
		w.expect(err == nil && w.getRingBucket(shardName).PutCount == 0, "a change of the suspension without a PUT")
	}
	setSuspension(true)
	setSuspension(false)
	restoreCluster := w.backUpCluster()
	w.proposeMirrorMode(true)
	release := w.holdPutsFromMode(protocol.Synchronous)
	w.expectNoSignatureAfterColdStart()
	restoreCluster(w.hosts...)
	release()
	startHosts(w.hosts...)
	w.expectRecovery()
}

func TestEarlierReleaseKeepsTheShardAsynchronous(t *testing.T) {
	t.Parallel()
	w := startShardBeforeEntry(t, 3)
	formerVersion := w.getLockRecord().Head.Encoded[0]
	w.nodes[2].ProtocolVersion--
	w.proposeMirrorMode(true)
	w.runFor(30 * time.Second)
	w.restartAllHosts()
	w.expectReceipts(3)
	w.expect(w.getRingBucket(shardName).PutCount == 0, "no PUT beside an earlier release")
	w.nodes[2].ProtocolVersion = topology.ProtocolVersion
	w.changeMode(protocol.Synchronous)
	w.expect(w.getLockRecord().Head.Encoded[0] > formerVersion, "an envelope that an earlier release refuses")
}

func TestDeposedSequencersCollisionHaltsNothing(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSynchronousSchedule(t)
	release := w.holdPuts()
	a.submitNew()
	w.runFor(50 * time.Millisecond)
	w.getRingNetwork().InterceptPut = nil
	w.setPartition(true, a, b, c)
	b.startTakeover()
	w.runFor(40 * time.Millisecond)
	release()
	w.runFor(2 * time.Second)
	w.expectRecovery()
	w.expectNoHalt()
}

func TestLockNeverPassesTheRing(t *testing.T) {
	t.Parallel()
	w, a, _, _ := startSynchronousSchedule(t)
	restoreCluster := w.backUpCluster()
	w.holdPuts()
	a.submitNew()
	w.runFor(time.Second)
	record := w.lock.value
	restoreCluster(w.hosts...)
	w.lock.value, w.getRingNetwork().InterceptPut = record, nil
	startHosts(w.hosts...)
	w.expectRecovery()
}

func TestRingNeverPassesTheMembers(t *testing.T) {
	t.Parallel()
	w, a, _, _ := startSynchronousSchedule(t)
	w.holdMessages(func(m message) bool { return m.getAppend() != nil })
	a.submitNew()
	w.runFor(time.Second)
	w.close()
	w.network.intercept = nil
	// The evidence is false. Only the members can continue, and they must not lack the ring's head.
	w.uploadRingAgain()
	startHosts(w.hosts...)
	w.expectRecovery()
}

func TestTailSurvivesARestoredBucketAndAFailedColdStart(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSynchronousSchedule(t)
	restoreCluster, restoreBucket := w.backUpCluster(), w.backUpBucket()
	w.signOneEntry()
	restoreCluster()
	restoreBucket()
	startHosts(a, b, c)
	held := w.holdMessages(func(m message) bool { return m.getAppend() != nil })
	w.expect(w.runUntil(time.Minute, func() bool { return len(*held) > 0 }), "a first head")
	restoreCluster()
	startHosts(a, b, c)
	w.expectRecovery()
}

func TestDelayedPutIntoARestoredBucketLosesToALaterEpoch(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSynchronousSchedule(t)
	restoreCluster, restoreBucket := w.backUpCluster(), w.backUpBucket()
	c.crash()
	release := w.holdPuts()
	a.submitNew()
	w.runFor(50 * time.Millisecond)
	restoreCluster(a)
	w.getRingNetwork().InterceptPut = nil
	startHosts(a, c)
	w.signOneEntry()
	restoreCluster()
	restoreBucket()
	release()
	startHosts(a, b, c)
	w.expectRecovery()
}

func TestDetachmentWaitsForEveryFencedMember(t *testing.T) {
	t.Parallel()
	w, a, _, c := startSynchronousSchedule(t)
	w.mirror.isDown = true
	held := w.holdMessages(func(m message) bool { return m.to == c && m.getAppend() != nil })
	signed := w.checker.lastSigned
	a.startDetachment()
	w.runUntilAccepted(hasMode(protocol.Detaching), w.hosts[:2]...)
	w.runFor(time.Second)
	w.expect(w.checker.lastSigned == signed, "no signature before C has the head")
	w.releaseMessages(held)
	w.expectRecovery()
}

func TestAbandonedBucketResumesNoShardWithOneStaleDisk(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSynchronousSchedule(t)
	restoreCluster, restoreBucket := w.backUpCluster(), w.backUpBucket()
	w.mirror.isDown = true
	a.expectDetachment()
	c.crash()
	w.expectReceipts(3)
	restoreCluster(a)
	restoreBucket()
	w.mirror.isDown = false
	startHosts(a, c)
	w.expectNoSignatureAfterColdStart()
	b.start()
	w.expectRecovery()
}

func TestInterruptedDetachmentNeedsTheOperator(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSynchronousSchedule(t)
	w.mirror.isDown = true
	w.holdMessages(func(m message) bool { return m.to == c && m.getAppend() != nil })
	a.startDetachment()
	w.runUntilAccepted(hasMode(protocol.Detaching), a, b)
	w.runFor(20 * time.Millisecond)
	a.restart()
	w.network.intercept = nil
	w.expectNoSignature()
	w.expectReason(verdict.ReasonDetachmentInterrupted)
	w.runUntil(time.Minute, func() bool {
		return w.runCommand(func(done func(error)) { b.process.machine.DetachMirror(shardName, done) }) == nil
	})
	w.expectRecovery()
}

func TestSuccessorCommitsAnUnconfirmedLeavingHeadAgain(t *testing.T) {
	t.Parallel()
	w, a, _, _ := startSynchronousSchedule(t)
	restoreCluster := w.backUpCluster()
	w.proposeMirrorMode(false)
	w.holdPutsFromMode(protocol.Leaving)
	a.crash()
	w.getRingNetwork().InterceptPut = nil
	w.expectMode(protocol.Asynchronous)
	w.expectReceipts(3)
	restoreCluster(w.hosts...)
	startHosts(w.hosts...)
	w.expectNoSignatureAfterColdStart()
	w.expectReason(verdict.ReasonRingAhead)
}

// The generation record is restored, so that only the ring knows of the entry into the mode.
func TestTakeoverThatPausesAfterItsSearchFencesNoLaterBoot(t *testing.T) {
	t.Parallel()
	w := startShardBeforeEntry(t, 4)
	members, d := w.hosts[:3], w.hosts[3]
	restoreCluster, evidence, record := w.backUpCluster(), w.mirror.MirrorEvidence, w.lock.value
	var disks []*vfs.MemFS
	restoreCluster()
	for _, h := range members {
		disks, h.isLockBlocked = append(disks, h.snapshotDisk()), true
	}
	d.staleLock = &lock{value: record}
	startHosts(w.hosts...)
	w.expect(w.runUntil(time.Minute, func() bool { return len(d.staleLock.history) > 0 }), "D's claim in the lock")
	w.pause(15*time.Second, d)
	for _, h := range members {
		h.isLockBlocked = false
	}
	w.changeMode(protocol.Synchronous)
	w.expect(!d.isRunning(), "a paused takeover")
	for index, h := range members {
		h.isLockBlocked = true
		h.rollBack(disks[index])
	}
	w.mirror.MirrorEvidence = evidence
	w.runFor(20 * time.Second)
	w.expectRecovery()
}

func TestRestoredBucketRevivesNoDeposedSequencer(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSynchronousSchedule(t)
	restoreBucket, snapshots := w.backUpBucket(), []*vfs.MemFS{a.snapshotDisk(), b.snapshotDisk()}
	w.setPartition(true, a, c)
	release := w.holdPuts()
	a.submitNew()
	w.runFor(50 * time.Millisecond)
	// A keeps running. Its clone lets the others resume before A's PUT times out.
	w.setPartition(true, a, b)
	a.staleLock, a.isMirrorBlocked, w.getRingNetwork().InterceptPut = &lock{value: w.lock.value}, true, nil
	b.usesClones, c.usesClones, w.checker.allowsStaleReads = true, true, true
	b.rollBack(snapshots[1])
	clone := w.addClone(a)
	clone.rollBack(snapshots[0])
	w.expect(w.runUntil(2*time.Second, func() bool { return w.findSequencer() != a }), "a successor")
	w.signOneEntry()
	w.expect(a.getStatus().IsServing, "A's term to last")
	restoreBucket()
	a.isMirrorBlocked = false
	release()
	w.runFor(2 * time.Second)
	w.removeHost(a)
	w.expectRecovery()
}

func TestSecondFenceFollowsTheClaim(t *testing.T) {
	t.Parallel()
	w, _, b, _ := startSynchronousSchedule(t)
	release := w.holdPuts()
	held := w.holdMessages(func(m message) bool { return len(m.request.GetFence().GetBindings()) > 0 || m.getAppend() != nil })
	b.startTakeover()
	w.runFor(time.Second)
	w.expect(len(*held) == 0, "no second fence and no append before the claim")
	release()
	w.expectRecovery()
}

func TestSynchronousWriteSetDoesNotShrinkToAPair(t *testing.T) {
	t.Parallel()
	w, a, _, c := startSynchronousSchedule(t)
	c.crash()
	w.runLoad(15 * time.Second)
	w.close()
	startHosts(a, c)
	w.expectRecovery()
}

func TestOrphanIsNeitherSignedNorContinued(t *testing.T) {
	t.Parallel()
	w, a, _, _ := startSynchronousSchedule(t)
	restoreCluster, lostSlot, signed := w.backUpCluster(), -1, w.checker.lastSigned
	w.getRingNetwork().InterceptPut = func(slot int, execute func()) {
		if lostSlot < 0 {
			lostSlot = slot
		}
		if slot != lostSlot {
			execute()
		}
	}
	for range 3 {
		a.submitNew()
		w.runFor(300 * time.Millisecond)
	}
	w.expect(w.checker.lastSigned == signed, "no signature of an orphan")
	restoreCluster(w.hosts...)
	w.getRingNetwork().InterceptPut = nil
	startHosts(w.hosts...)
	w.signOneEntry()
	w.expect(w.checker.lastSigned.Size == signed.Size+1, "a tree without the orphans' entries")
	w.expectRecovery()
}

func TestTakeoverThatPausesAcrossADetachmentSignsNothing(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSynchronousSchedule(t)
	snapshot, record := b.snapshotDisk(), w.lock.value
	w.setPartition(true, a, c)
	a.staleLock = &lock{value: record}
	release := w.holdPuts()
	a.startTakeover()
	w.runFor(50 * time.Millisecond)
	w.pause(20*time.Second, a)
	w.getRingNetwork().InterceptPut, w.mirror.isDown = nil, true
	b.rollBack(snapshot)
	w.runFor(2 * time.Second)
	c.expectDetachment()
	w.expectReceipts(3)
	w.expect(!a.isRunning(), "a paused takeover")
	w.mirror.isDown = false
	release()
	w.setPartition(false, a, c)
	w.runFor(25 * time.Second)
	a.staleLock = nil
	w.expectRecovery()
}

func TestLateReportOfADetachingHeadEndsTheTerm(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSynchronousSchedule(t)
	appends := w.holdMessages(func(m message) bool { return m.getAppend() != nil })
	a.startDetachment()
	w.expect(w.runUntil(time.Minute, func() bool { return len(*appends) == 3 }), "a detaching head")
	fences := w.holdMessages(func(m message) bool { return m.to == c && m.request.GetFence() != nil })
	w.runFor(200 * time.Millisecond)
	b.startTakeover()
	w.signOneEntry()
	for _, m := range *appends {
		m.deliver()
	}
	w.runUntilAccepted(hasMode(protocol.Detaching), c)
	w.releaseMessages(fences)
	w.runFor(50 * time.Millisecond)
	w.expect(!b.getStatus().IsServing, "the end of B's term")
	w.expectRecovery()
}
