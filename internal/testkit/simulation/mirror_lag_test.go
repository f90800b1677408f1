package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
)

const unverifiedHistoryText = "cannot rule out a restore or a copy"

// recordCheckpoints imitates the sequencer's publisher of the generation record.
func (w *world) recordCheckpoints() {
	w.schedule(time.Second, w.recordCheckpoints)
	m, signed := w.mirror, w.checker.lastSigned
	if m == nil || m.isDown || m.isRecordBlocked || signed.Timestamp <= m.Signed.Timestamp || signed.Size < m.Signed.Size {
		return
	}
	h := w.findSequencer()
	if h == nil || h.lacksMirror {
		return
	}
	head := h.getStatus().SignedHead
	if head.Mirror.Mode.NeedsPut() && !m.areTilesBlocked && head.Timestamp > m.Complete.Timestamp {
		m.Complete = head.TreeHead
	}
	// In synchronous mode, the record is written only if it lacks the generation.
	if head.Generation.CheckSucceeds(m.Generation, m.Signed.Timestamp) == nil && (!head.Mirror.Mode.NeedsPut() || head.Generation != m.Generation) {
		m.Generation, m.Signed = head.Generation, signed
	}
}

func (w *world) isHistoryUnverified() bool {
	return slices.ContainsFunc(w.hosts, func(h *host) bool {
		return h.isRunning() && strings.Contains(h.getStatus().Problem, unverifiedHistoryText)
	})
}

func (w *world) expectWaitForRecover() {
	w.expect(!w.obtainReceipts(1, 20*time.Second), "no receipt")
	w.expect(w.isHistoryUnverified(), "the reason in the status")
}

// runRecoverWithRetries repeats the command as the operator's client does.
func (w *world) runRecoverWithRetries() {
	for attempt := 0; attempt < 5 && w.hosts[0].runRecover(nil) != nil; attempt++ {
		w.runFor(200 * time.Millisecond)
	}
}

func (w *world) cutPowerFor(duration time.Duration) {
	for _, h := range w.hosts {
		h.crash()
	}
	w.runFor(duration)
	w.restartAllHosts()
}

func TestColdStartAheadOfTheMirrorWaitsForRecover(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*world){
		"outage of the mirror": func(w *world) {
			w.mirror.isDown = true
			w.runFor(20 * time.Second)
		},
		"outage beside a current witness": func(w *world) {
			w.mirror.isDown = true
			w.runFor(20 * time.Second)
			w.evidence = w.checker.lastSigned
		},
		"sequencer without the mirror": func(w *world) {
			deviating := w.hosts[2]
			deviating.removeMirror(0)
			deviating.restart()
			w.runFor(2 * time.Second)
			w.findSequencer().process.machine.Move(shardName, deviating.name, func(error) {})
			w.runFor(20 * time.Second)
			w.expect(w.findSequencer() == deviating, "a sequencer without the mirror")
			deviating.lacksMirror = false
		},
		"outage with failovers": func(w *world) {
			w.mirror.isDown = true
			for range 8 {
				w.findSequencer().restart()
				w.expectReceipts(1)
				w.runFor(3 * time.Second)
			}
		},
		"outage, and then a stall of the lock": func(w *world) {
			w.mirror.isDown = true
			w.runFor(20 * time.Second)
			w.blockLockFor(10 * time.Second)
			w.expectReceipts(1)
		},
		"emptied mirror": func(w *world) {
			w.runFor(20 * time.Second)
			w.mirror = &mirror{}
		},
		"restored mirror": func(w *world) {
			backup := *w.mirror
			w.runFor(20 * time.Second)
			w.mirror = &backup
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := startMirroredSchedule(t)
			injectFault(w)
			w.mirror.isDown = false
			w.restartAllHosts()
			generation := w.mirror.Generation
			w.expectWaitForRecover()
			w.restartAllHosts()
			w.expectWaitForRecover()
			w.expect(w.mirror.Generation == generation, "no claim, which would halt a running original")
			w.runRecoverWithRetries()
			w.expectReceipts(3)
			w.runFor(2 * time.Second)
			w.restartAllHosts()
			w.expectReceipts(3)
		})
	}
}

