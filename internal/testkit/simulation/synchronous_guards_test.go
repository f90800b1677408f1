package simulation

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
)

// startHaltedShard runs stale disks beside a ring that seems restored. latestDisk is that of the last host.
func startHaltedShard(t *testing.T) (w *world, latestDisk *vfs.MemFS) {
	w = startIdleSynchronousWorld(t)
	restoreStale := w.backUpCluster()
	w.signOneEntry()
	latestDisk = w.hosts[2].snapshotDisk()
	restoreStale(w.hosts...)
	w.uploadRingAgain()
	startHosts(w.hosts...)
	w.expectReason(verdict.ReasonRingAhead)
	w.runFor(2 * time.Minute)
	return w, latestDisk
}

func TestHaltedShardWritesNoMoreObjectsThanAnIdleOne(t *testing.T) {
	t.Parallel()
	countPuts := func(w *world) int {
		startCount := w.getRingBucket(shardName).PutCount
		w.runFor(3 * time.Minute)
		return w.getRingBucket(shardName).PutCount - startCount
	}
	halted, _ := startHaltedShard(t)
	require.LessOrEqual(t, countPuts(halted), countPuts(startIdleSynchronousWorld(t)))
}

// The standbys keep running, so only the members' return can end their delay.
func TestHaltedShardResumesAtOnceWithTheLatestDisk(t *testing.T) {
	t.Parallel()
	w, latestDisk := startHaltedShard(t)
	w.hosts[2].isLockBlocked = true
	w.hosts[2].rollBack(latestDisk)
	w.expect(w.obtainReceipts(1, 5*time.Second), "a receipt")
}

func TestCreatorWithAnAsynchronousFileIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 3, 3)
	closeAfterTest(t, w)
	w.configureSynchronousMirror()
	creator := w.hosts[0]
	creator.proposeAsynchronousMode()
	w.runFor(10 * time.Millisecond)
	err := w.runCommand(func(done func(error)) { creator.process.machine.Create(shardName, done) })
	require.Equal(t, verdict.ReasonModeDeviates, verdict.GetReason(err))
	require.Empty(t, w.lock.value)
	require.NoError(t, w.runCommand(func(done func(error)) { w.hosts[1].process.machine.Create(shardName, done) }))
	require.Equal(t, protocol.Synchronous, w.getLockRecord().Head.Mirror.Mode)
}

func TestStandbyWithAnAsynchronousFileCompletesNoCreation(t *testing.T) {
	t.Parallel()
	w, _, _ := startSlowCreation(t)
	a, b, c := w.hosts[0], w.hosts[1], w.hosts[2]
	a.isLockBlocked, c.isLockBlocked, w.network.intercept = true, true, nil
	a.restart()
	b.proposeAsynchronousMode()
	w.expectReason(verdict.ReasonModeDeviates)
	a.isLockBlocked, c.isLockBlocked = false, false
	require.True(t, w.runUntil(time.Minute, func() bool { return w.findSequencer() != nil }))
	require.Equal(t, protocol.Synchronous, w.getLockRecord().Head.Mirror.Mode)
}

func TestMajorityBesideAResumedCloneLearnsItsReceiptsAtTheNextPut(t *testing.T) {
	t.Parallel()
	w, b := resumeBesideARunningMajority(t)
	expectedSize := w.checker.lastSigned.Size
	w.runFor(protocol.Synchronous.GetIdleInterval() + 2*time.Second)
	require.True(t, w.obtainCheckpoint(b, 5*time.Second))
	require.Equal(t, expectedSize, b.process.lastRead.Verified.Size)
}

func (h *host) proposeAsynchronousMode() {
	settings := h.settings[shardName]
	settings.WaitsForMirror = false
	h.settings[shardName] = settings
	h.restart()
}
