package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
)

// growPastTiles adds several segments, and then entries that only the ring has.
func (w *world) growPastTiles() {
	w.expectReceipts(70)
	w.mirror.areTilesBlocked = true
	w.expectReceipts(20)
}

// loseCluster empties the lock and every disk, and starts the given hosts.
func (w *world) loseCluster(started ...*host) {
	w.close()
	w.runFor(time.Second)
	w.lock.value = nil
	for _, h := range w.hosts {
		h.disk = vfs.NewCrashableMem()
	}
	for _, h := range started {
		h.start()
	}
	w.runFor(time.Second)
}

func (h *host) recoverFromMirror(recovery machine.MirrorRecovery) error {
	return h.world.runCommand(func(done func(error)) { h.process.machine.RecoverFromMirror(shardName, recovery, done) })
}

func (w *world) expectRebuild(h *host) {
	err := h.recoverFromMirror(machine.MirrorRecovery{})
	w.expect(err == nil, fmt.Sprint("a rebuild, not ", err))
	w.mirror.areTilesBlocked = false
	w.checker.checkProgress()
}

func (w *world) expectRefusedRebuild(recovery machine.MirrorRecovery, reason verdict.Reason) {
	putCount := w.getRingBucket(shardName).PutCount
	err := w.hosts[0].recoverFromMirror(recovery)
	w.expect(verdict.GetReason(err) == reason, fmt.Sprint("the refusal ", reason, ", not ", err))
	w.expectNoSignature()
	w.expect(w.lock.value == nil && w.getRingBucket(shardName).PutCount == putCount, "no write")
}

func TestOldDisksCopyTheRingsHeadFromTheBucket(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		w := startSynchronousWorld(t, size, size)
		record, snapshots := w.lock.value, []*vfs.MemFS{vfs.NewCrashableMem()}
		for _, h := range w.hosts[1:] {
			snapshots = append(snapshots, h.snapshotDisk())
			w.expectReceipts(9)
		}
		w.growPastTiles()
		w.close()
		// A read may take longer than a member's progress otherwise must.
		w.lock.value, w.mirror.maxTailDelay = record, 6*time.Second
		for i, h := range w.hosts {
			h.rollBack(snapshots[i])
		}
		w.expectReceipts(3)
		w.expect(w.mirror.tailReadCount > 0 && len(w.takeoverTimes[machine.CauseMissingHeartbeat]) == 1, "a copy from the bucket")
		w.checker.checkProgress()
	}
}

func TestDivergentTailsAreReplacedFromTheBucket(t *testing.T) {
	t.Parallel()
	w := startSynchronousWorld(t, 3, 3)
	record, beforeTail := w.lock.value, []*vfs.MemFS{}
	for _, h := range w.hosts {
		beforeTail = append(beforeTail, h.snapshotDisk())
	}
	w.mirror.isDown = true
	for range 5 {
		w.findSequencer().submitNew()
		w.runFor(50 * time.Millisecond)
	}
	w.close()
	w.runFor(time.Minute)
	w.mirror.isDown = false
	var withTail []*vfs.MemFS
	for i, h := range w.hosts {
		withTail = append(withTail, h.snapshotDisk())
		h.rollBack(beforeTail[i])
	}
	w.growPastTiles()
	w.close()
	w.lock.value = record
	for i, h := range w.hosts {
		h.rollBack(withTail[i])
		w.expect(int(h.getReplica().Head().Size) > 3, "an unsigned tail")
	}
	w.checker.checkProgress()
}

func TestLostClusterIsRebuiltOnOtherNodes(t *testing.T) {
	t.Parallel()
	w := startSynchronousWorld(t, 6, 3)
	w.growPastTiles()
	members := w.findSequencer().getStatus().Head.Membership.Current
	isMember := func(h *host) bool { return slices.Contains(members, h.name) }
	others, disks := slices.DeleteFunc(slices.Clone(w.hosts), isMember), map[*host]*vfs.MemFS{}
	for _, h := range w.hosts {
		disks[h] = h.snapshotDisk()
	}
	w.expectReceipts(3)
	w.loseCluster(others...)
	w.runFor(15 * time.Second)
	w.expect(others[0].recoverFromMirror(machine.MirrorRecovery{IsDryRun: true}) == nil, "a dry run")
	w.expectNoSignature()
	w.expectRebuild(others[0])
	for _, h := range w.hosts {
		if isMember(h) {
			h.rollBack(disks[h])
		}
	}
	w.runFor(15 * time.Second)
	w.checker.checkProgress()
}