// blockLockFor keeps submitting, so that the members store heads that are not committed.
func (w *world) blockLockFor(duration time.Duration) {
	for _, h := range w.hosts {
		h.isLockBlocked = true
	}
	for end := w.elapsed + duration; w.elapsed < end && w.violation == nil; w.runFor(time.Second) {
		for _, h := range w.hosts {
			if h.isRunning() {
				h.submitNew()
			}
		}
	}
	for _, h := range w.hosts {
		h.isLockBlocked = false
	}
}

func TestColdStartWithHealthyMirrorNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*world){
		"power cut": func(*world) {},
		"second power cut before the first record": func(w *world) {
			w.mirror.isRecordBlocked = true
			w.cutPowerFor(time.Hour)
			w.expectReceipts(1)
		},
		"failed claims": func(w *world) {
			w.mirror.interceptClaim = func(func()) {}
			w.cutPowerFor(time.Hour)
			w.runFor(time.Minute)
			w.mirror.interceptClaim = nil
		},
		"outage of the lock": func(w *world) { w.blockLockFor(time.Minute) },
		"end of an outage of the lock": func(w *world) {
			w.mirror.isRecordBlocked = true
			w.blockLockFor(time.Minute)
			w.expectReceipts(1)
		},
		"mirror that has caught up": func(w *world) {
			w.mirror.isDown = true
			w.runFor(time.Minute)
			w.mirror.isDown = false
			w.runFor(2 * time.Second)
		},
		"deleted generation record": func(w *world) { w.mirror.MirrorEvidence = machine.MirrorEvidence{Complete: w.mirror.Signed} },
	} {
		t.Run(name, func(t *testing.T) {
			w := startMirroredSchedule(t)
			w.runFor(30 * time.Second)
			injectFault(w)
			w.cutPowerFor(time.Minute)
			w.expect(w.obtainReceipts(1, 10*time.Second), "a receipt")
		})
	}
}

func TestColdStartWithFirstMirrorNeedsNoOperator(t *testing.T) {
	t.Parallel()
	w, _, _, _ := startSchedule(t, 3)
	w.runFor(30 * time.Second)
	w.mirror = &mirror{}
	w.restartAllHosts()
	w.expectReceipts(3)
}

func TestRunningMembersNeedNoCurrentMirror(t *testing.T) {
	t.Parallel()
	w := startMirroredSchedule(t)
	w.mirror.isRecordBlocked = true
	oldRecord := w.lock.value
	w.runFor(30 * time.Second)
	w.findSequencer().restart()
	w.expectReceipts(3)
	w.lock.value = oldRecord
	w.expectReceipts(3)
	w.hosts[2].crash()
	w.expectWriteSet("A", "B")
	w.hosts[1].restart()
	w.expect(w.obtainReceipts(1, 10*time.Second), "a receipt after one member of a pair has restarted")
}

func TestSuspendedClusterWaitsForMirrorOrRecover(t *testing.T) {
	t.Parallel()
	for name, endWait := range map[string]func(*world){
		"mirror":  func(w *world) { w.mirror.isDown = false },
		"recover": (*world).runRecoverWithRetries,
	} {
		t.Run(name, func(t *testing.T) {
			w := startMirroredSchedule(t)
			w.runFor(30 * time.Second)
			for range 2 {
				w.mirror.isDown = true
				w.pauseAllHosts()
				w.expectWaitForRecover()
				endWait(w)
				w.expect(w.obtainReceipts(1, 5*time.Second), "a receipt")
				w.runFor(2 * time.Second)
			}
		})
	}
}

