package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"navarretrust.example/tilelog/internal/commit/protocol"
)

// readCheckpointFrom starts a read on h that knows head and no checkpoint.
func (h *host) readCheckpointFrom(head protocol.Head) {
	if h.isRunning() {
		h.process.lastRead = protocol.CheckpointRead{Head: head}
		h.readCheckpoint()
	}
}

// The former members receive no publication after the first joint one, and B also no joint head.
func TestReaderOfFormerWriteSetCoversSuccessorReceipts(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSchedule(t, 6)
	d, e, reader := w.hosts[3], w.hosts[4], w.hosts[5]
	formerHead := a.getReplica().Head()
	w.holdMessages(func(m message) bool {
		if m.to == b && m.getAppend() != nil {
			return m.from.getStatus().Head.Membership.Next != nil || w.getLockRecord().Head.Membership.Next != nil || !slices.Contains(w.getLockRecord().Head.Membership.Current, "B")
		}
		return m.request.GetPublish() != nil && slices.Contains(w.hosts[:3], m.to) && !slices.Contains(w.getLockRecord().Head.Membership.Current, "A")
	})
	w.nodes[0].Draining, w.nodes[1].Draining, w.nodes[2].Draining = true, true, true
	w.expectWriteSet("D", "E", "F")
	w.expectReceipts(3)
	w.expect(b.getReplica().Head().Membership.Next == nil && slices.Contains(b.getReplica().Head().Membership.Current, "B"), "only the former write set on B")
	w.expect(c.getReplica().Checkpoint().Size < w.checker.visible.Size, "a checkpoint on C that lacks a receipt")
	w.setPartition(true, reader, a, d, e)
	reader.readCheckpointFrom(formerHead)
	readCount := reader.readCount
	w.runFor(200 * time.Millisecond)
	w.expect(reader.readCount == readCount, "no result without a majority of the successor")
	w.setPartition(false, reader, d)
	reader.readCheckpointFrom(formerHead)
	w.expect(w.runUntil(time.Second, func() bool { return reader.readCount > readCount }), "a result with a majority of the successor")
	w.expectRecovery()
}

// Each member's appends and publications are delayed independently, and every caller may complete a
// publication. Each receipt starts reads that know only the first write set, or only the latest one.
func TestReadsCoverReceiptsDuringWriteSetChange(t *testing.T) {
	t.Parallel()
	runSeeds(t, *operationSeedCount/5, func(seed uint64) *world {
		w := newWorld(seed, 6, 3)
		defer w.close()
		w.createShard()
		w.expectReceipts(2)
		formerHead := w.hosts[0].getReplica().Head()
		appendDelays, publicationDelays := map[*host]time.Duration{}, map[*host]time.Duration{}
		w.network.intercept = func(m message) bool {
			switch {
			case m.getAppend() != nil:
				w.schedule(appendDelays[m.to], m.deliver)
			case m.request.GetPublish() != nil:
				w.schedule(publicationDelays[m.to], m.deliver)
			default:
				return false
			}
			return true
		}
		drained := w.random.Perm(3)[:1+w.random.IntN(3)]
		for _, index := range drained {
			w.nodes[index].Draining = true
		}
		w.expect(w.runUntil(time.Minute, func() bool {
			return slices.ContainsFunc(w.hosts[3:], func(h *host) bool { return h.getReplica().Head().Exists() })
		}), "a head on a new member")
		for range 150 {
			h := drawElement(w, w.hosts)
			appendDelays[h], publicationDelays[h] = w.drawDuration(150*time.Millisecond), w.drawDuration(400*time.Millisecond)
			if sequencer := w.findSequencer(); sequencer != nil {
				w.checker.serialCount++
				sequencer.submitFrom(drawElement(w, w.hosts), w.checker.serialCount, 0)
			}
			receiptCount := w.checker.receiptCount
			if w.runUntil(5*time.Millisecond, func() bool { return w.checker.receiptCount > receiptCount }) {
				drawElement(w, w.hosts).readCheckpointFrom(formerHead)
				drawElement(w, w.hosts).readCheckpointFrom(w.getLockRecord().Head)
			}
		}
		w.expectRecovery()
		w.expect(w.repeatUntil(time.Minute, func() bool {
			return !slices.Contains(w.getLockRecord().Head.Membership.Members(), w.hosts[drained[0]].name)
		}, func() {}), "a write set without the drained node")
		return w
	})
}

// A restart discards a member's checkpoint, so each boot that the sequencer counted matters.
func TestDelegatedPublicationSurvivesRestartAtEachStep(t *testing.T) {
	t.Parallel()
	for name, restartedIndex := range map[string]int{"sequencer": 0, "caller": 1} {
		t.Run(name, func(t *testing.T) {
			for step, wasComplete := 0, false; !wasComplete && !t.Failed(); step++ {
				w, a, b, c := startSchedule(t, 3)
				w.runFor(50 * time.Millisecond)
				snapshot, receiptCount := w.hosts[restartedIndex].snapshotDisk(), w.checker.receiptCount
				w.holdMessages(func(m message) bool { return m.request.GetPublish() != nil && m.to != a })
				a.submitFrom(b, 1000, 0)
				w.runEvents(step)
				wasComplete = w.checker.receiptCount > receiptCount || w.violation != nil
				w.hosts[restartedIndex].rollBack(snapshot)
				w.setPartition(true, c, w.hosts[1-restartedIndex])
				w.repeatUntil(time.Second, func() bool { return false }, c.readCheckpoint)
				w.expectRecovery()
			}
		})
	}
}

// The import waits for every member and then for the mirror, whose claims may arrive after a power cut.
func TestImportWithDelayedClaimsSurvivesPowerCut(t *testing.T) {
	t.Parallel()
	runSeeds(t, *operationSeedCount/5, func(seed uint64) *world {
		s := startImport(seed)
		defer s.close()
		s.mirror = &mirror{}
		s.delayClaims(drawElement(s.world, []time.Duration{time.Millisecond, 4 * time.Second}))
		s.startCutover(s.hosts[0], func(error) {})
		s.expect(s.runUntil(time.Minute, func() bool { return s.mirror.readCount > 0 }), "a read of the mirror")
		record := s.lock.value
		s.runEvents(s.random.IntN(120))
		drawElement(s.world, s.hosts[:3]).restoreDisk(vfs.NewCrashableMem())
		s.lock.value = record
		s.restartAllHosts()
		for attempt := 0; attempt < 10 && !s.obtainCheckpoint(s.hosts[3], 3*time.Second); attempt++ {
			s.startCutover(s.hosts[0], func(error) {})
		}
		s.expectRecovery()
		return s.world
	})
}
