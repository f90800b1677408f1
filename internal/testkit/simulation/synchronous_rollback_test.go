package simulation

import (
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/commit/block"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
	"navarretrust.example/tilelog/internal/format/ct"
)

// restoreBucketAndDisk leaves every host stopped. Only B has the last receipt's entry.
func restoreBucketAndDisk(t *testing.T) (w *world, a, b, c *host, lastRecord []byte) {
	w, a, b, c = startSynchronousSchedule(t)
	restoreCluster, restoreBucket := w.backUpCluster(), w.backUpBucket()
	c.crash()
	w.signOneEntry()
	lastRecord = w.lock.value
	restoreCluster(a)
	restoreBucket()
	return w, a, b, c, lastRecord
}

func TestRestoredBucketIsRevealedByCommittedState(t *testing.T) {
	t.Parallel()
	for name, keepEvidence := range map[string]func(w *world, lastRecord []byte){
		"lock":    func(w *world, lastRecord []byte) { w.lock.value = lastRecord },
		"witness": func(w *world, _ []byte) { w.evidence.Size = w.checker.lastSigned.Size },
	} {
		t.Run(name, func(t *testing.T) {
			w, a, b, c, lastRecord := restoreBucketAndDisk(t)
			keepEvidence(w, lastRecord)
			putCount := w.getRingBucket(shardName).PutCount
			startHosts(a, c)
			w.expectNoSignatureAfterColdStart()
			w.expect(w.getRingBucket(shardName).PutCount == putCount, "no claim")
			b.start()
			w.expectRecovery()
		})
	}
}

func TestColdStartWaitsForALateMember(t *testing.T) {
	t.Parallel()
	w, a, b, c, _ := restoreBucketAndDisk(t)
	startHosts(a, c)
	w.schedule(4*time.Second, b.start)
	w.expectRecovery()
}

func TestSecondFenceAfterASlowClaimWaitsForEveryMember(t *testing.T) {
	t.Parallel()
	w, a, b, c, _ := restoreBucketAndDisk(t)
	w.getRingNetwork().InterceptPut = func(_ int, execute func()) { w.schedule(1200*time.Millisecond, execute) }
	w.network.intercept = func(m message) bool {
		isDelayed := m.to == b && m.request.GetFence() != nil
		if isDelayed {
			w.schedule(20*time.Millisecond, m.deliver)
		}
		return isDelayed
	}
	startHosts(a, b, c)
	w.checker.checkProgress()
}

// B has a checkpoint past the ring, and fails between the fences.
func TestEvidenceInTheClaimBindsItsOwnTakeover(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSynchronousSchedule(t)
	restoreCluster, restoreBucket := w.backUpCluster(), w.backUpBucket()
	c.crash()
	w.signOneEntry()
	checkpoint := w.checker.lastSigned
	restoreCluster(a)
	restoreBucket()
	startHosts(a, b, c)
	b.isLockBlocked, c.isLockBlocked = true, true
	w.publishCheckpoint(b, checkpoint)
	w.getRingBucket(shardName).OnWrite = func(int) { b.crash() }
	w.expectNoSignatureAfterColdStart()
	w.getRingBucket(shardName).OnWrite, b.isLockBlocked, c.isLockBlocked = nil, false, false
	b.start()
	w.expectRecovery()
}

func TestRestoreIsRevealedByTheBucket(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]func(w *world, taken bucketBackup){
		"uploads": func(w *world, taken bucketBackup) { w.getRingBucket(shardName).RestoreByUpload(taken.ring) },
		"deletion of the newest keys": func(w *world, taken bucketBackup) {
			for slot, object := range w.getRingBucket(shardName).TakeSnapshot() {
				if object.Tag != taken.ring[slot].Tag {
					w.getRingBucket(shardName).Delete(slot)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, a, b, c := startSynchronousSchedule(t)
			restoreCluster, taken := w.backUpCluster(), w.takeBucketBackup()
			c.crash()
			w.expectReceipts(3)
			restoreCluster(a)
			w.runFor(2 * time.Minute)
			w.checker.isBucketIntact = false
			restore(w, taken)
			// This takeover overwrites the evidence, and fails.
			startHosts(a, b, c)
			held := w.holdMessages(func(m message) bool { return m.getAppend() != nil })
			w.expect(w.runUntil(time.Minute, func() bool { return len(*held) > 0 }), "a first head")
			restoreCluster()
			startHosts(a, c)
			w.expectNoSignatureAfterColdStart()
			b.start()
			w.expectRecovery()
		})
	}
}

