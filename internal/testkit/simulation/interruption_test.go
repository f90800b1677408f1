package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

func (w *world) runEvents(count int) {
	w.runUntil(time.Minute, func() bool {
		count--
		return count < 0
	})
}

func (w *world) expectReady(h *host) {
	w.expect(w.runUntil(30*time.Second, func() bool { return h.process.isReady }), fmt.Sprintf("%s to become ready", h.name))
}

func TestGenerationOnOneDiskIsNotClaimed(t *testing.T) {
	t.Parallel()
	w, a, _, _ := startSchedule(t, 3)
	w.mirror = &mirror{}
	w.holdMessages(func(m message) bool { return m.to != a && m.getAppend() != nil })
	for range 2 {
		w.restartAllHosts()
		previous := a.getReplica().Head()
		w.expect(w.runUntil(time.Minute, func() bool { return a.getReplica().Head().IsAfter(previous) }), "the first head of a cold start on A")
	}
	a.restoreDisk(vfs.NewCrashableMem())
	w.restartAllHosts()
	w.expectRecovery()
}

// The mirror executes a claim from before a power cut only after the next cold start has read its record.
func TestDelayedClaimOfGenerationOnOneDiskHaltsNothing(t *testing.T) {
	t.Parallel()
	w, a, _, c := startSchedule(t, 3)
	var executeDelayedClaim func()
	w.mirror = &mirror{interceptClaim: func(execute func()) { executeDelayedClaim = execute }}
	w.holdMessages(func(m message) bool { return m.to == c && m.getAppend() != nil })
	w.restartAllHosts()
	w.expect(w.runUntil(time.Minute, func() bool { return executeDelayedClaim != nil }), "a claim")
	a.restoreDisk(vfs.NewCrashableMem())
	w.restartAllHosts()
	w.network.intercept = nil
	w.mirror.interceptClaim = func(execute func()) {
		executeDelayedClaim()
		execute()
	}
	w.expectRecovery()
}

// A copy of the disks may hold the interrupted generation too, so no other node may sign with it.
func TestTakeoverOfInterruptedColdStartSignsWithNewGeneration(t *testing.T) {
	t.Parallel()
	w, _, _, _ := startSchedule(t, 3)
	w.mirror = &mirror{}
	w.restartAllHosts()
	w.expect(w.runUntil(time.Minute, func() bool { return w.mirror.Generation.Number == 1 }), "a claim")
	w.hosts[0].resolveName(w.getLockRecord().Epoch.Owner).crash()
	w.expectReceipts(1)
	w.expect(w.getLockRecord().Head.Generation.Number == 2, "generation 2 in the lock")
}

func TestRepeatedlyInterruptedColdStarts(t *testing.T) {
	t.Parallel()
	runSeeds(t, *operationSeedCount/2, func(seed uint64) *world {
		size := 3 + 2*int(seed%2)
		w := newWorld(seed, size, size)
		defer w.close()
		w.mirror = &mirror{}
		w.createShard()
		w.expectReceipts(2)
		w.delayClaims(drawElement(w, []time.Duration{time.Millisecond, 4 * time.Second}))
		o := &operator{world: w}
		for range 2 + w.random.IntN(3) {
			o.takeBackup()
			o.cutAllPower()
			w.restartAllHosts()
			readCount := w.mirror.readCount
			w.runUntil(time.Minute, func() bool { return w.mirror.readCount > readCount })
			w.runEvents(w.random.IntN(20 * size))
		}
		restored := drawElement(w, o.backups)
		for _, index := range w.random.Perm(size)[:size/2] {
			w.hosts[index].restoreDisk(restored.disks[w.hosts[index]])
		}
		w.lock.value = restored.record
		w.restartAllHosts()
		w.expectRecovery()
		return w
	})
}

// Each former member is restored at a random step of the change, not after it.
func TestRollingRestoreDuringWriteSetChange(t *testing.T) {
	t.Parallel()
	runSeeds(t, *operationSeedCount/5, func(seed uint64) *world {
		w := newWorld(seed, 6, 3)
		defer w.close()
		w.watchesReadiness = true
		w.createShard()
		w.expectReceipts(2)
		o := &operator{world: w}
		o.takeBackup()
		restored, order := o.backups[0], w.random.Perm(3)
		for _, index := range order {
			w.nodes[index].Draining = true
		}
		w.expect(w.runUntil(time.Minute, func() bool { return w.hosts[3].getReplica().Head().Exists() }), "a head on a new member")
		w.runEvents(w.random.IntN(200))
		for _, index := range order[:2] {
			h := w.hosts[index]
			if h.rollBack(restored.disks[h]); w.drawChance(0.5) {
				w.lock.value = restored.record
			}
			w.expectReady(h)
		}
		w.expectReceipts(2)
		o.cutAllPower()
		o.restoreLock(restored)
		w.hosts[order[2]].restoreDisk(restored.disks[w.hosts[order[2]]])
		for _, index := range order {
			w.hosts[index].start()
		}
		w.obtainReceipts(2, 3*time.Second) // This succeeds only if the change has not begun.
		w.restartAllHosts()
		w.expectRecovery()
		return w
	})
}