func TestSuspendedClusterAheadOfTheMirrorWaitsForRecover(t *testing.T) {
	t.Parallel()
	w := startMirroredSchedule(t)
	w.mirror.isRecordBlocked = true
	w.runFor(30 * time.Second)
	w.pauseAllHosts()
	w.expectWaitForRecover()
	w.runRecoverWithRetries()
	w.expectReceipts(3)
}

func TestSilentMirrorStopsNoNodeThatKeptRunning(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*world){
		"outage of the lock":  func(w *world) { w.blockLockFor(time.Minute) },
		"suspended sequencer": func(w *world) { w.suspendHosts(time.Minute, w.findSequencer()) },
		"step of one clock":   func(w *world) { w.findSequencer().clockOffset = 6 * time.Second },
		"suspended sequencer during an outage of the lock": func(w *world) {
			sequencer := w.findSequencer()
			w.schedule(time.Second, func() { sequencer.pausedUntil = w.elapsed + 6*time.Second })
			w.blockLockFor(10 * time.Second)
		},
		"partition after corrected clocks": func(w *world) {
			for _, h := range w.hosts {
				h.clockOffset = 24 * time.Hour
				w.runFor(2 * time.Second)
				h.clockOffset = 0
				w.runFor(10 * time.Second)
			}
			for _, isBlocked := range []bool{true, false} {
				w.setPartition(isBlocked, w.hosts[0], w.hosts[1:]...)
				w.setPartition(isBlocked, w.hosts[1], w.hosts[2])
				w.runFor(7 * time.Second)
			}
		},
		"outage of the lock after separate suspensions": func(w *world) {
			for _, h := range w.hosts {
				w.suspendHosts(6*time.Second, h)
				w.runFor(6 * time.Second)
			}
			w.blockLockFor(time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := startMirroredSchedule(t)
			w.mirror.isDown = true
			w.runFor(30 * time.Second)
			injectFault(w)
			w.expect(w.obtainReceipts(1, 10*time.Second), "a receipt")
		})
	}
}

func TestSuspendedNodesLeaveTheTakeoverToOneThatKeptRunning(t *testing.T) {
	t.Parallel()
	for runningIndex := range 3 {
		for _, isDown := range []bool{false, true} {
			w := startScheduleWithoutRecords(t)
			w.findSequencer().process.machine.Move(shardName, w.hosts[(runningIndex+1)%3].name, func(error) {})
			w.runFor(30 * time.Second)
			w.mirror.isDown = isDown
			w.suspendHosts(6*time.Second, slices.Delete(slices.Clone(w.hosts), runningIndex, runningIndex+1)...)
			w.expect(w.obtainReceipts(1, 10*time.Second), "a receipt")
		}
	}
}

func TestNodeThatWasSuspendedFirstWaitsForTheMirrorToo(t *testing.T) {
	t.Parallel()
	for index := range 3 {
		w := startMirroredSchedule(t)
		w.hosts[index].pausedUntil = w.elapsed + 6*time.Second + time.Minute
		w.runFor(6 * time.Second)
		w.mirror.isDown = true
		w.pauseAllHosts()
		w.expectWaitForRecover()
	}
}

// No disk has the batch at the suspension, so a copy of the disks continues without it.
func TestBatchInMemoryAtASuspensionWaitsForTheMirror(t *testing.T) {
	t.Parallel()
	for _, isDown := range []bool{false, true} {
		w := startMirroredSchedule(t)
		sequencer := w.findSequencer()
		held := w.holdMessages(func(m message) bool { return m.getAppend() != nil })
		sequencer.submitNew()
		w.expect(w.runUntil(time.Minute, func() bool { return len(*held) > 0 }), "an append")
		w.mirror.isDown = isDown
		w.mirror.Generation.Number++
		signed := w.checker.lastSigned
		for _, h := range w.hosts {
			h.clockOffset = time.Minute // A restore that advances no monotonic clock ends no request.
		}
		w.releaseMessages(held)
		w.runFor(10 * time.Second)
		w.expect(w.checker.lastSigned == signed, "no signature")
	}
}