func TestFalseEvidenceOfARestoreLetsNoStaleDisksOverwriteTheRing(t *testing.T) {
	t.Parallel()
	w := startIdleSynchronousWorld(t)
	restoreCluster := w.backUpCluster()
	w.signOneEntry()
	restoreCluster(w.hosts...)
	w.uploadRingAgain()
	startHosts(w.hosts...)
	w.expectNoSignatureAfterColdStart()
	w.expectReason(verdict.ReasonRingAhead)
}

func TestWitnessWithAFalseSizeDoesNotMarkTheRing(t *testing.T) {
	t.Parallel()
	w := startIdleSynchronousWorld(t)
	restoreCluster := w.backUpCluster()
	w.expectReceipts(3)
	restoreCluster(w.hosts...)
	w.evidence.Size = 1000
	startHosts(w.hosts...)
	w.expectNoSignature()
	w.evidence = ct.TreeHead{}
	w.expectRecovery()
}

func TestDisksFromBeforeTheModeResumeFromTheRing(t *testing.T) {
	t.Parallel()
	w := startShardBeforeEntry(t, 3)
	restoreCluster := w.backUpCluster()
	w.changeMode(protocol.Synchronous)
	w.expectReceipts(3)
	restoreCluster(w.hosts...)
	startHosts(w.hosts...)
	w.expectRecovery()
}

// The generation record is restored, so that only the ring knows that the shard has left the mode.
func TestClosedRingResumesNoDisksFromTheMode(t *testing.T) {
	t.Parallel()
	w := startIdleSynchronousWorld(t)
	restoreCluster, evidence := w.backUpCluster(), w.mirror.MirrorEvidence
	w.changeMode(protocol.Asynchronous)
	restoreCluster(w.hosts...)
	w.mirror.MirrorEvidence = evidence
	startHosts(w.hosts...)
	w.expectNoSignatureAfterColdStart()
	w.expectReason(verdict.ReasonRingAhead)
}

func TestHaltSurvivesARestoreOfEveryDiskAndTheLock(t *testing.T) {
	t.Parallel()
	w, a, _, _ := startSynchronousSchedule(t)
	restoreCluster := w.backUpCluster()
	a.process.machine.Halt(shardName, "signed proof", func(error) {})
	w.runFor(time.Second)
	restoreCluster(w.hosts...)
	startHosts(w.hosts...)
	w.expectNoSignatureAfterColdStart()
	w.expectReason(verdict.ReasonFork)
}

func TestFailingTakeoversDoNotFillTheRing(t *testing.T) {
	t.Parallel()
	w := startWorldWithSmallRing(t)
	restoreCluster := w.backUpCluster()
	w.mirror.areTilesBlocked = true
	w.obtainReceipts(1000, 5*time.Second)
	restoreCluster(w.hosts...)
	startHosts(w.hosts...)
	writeCount := 0
	w.getRingBucket(shardName).OnWrite = func(int) { writeCount++ }
	w.holdMessages(func(m message) bool { return m.getAppend() != nil })
	for range 3 * w.limits.Ring.SlotCount {
		w.runFor(3 * time.Second)
		w.restartAllHosts()
	}
	w.expect(writeCount > 2*w.limits.Ring.SlotCount, "two laps of claims")
	signed := w.checker.lastSigned
	w.network.intercept = nil
	w.expect(w.runUntil(30*time.Second, func() bool { return w.checker.lastSigned != signed }), "a signature without new tiles")
	w.mirror.areTilesBlocked = false
	w.expectRecovery()
}