// C keeps running with the first write set's head, and so stays trusted.
func TestIsolatedFormerMemberFormsNoQuorumWithRestoredOnes(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSchedule(t, 6)
	w.watchesReadiness = true
	o := &operator{world: w}
	o.takeBackup()
	restored := o.backups[0]
	w.setPartition(true, c, w.hosts...)
	c.staleLock = &lock{value: restored.record}
	w.nodes[0].Draining, w.nodes[1].Draining, w.nodes[2].Draining = true, true, true
	w.expectWriteSet("D", "E", "F")
	a.rollBack(vfs.NewCrashableMem())
	w.expectReady(a)
	w.expectReceipts(3)
	for _, h := range w.hosts[3:] {
		h.crash()
	}
	o.restoreLock(restored)
	c.staleLock = nil
	a.rollBack(a.disk)
	b.rollBack(restored.disks[b])
	w.setPartition(false, c, w.hosts...)
	w.expectNoSignature()
	w.expect(c.runRecover(nil) != nil, "recover to refuse")
	w.expectNoSignature()
	w.restartAllHosts()
	w.expectRecovery()
}

// A change of the roots raises the revision without a restart, so running nodes differ in it.
func TestEqualSettingsOfDifferentRevisionsFormMajority(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSchedule(t, 3)
	c.crash()
	freezeTime := ct.NewTimestamp(w.now().Add(3 * time.Second))
	configureHosts(protocol.Settings{Revision: 2, WriteSetSize: 3, FreezeTime: freezeTime}, a)
	configureHosts(protocol.Settings{Revision: 9, WriteSetSize: 3, FreezeTime: freezeTime}, b)
	w.runFor(4 * time.Second)
	w.expect(!w.obtainReceipts(1, 2*time.Second), "no receipt after the freeze time")
	w.expect(w.getLockRecord().Head.Settings.Revision == 2, "the highest revision that a majority has reached")
}

func TestTwoEquallyWrongClocksOfFiveNeverFreezeTheShard(t *testing.T) {
	t.Parallel()
	w := startWorld(t, 5, 5)
	configureHosts(protocol.Settings{WriteSetSize: 5, FreezeTime: ct.NewTimestamp(w.now().Add(time.Hour))}, w.hosts...)
	w.runFor(2 * time.Second)
	for _, h := range w.hosts[:2] {
		h.clockOffset = year
		configureHosts(protocol.Settings{Revision: 9, WriteSetSize: 3, FreezeTime: 1}, h)
	}
	w.restartAllHosts()
	w.hosts[3].crash()
	w.hosts[4].crash()
	w.runFor(2 * time.Second)
	w.expect(w.hosts[0].runRecover(nil) == nil, "recover to succeed")
	w.runFor(30 * time.Second)
	w.expectReceipts(3)
	w.restartAllHosts()
	w.expectRecovery()
}

func TestPinnedShardSignsNothingUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, *operationSeedCount/5, func(seed uint64) *world {
		s := startImport(seed)
		defer s.close()
		s.imported.IsPinned, s.imported.Head, s.chunks = true, s.checker.lastSigned, s.chunks[:3]
		s.network.intercept = func(m message) bool {
			s.expect(len(m.request.GetPublish().GetNote()) == 0, "no signed checkpoint")
			return false
		}
		s.expect(s.runCutover(s.hosts[0]) == nil, "the cutover to succeed")
		i := newInjector(s.world)
		i.isPastF = false
		s.repeatRandomly(2*time.Second, s.elapsed+5*time.Second, i.injectFault)
		s.expect(!s.obtainReceipts(1, 5*time.Second), "no receipt")
		i.heal()
		s.runFor(7 * time.Second)
		s.expect(s.runUntil(time.Minute, func() bool { return s.findSequencer() != nil }), "a sequencer")
		for _, h := range s.hosts {
			if h.isRunning() {
				served := h.getReplica().Checkpoint()
				s.expect(served.Note == nil || served.TreeHead == s.imported.Head, "only the pinned checkpoint")
			}
		}
		return s.world
	})
}

func TestCreatorsOwnFileCannotShrinkTheFirstWriteSet(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 3, 3)
	defer w.close()
	configureHosts(protocol.Settings{WriteSetSize: 1}, w.hosts[0])
	w.runFor(10 * time.Millisecond)
	for _, h := range w.hosts[:2] {
		err := w.runCommand(func(done func(error)) { h.process.machine.Create(shardName, done) })
		w.expect((err == nil) == (h != w.hosts[0]), "a refusal on A only")
	}
	if w.expectWriteSet("A", "B", "C"); w.violation != nil {
		t.Error(w.violation)
	}
}

// The sequencer changes the record more often than a distant standby can read and swap it.
func TestBusySequencerDoesNotStarveDistantClaim(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSchedule(t, 3)
	b.responseDelay, c.responseDelay = 70*time.Millisecond, 70*time.Millisecond
	for step := range 500 {
		w.schedule(time.Duration(step)*10*time.Millisecond, a.submitNew)
	}
	w.holdMessages(func(m message) bool { return m.to == a && m.from != a })
	w.expect(w.runUntil(4*time.Second, func() bool { return b.getStatus().IsServing || c.getStatus().IsServing }), "another sequencer")
	w.expectRecovery()
}