func TestRestartedSequencerNodeNeedsNoMirror(t *testing.T) {
	t.Parallel()
	w := startSequencerPair(t)
	w.mirror.isDown = true
	w.hosts[0].crash()
	w.hosts[1].crash()
	w.runFor(time.Minute)
	w.hosts[0].start()
	w.expect(w.obtainReceipts(1, 5*time.Second), "a receipt")
}

func (w *world) suspendHosts(duration time.Duration, hosts ...*host) {
	for _, h := range hosts {
		h.pausedUntil = w.elapsed + duration
	}
	w.runFor(duration - time.Millisecond)
}

// startSequencerPair returns a cluster whose only sequencer nodes, A and B, have had a mirror for 30 s.
func startSequencerPair(t *testing.T) *world {
	w := startWorldWithRoles(t, 5, "AB", "CDE")
	w.mirror = &mirror{}
	for _, h := range w.hosts {
		h.evidenceSources = machine.EvidenceSources{Revision: 2, Names: []string{"mirror"}}
	}
	w.restartAllHosts()
	w.expectReceipts(3)
	w.runFor(30 * time.Second)
	return w
}

func TestOneOfTwoFilesDoesNotDeclineTheMirror(t *testing.T) {
	t.Parallel()
	w := startSequencerPair(t)
	w.hosts[0].removeMirror(3)
	w.restartAllHosts()
	w.hosts[1].crash()
	w.expectNoSignature()
	w.expect(strings.Contains(w.hosts[0].getStatus().Problem, "confirm the outside_evidence"), "the reason in the status")
	w.hosts[1].start()
	w.expectReceipts(3)
}

func TestOneOfTwoSequencerNodesColdStartsAfterRecover(t *testing.T) {
	t.Parallel()
	w := startSequencerPair(t)
	w.restartAllHosts()
	w.hosts[1].crash()
	w.expectNoSignature()
	w.runRecoverWithRetries()
	w.expect(w.obtainReceipts(1, 5*time.Second), "a receipt")
}

// A's mirror is current for these disks, but so is an abandoned one for disks that were rolled back.
func TestOneFileWithAFormerEndpointStartsNoShard(t *testing.T) {
	t.Parallel()
	w := startSequencerPair(t)
	w.hosts[0].evidenceSources = machine.EvidenceSources{Revision: 1, Names: []string{"mirror", "mirror endpoint former"}}
	w.hosts[1].evidenceSources = machine.EvidenceSources{Revision: 2, Names: []string{"mirror", "mirror endpoint current"}}
	w.restartAllHosts()
	w.runFor(100 * time.Millisecond)
	w.expect(strings.Contains(fmt.Sprint(w.hosts[0].runRecover(nil)), "lacks the mirror endpoint current"), "a refusal")
	w.restartAllHosts()
	w.hosts[1].crash()
	w.expectNoSignature()
}

func TestRollbackOfAllDisksIntoMirrorOutageSignsNothing(t *testing.T) {
	t.Parallel()
	for _, unrecordedDuration := range []time.Duration{12 * time.Second, time.Minute} {
		w, restoreBackup := prepareUnrecordedRollback(t, unrecordedDuration)
		restoreBackup()
		w.expectWaitForRecover()
	}
}

func startScheduleWithoutRecords(t *testing.T) *world {
	w := startMirroredSchedule(t)
	w.mirror.isRecordBlocked = true
	return w
}

func TestCopyFromMirrorOutageSignsNothingBesideItsOriginal(t *testing.T) {
	t.Parallel()
	original := startScheduleWithoutRecords(t)
	original.runFor(time.Minute)
	copied := original.startBlockLevelCopy(t)
	copied.expectWaitForRecover()
	require.NoError(t, copied.violation)
	original.expectReceipts(3)
}