func TestMachinesFromBeforeARebuildClaimNothing(t *testing.T) {
	t.Parallel()
	w := startSynchronousWorld(t, 3, 3)
	record, disks := w.lock.value, []*vfs.MemFS{}
	for _, h := range w.hosts {
		disks = append(disks, h.snapshotDisk())
	}
	w.loseCluster(w.hosts...)
	w.expectRebuild(w.hosts[0])
	w.findSequencer().restart()
	w.expectReceipts(3)

	w.close()
	w.runFor(time.Second)
	w.lock.value = record
	putCount := w.getRingBucket(shardName).PutCount
	for i, h := range w.hosts {
		h.rollBack(disks[i])
	}
	w.expectReason(verdict.ReasonRebuiltElsewhere)
	w.expectNoSignature()
	w.expect(w.getRingBucket(shardName).PutCount == putCount, "no claim")
	w.expectRebuild(w.hosts[0])
}

func TestRebuildKeepsTheTailOfASurvivingMinority(t *testing.T) {
	t.Parallel()
	w := startSynchronousWorld(t, 5, 3)
	w.growPastTiles()
	sequencer := w.findSequencer()
	members := sequencer.getStatus().Head.Membership.Current
	w.mirror.isDown = true
	sequencer.submitNew()
	w.runFor(100 * time.Millisecond)
	survivor := w.hosts[members[0][0]-'A']
	disk, size := survivor.snapshotDisk(), survivor.getReplica().Head().Size
	w.loseCluster(slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return slices.Contains(members, h.name) })...)
	w.runFor(time.Minute)
	w.mirror.isDown = false
	survivor.rollBack(disk)
	w.runFor(time.Second)
	w.expect(size > w.checker.lastSigned.Size && survivor.recoverFromMirror(machine.MirrorRecovery{}) == nil && w.checker.lastSigned.Size == size, "the survivor's tree")
	w.checker.checkProgress()
}

func TestRebuildIsRepeatedAfterACrashAtAnyStep(t *testing.T) {
	t.Parallel()
	for step, isComplete := 0, false; !isComplete; step += 7 {
		w := startSynchronousWorld(t, 3, 3)
		w.expectReceipts(20)
		w.loseCluster(w.hosts...)
		w.hosts[0].process.machine.RecoverFromMirror(shardName, machine.MirrorRecovery{}, func(err error) { isComplete = err == nil })
		eventCount := 0
		w.runUntil(time.Minute, func() bool {
			eventCount++
			return eventCount > step
		})
		w.restartAllHosts()
		w.runFor(time.Second)
		// A standby may supersede an attempt.
		if w.hosts[1].recoverFromMirror(machine.MirrorRecovery{}) != nil {
			w.runFor(time.Second)
		}
		if w.expectRebuild(w.hosts[1]); w.violation != nil || step > 10_000 {
			t.Fatalf("step %d", step)
		}
	}
}

func TestFrozenShardIsRebuiltFrozen(t *testing.T) {
	t.Parallel()
	w := startSynchronousWorld(t, 3, 3)
	w.expect(w.runCommand(func(done func(error)) { w.findSequencer().process.machine.Freeze(shardName, done) }) == nil, "a freeze")
	w.loseCluster(w.hosts...)
	w.expect(w.hosts[0].recoverFromMirror(machine.MirrorRecovery{}) == nil && w.hosts[0].getStatus().Head.Lifecycle == protocol.Frozen, "a frozen shard")
}

func TestRebuildRefusesABucketThatMayLackReceipts(t *testing.T) {
	t.Parallel()
	for name, run := range map[string]func(w *world){
		"witness is ahead": func(w *world) {
			w.loseCluster(w.hosts...)
			w.evidence.Size = w.checker.lastSigned.Size + 1
			w.expectRefusedRebuild(machine.MirrorRecovery{IsCopyTrusted: true}, verdict.ReasonRingBehind)
		},
		"checkpoint is ahead": func(w *world) {
			snapshot := w.getRingBucket(shardName).TakeSnapshot()
			w.expectReceipts(1)
			checkpoint, err := getSigner().SignCheckpoint(w.checker.lastSigned)
			w.expect(err == nil, "a checkpoint")
			w.mirror.isRecordBlocked = true
			w.loseCluster(w.hosts...)
			w.getRingBucket(shardName).RestoreVolume(snapshot)
			w.expectRefusedRebuild(machine.MirrorRecovery{SignedNote: checkpoint.Note}, verdict.ReasonRingBehind)
		},
		"restored by uploads": func(w *world) {
			snapshot := w.getRingBucket(shardName).TakeSnapshot()
			w.expectReceipts(1)
			w.loseCluster(w.hosts...)
			w.runFor(2 * time.Minute)
			w.getRingBucket(shardName).RestoreByUpload(snapshot)
			w.expectRefusedRebuild(machine.MirrorRecovery{}, verdict.ReasonRingBehind)
		},
		"closed": func(w *world) {
			w.proposeMirrorMode(false)
			w.expectMode(protocol.Asynchronous)
			w.expectReceipts(1)
			w.loseCluster(w.hosts...)
			w.expectRefusedRebuild(machine.MirrorRecovery{}, verdict.ReasonRingClosed)
		},
		"incomplete": func(w *world) {
			w.proposeMirrorMode(false)
			w.expectMode(protocol.Asynchronous)
			w.mirror.areTilesBlocked = true
			w.expectReceipts(5)
			w.proposeMirrorMode(true)
			w.expectMode(protocol.Synchronous)
			w.expectReceipts(1)
			w.loseCluster(w.hosts...)
			w.expectRefusedRebuild(machine.MirrorRecovery{}, verdict.ReasonRingIncomplete)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(startSynchronousWorld(t, 3, 3))
		})
	}
}

