package simulation

import (
	"errors"
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
)

// The sequencer nodes are A and B, of which only B remembers the commits that the disks and the lock have lost.
func TestRecoverRefusesATailBehindAnObservedCommit(t *testing.T) {
	t.Parallel()
	for index, name := range []string{"recover on another node", "recover on the observer"} {
		t.Run(name, func(t *testing.T) {
			w := startWorldWithRoles(t, 5, "AB", "CDE")
			absent, restored, lagging := w.hosts[2], w.hosts[3], w.hosts[4]
			lagging.crash()
			snapshot, record := restored.snapshotDisk(), w.lock.value
			w.expectReceipts(3)
			w.runFor(3 * time.Second)
			absent.crash()
			w.hosts[0].restart()
			restored.rollBack(snapshot)
			lagging.start()
			w.lock.value = record
			w.runFor(5 * time.Second)
			w.expect(errors.Is(w.hosts[index].runRecover(nil), machine.ErrHalted), "a refusal")
			w.expectNoSignature()
			absent.start()
			w.expectRecovery()
		})
	}
}

func TestColdStartRefusesATailBehindAnObservedCommit(t *testing.T) {
	t.Parallel()
	w := startWorldWithRoles(t, 5, "AB", "CDE")
	o := &operator{world: w}
	o.takeBackup()
	w.expectReceipts(3)
	w.runFor(3 * time.Second)
	w.hosts[0].restart()
	o.restoreLock(o.backups[0])
	for _, h := range w.hosts[2:] {
		h.rollBack(o.backups[0].disks[h])
	}
	w.expectNoSignature()
}

// The restored members are a majority of the standbys, and answer before D.
func TestColdStartWaitsForTheAnswerOfARunningStandby(t *testing.T) {
	t.Parallel()
	w := startWorldWithRoles(t, 4, "ABCD", "ABC")
	w.hosts[3].statusDelay = 100 * time.Millisecond
	o := &operator{world: w}
	o.takeBackup()
	w.expectReceipts(3)
	w.runFor(3 * time.Second)
	o.restoreLock(o.backups[0])
	for _, h := range w.hosts[:3] {
		h.rollBack(o.backups[0].disks[h])
	}
	w.expectNoSignature()
}

// D is drained, but still watches the shard.
func TestColdStartAsksADrainedStandby(t *testing.T) {
	t.Parallel()
	w := startWorldWithRoles(t, 4, "ABCD", "ABC")
	w.nodes[3].Draining = true
	w.runFor(3 * time.Second)
	o := &operator{world: w}
	o.takeBackup()
	w.expectReceipts(3)
	w.runFor(3 * time.Second)
	o.restoreLock(o.backups[0])
	for _, h := range w.hosts[:3] {
		h.rollBack(o.backups[0].disks[h])
	}
	w.expectNoSignature()
}
