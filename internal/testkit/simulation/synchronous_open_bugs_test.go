package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// The tests in this file are expected to fail. See "What remains unsafe" in journal/mirror-commits.md.

func TestBucketRestoredTogetherWithDisks(t *testing.T) {
	t.Parallel()
	t.Run("one disk, and an absent member", func(t *testing.T) {
		w, a, _, c, _ := restoreBucketAndDisk(t)
		w.expectKnownFork(t, func() { startHosts(a, c) })
	})
	t.Run("file copies of every disk", func(t *testing.T) {
		w := startIdleSynchronousWorld(t)
		restoreCluster, restoreBucket := w.backUpCluster(), w.backUpBucket()
		w.expectReceipts(3)
		restoreCluster(w.hosts...)
		restoreBucket()
		for _, h := range w.hosts {
			h.wasCopied = true
		}
		w.expectKnownFork(t, func() { startHosts(w.hosts...) })
	})
	t.Run("memory", func(t *testing.T) {
		w := restoreWithMemory(t, startIdleSynchronousWorld, func(original *world) {
			restoreBucket := original.backUpBucket()
			original.expectReceipts(3)
			restoreBucket()
		})
		w.expectKnownFork(t, w.pauseAllHosts)
	})
}

func TestRebuildFromARestoredBucket(t *testing.T) {
	t.Parallel()
	w := startIdleSynchronousWorld(t)
	restoreBucket := w.backUpBucket()
	w.expectReceipts(3)
	w.loseCluster(w.hosts...)
	restoreBucket()
	w.expectKnownFork(t, func() {
		startRebuild(w.hosts[0], func(error) {})
	})
}

func TestDetachmentOutsideItsFaultModel(t *testing.T) {
	t.Parallel()
	t.Run("every disk is stale", func(t *testing.T) {
		w := startIdleSynchronousWorld(t)
		restoreCluster := w.backUpCluster()
		w.expectReceipts(3)
		restoreCluster(w.hosts...)
		w.mirror.isDown = true
		startHosts(w.hosts...)
		w.runFor(time.Second)
		w.expectKnownFork(t, w.hosts[0].startDetachment)
	})
	t.Run("earlier disks reach the abandoned bucket", func(t *testing.T) {
		w := startIdleSynchronousWorld(t)
		restoreCluster := w.backUpCluster()
		w.mirror.isDown = true
		w.hosts[0].expectDetachment()
		w.expectReceipts(3)
		restoreCluster(w.hosts...)
		w.mirror.isDown = false
		w.expectKnownFork(t, func() { startHosts(w.hosts...) })
	})
}

func TestUndetectedRestoreWithMemoryFromBeforeTheMode(t *testing.T) {
	t.Parallel()
	w := restoreWithMemory(t, func(t *testing.T) *world { return startShardBeforeEntry(t, 3) }, func(original *world) { original.changeMode(protocol.Synchronous) })
	w.expectKnownFork(t, func() {})
}

// resumeBesideARunningMajority lets C and a clone of A, which counts as one stale disk, resume from the ring and issue
// a receipt. A and B are still a running majority.
func resumeBesideARunningMajority(t *testing.T) (w *world, b *host) {
	w, a, b, c := startSynchronousSchedule(t)
	clone := w.addClone(a)
	c.usesClones = true
	w.setPartition(true, c, a, b)
	w.setPartition(true, clone, a, b)
	w.checker.allowsStaleReads = true
	w.expect(w.runUntil(10*time.Second, func() bool { return c.getStatus().IsServing || clone.getStatus().IsServing }), "a second sequencer")
	w.signOneEntry()
	return w, b
}

// No rule can fix it. See journal/mirror-commits-second-review.md.
func TestMajorityBesideAResumedCloneServesNoStaleCheckpoint(t *testing.T) {
	t.Parallel()
	w, b := resumeBesideARunningMajority(t)
	isStale := w.obtainCheckpoint(b, time.Second) && b.process.lastRead.Verified.Size < w.checker.lastSigned.Size
	require.NoError(t, w.violation)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.False(t, isStale) })
}

func TestDisksRestoredDuringThePutOfALeavingHead(t *testing.T) {
	t.Parallel()
	w := startIdleSynchronousWorld(t)
	restoreCluster := w.backUpCluster()
	w.proposeMirrorMode(false)
	release := w.holdPutsFromMode(protocol.Leaving)
	restoreCluster(w.hosts...)
	release()
	startHosts(w.hosts...)
	hasResumed := w.obtainReceipts(1, 30*time.Second) || w.hosts[0].recoverFromMirror(machine.MirrorRecovery{}) == nil
	require.NoError(t, w.violation)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.True(t, hasResumed) })
}