func TestRebuildWaitsForASilentWitness(t *testing.T) {
	t.Parallel()
	w := startSynchronousWorld(t, 3, 3)
	w.loseCluster(w.hosts...)
	w.evidenceError = verdict.ErrPartialEvidence
	w.expect(errors.Is(w.hosts[0].recoverFromMirror(machine.MirrorRecovery{}), verdict.ErrPartialEvidence), "a refusal")
	w.evidenceError = nil
	w.expectRebuild(w.hosts[0])
}

func TestFailedRebuildLeavesNoShard(t *testing.T) {
	t.Parallel()
	w := startSynchronousWorld(t, 3, 3)
	w.loseCluster(w.hosts...)
	w.mirror.areTilesUnreadable = true
	w.expect(errors.Is(w.hosts[0].recoverFromMirror(machine.MirrorRecovery{}), errMirrorDown), "the bucket's error")
	w.expectNoSignature()
	w.expect(w.lock.value == nil && !w.hosts[0].getStatus().Head.Exists(), "no record and no head")
	w.mirror.areTilesUnreadable = false
	w.expectRebuild(w.hosts[0])
}

// The former members would not learn of another write set, and would serve their last checkpoint.
func TestRebuildKeepsARunningWriteSet(t *testing.T) {
	t.Parallel()
	w := startSynchronousWorld(t, 6, 3)
	members := w.getMembers()
	w.mirror.isDown = true
	w.expectNoSignature()
	for index, node := range w.nodes {
		w.nodes[index].Draining = slices.Contains(members, node.Name)
	}
	w.mirror.isDown = false
	startRebuild(w.hosts[5], func(error) {})
	w.expectReceipts(3)
	for _, h := range w.hosts {
		if slices.Contains(members, h.name) {
			w.setPartition(true, h, w.hosts[3:]...)
		}
	}
	w.obtainCheckpoint(w.hosts[0], time.Second)
	w.expectRecovery()
}

func TestCopyFromTheBucketEndsIfItsMembersRestart(t *testing.T) {
	t.Parallel()
	w := startIdleSynchronousWorld(t)
	restoreCluster := w.backUpCluster()
	w.growPastTiles()
	restoreCluster(w.hosts...)
	startHosts(w.hosts...)
	w.mirror.areTilesBlocked = false
	var sequencer *host
	w.holdMessages(func(m message) bool {
		if m.getAppend() != nil {
			sequencer = m.from
		}
		return m.getAppend() != nil
	})
	w.expect(w.runUntil(time.Minute, func() bool { return sequencer != nil }), "a copy")
	for _, h := range w.hosts {
		if h != sequencer {
			h.restart()
		}
	}
	// No member becomes a source, because the sequencer's own is too slow.
	w.holdMessages(func(m message) bool { return m.from == sequencer && m.to == sequencer && m.getAppend() != nil })
	w.expect(w.obtainReceipts(1, 30*time.Second), "a receipt")
}

func TestCopyFromTheBucketEndsIfItsAppendsAreLost(t *testing.T) {
	t.Parallel()
	w := startIdleSynchronousWorld(t)
	restoreCluster := w.backUpCluster()
	w.growPastTiles()
	restoreCluster(w.hosts...)
	startHosts(w.hosts...)
	w.mirror.areTilesBlocked = false
	var sequencer *host
	w.holdMessages(func(m message) bool {
		if m.getAppend() != nil && sequencer == nil {
			sequencer = m.from
		}
		return m.getAppend() != nil && m.from == sequencer
	})
	w.expect(w.obtainReceipts(1, 30*time.Second), "a receipt from another node")
}