func TestLossOfTilesBeforeATakeoverStopsNoCommits(t *testing.T) {
	t.Parallel()
	for _, endTerm := range []func(*host){(*host).startTakeover, (*host).crash} {
		w := startWorldWithSmallRing(t)
		w.runFor(13 * time.Second)
		w.mirror.tileSize, w.mirror.areTilesBlocked, w.checker.isBucketIntact = 0, true, false
		endTerm(w.findSequencer())
		for range 2 * w.limits.Ring.SlotCount {
			w.runFor(time.Second)
			w.expectReceipts(1)
		}
		w.expect(w.violation != nil || !w.findSequencer().getStatus().Mirror.IsComplete, "an incomplete bucket")
	}
}

func TestNodeWithAnotherPrefixDoesNotTakeOver(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSynchronousSchedule(t)
	b.ringLocation = "bucket/mistyped"
	b.restart()
	w.runFor(2 * time.Second)
	err := w.runCommand(func(done func(error)) { b.process.machine.TakeOver(shardName, b.getStatus().Epoch, false, done) })
	w.expect(verdict.GetReason(err) == verdict.ReasonRingNotConfigured, "a refusal")
	a.crash()
	w.expectRecovery()
	w.expect(w.findSequencer() == c, "C as the sequencer")
}

func TestDetachingHeadFromBeforeTheRingsHeadStopsNothing(t *testing.T) {
	t.Parallel()
	w, a, _, _ := startSynchronousSchedule(t)
	w.mirror.isDown = true
	a.startDetachment()
	w.runUntilAccepted(hasMode(protocol.Detaching), w.hosts...)
	restoreCluster := w.backUpCluster()
	w.expectMode(protocol.Asynchronous)
	w.mirror.isDown = false
	w.changeMode(protocol.Synchronous)
	restoreCluster(w.hosts...)
	startHosts(w.hosts...)
	w.expectRecovery()
}

func TestImportBesideAnOpenRingClaimsAGeneration(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 3, 3)
	closeAfterTest(t, w)
	w.configureSynchronousMirror()
	s := reserveImport(w)
	w.expect(s.runCutover(w.hosts[0]) == nil, "a cutover")
	// The bucket now belongs to a stopped source with the same entries, whose record has a checkpoint of its generation.
	w.mirror.Signed = w.checker.lastSigned
	w.loseCluster(w.hosts...)
	s.imported.Head.Timestamp = w.checker.lastSigned.Timestamp
	w.expect(s.runCutover(w.hosts[0]) == nil, "a second cutover")
	w.expectReceipts(3)
	w.expect(w.getLockRecord().Head.Generation == w.mirror.Generation, "the generation of the record")
	w.changeMode(protocol.Asynchronous)
}

func TestBucketThatIsReportedAsCompleteCanBeRebuiltFrom(t *testing.T) {
	t.Parallel()
	w := startShardBeforeEntry(t, 3)
	w.mirror.areTilesBlocked = true
	w.changeMode(protocol.Synchronous)
	w.mirror.areTilesBlocked = false
	w.expect(w.runUntil(2*time.Second, func() bool { return w.findSequencer().getStatus().Mirror.IsComplete }), "a complete bucket")
	w.loseCluster(w.hosts...)
	w.expectRebuild(w.hosts[0])
}

func TestTakeoverIntoAFullRingLearnsOfTheTiles(t *testing.T) {
	t.Parallel()
	w := startWorldWithSmallRing(t)
	w.mirror.areTilesBlocked = true
	for range w.limits.Ring.SlotCount - 2 {
		w.runFor(time.Second)
		w.signOneEntry()
	}
	w.mirror.areTilesBlocked = false
	w.runFor(time.Second)
	w.findSequencer().startTakeover()
	w.expectRecovery()
}

func TestCorruptReadOfTheTailIsNoDivergence(t *testing.T) {
	t.Parallel()
	w, a, b, c, _ := restoreBucketAndDisk(t)
	isCorrupted := false
	w.network.intercept = func(m message) bool {
		if m.request.GetReadTail() == nil || isCorrupted {
			return false
		}
		respond := m.respond
		isCorrupted, m.respond = true, func(response *protocolpb.Response, err error) {
			block.Block(response.Chunk.Blocks).Assign(ct.LeafIndex(response.Chunk.Start), 1)
			respond(response, err)
		}
		w.sendMessage(m)
		return true
	}
	startHosts(a, b, c)
	w.checker.checkProgress()
	w.expect(isCorrupted, "a read of the tail")
}
