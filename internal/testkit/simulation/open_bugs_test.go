package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// The tests in this file are expected to fail. See journal/bug-indistinguishable-histories.md.

// expectKnownFork is the expected failure of a shard that must sign nothing on its stale tail.
func (w *world) expectKnownFork(t *testing.T, startShard func()) {
	require.NoError(t, w.violation)
	startShard()
	w.obtainReceipts(1, 10*time.Second)
	violation := w.violation
	if w.violation = nil; violation != nil {
		require.ErrorContains(t, violation, "P2:")
	}
	testutil.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, violation) })
}

func TestRecoverWithAbsentAndRolledBackMembers(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSchedule(t, 3)
	c.crash()
	snapshot, record := b.snapshotDisk(), w.lock.value
	w.expectReceipts(3)
	a.crash()
	b.rollBack(snapshot)
	c.start()
	w.lock.value = record
	w.runFor(time.Second)
	w.expectKnownFork(t, func() { startRecovery(b, func(error) {}) })
}

// prepareUnrecordedRollback takes a backup unrecordedDuration after the mirror's last record, and obtains further receipts.
func prepareUnrecordedRollback(t *testing.T, unrecordedDuration time.Duration) (_ *world, restoreBackup func()) {
	o := &operator{world: startMirroredSchedule(t)}
	o.runFor(30 * time.Second)
	o.evidence, o.mirror.isRecordBlocked = o.mirror.Signed, true
	o.runFor(unrecordedDuration)
	o.takeBackup()
	o.expectReceipts(3)
	return o.world, func() {
		o.restoreLock(o.backups[0])
		for _, h := range o.hosts {
			h.rollBack(o.backups[0].disks[h])
		}
	}
}

func TestRollbackOfAllDisksIntoUnrecordedTime(t *testing.T) {
	t.Parallel()
	for name, unrecordedDuration := range map[string]time.Duration{"last second": 0, "start of a mirror outage": 8 * time.Second} {
		t.Run(name, func(t *testing.T) {
			w, restoreBackup := prepareUnrecordedRollback(t, unrecordedDuration)
			w.expectKnownFork(t, restoreBackup)
		})
	}
}

// startBlockLevelCopy cold starts a copy of every disk and of the lock, with the same outside evidence.
func (w *world) startBlockLevelCopy(t *testing.T) *world {
	copied := newWorld(2, len(w.hosts), w.writeSetSize)
	t.Cleanup(copied.close)
	copied.runFor(w.elapsed)
	copied.lock.value, copied.mirror, copied.evidence = w.lock.value, w.mirror, w.evidence
	copied.checker.serialCount = w.checker.serialCount + 1000
	for index, h := range copied.hosts {
		h.rollBack(w.hosts[index].snapshotDisk())
	}
	return copied
}

func TestCopyBesideOriginalThatUpdatesNoMirror(t *testing.T) {
	t.Parallel()
	for name, startOriginal := range map[string]func(*testing.T) *world{
		"start of a mirror outage": startScheduleWithoutRecords,
		"only witnesses":           func(t *testing.T) *world { return startWorld(t, 3, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			original := startOriginal(t)
			original.evidence = original.checker.lastSigned
			original.runFor(5 * time.Second)
			copied := original.startBlockLevelCopy(t)
			hasCopySigned := copied.obtainReceipts(1, 20*time.Second)
			require.NoError(t, copied.violation)
			hasOriginalSigned := original.obtainReceipts(1, 20*time.Second)
			testutil.ExpectFailure(t, func(t require.TestingT) { require.False(t, hasCopySigned && hasOriginalSigned) })
		})
	}
}

// No clock advances, so the restored processes equal the originals.
func TestUndetectedRestoreWithMemory(t *testing.T) {
	t.Parallel()
	w := startSequencerPair(t)
	w.mirror.Signed.Size, w.mirror.Signed.Timestamp = w.mirror.Signed.Size+1, w.mirror.Signed.Timestamp+30_000
	hasSigned := w.obtainReceipts(1, 20*time.Second)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.False(t, hasSigned) })
}

func TestWritesResumeWithoutUnverifiableParty(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*world){
		"absent member": func(w *world) {
			w.restartAllHosts()
			w.hosts[2].crash()
		},
		"silent mirror": func(w *world) {
			w.mirror = &mirror{isDown: true}
			w.restartAllHosts()
		},
		"lagging mirror": func(w *world) {
			w.mirror = &mirror{isRecordBlocked: true}
			w.restartAllHosts()
			w.runFor(time.Minute)
			w.restartAllHosts()
		},
		"silent mirror after a suspension": func(w *world) {
			w.mirror = &mirror{}
			w.restartAllHosts()
			w.runFor(2 * time.Second)
			w.mirror.isDown = true
			w.pauseAllHosts()
		},
		"witness with a false size": func(w *world) {
			w.evidence.Size = 1000
			w.restartAllHosts()
		},
		"member of a pair": func(w *world) {
			w.hosts[2].crash()
			w.expectWriteSet("A", "B")
			w.hosts[1].crash()
			w.hosts[2].start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := startWorld(t, 3, 3)
			w.runFor(200 * time.Millisecond)
			injectFault(w)
			hasResumed := w.obtainReceipts(1, 30*time.Second)
			testutil.ExpectFailure(t, func(t require.TestingT) { require.True(t, hasResumed) })
		})
	}
}

// See journal/bug-one-node-without-mirror-forks.md.
func TestOneOfTwoSequencerNodesColdStartsWithTheMirror(t *testing.T) {
	t.Parallel()
	w := startSequencerPair(t)
	w.restartAllHosts()
	w.hosts[1].crash()
	hasResumed := w.obtainReceipts(1, 5*time.Second)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.True(t, hasResumed) })
}

// D has seen the lost commits, but a cold start takes it for absent.
func TestColdStartWaitsForAStandbyThatAnswersAfterTheTimeout(t *testing.T) {
	t.Parallel()
	w := startWorldWithRoles(t, 4, "ABCD", "ABC")
	w.hosts[3].statusDelay = 3 * time.Second
	o := &operator{world: w}
	o.takeBackup()
	w.expectReceipts(3)
	w.runFor(3 * time.Second)
	w.expectKnownFork(t, func() {
		o.restoreLock(o.backups[0])
		for _, h := range w.hosts[:3] {
			h.rollBack(o.backups[0].disks[h])
		}
	})
}

// D has seen the lost commits, but joined after the backup, and registers again only after the cold start.
func TestColdStartAsksAStandbyThatTheRestoredTableLacks(t *testing.T) {
	t.Parallel()
	w := startWorldWithRoles(t, 4, "ABCD", "ABC")
	o := &operator{world: w}
	o.takeBackup()
	w.expectReceipts(3)
	w.runFor(3 * time.Second)
	w.expectKnownFork(t, func() {
		o.restoreLock(o.backups[0])
		w.nodes = w.nodes[:3]
		for _, h := range w.hosts[:3] {
			h.rollBack(o.backups[0].disks[h])
		}
	})
}
