package simulation

import (
	"strings"
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/format/ct"
)

func (p *process) FetchMirrorEvidence(shard ct.ShardName, timeout time.Duration, callback func(machine.MirrorEvidence, error)) {
	m, finish := p.world.mirror, withTimeout(p, timeout, callback)
	p.world.schedule(50*time.Millisecond, func() {
		if m.readCount++; shard == shardName && !m.isDown {
			finish(m.MirrorEvidence, nil)
		}
	})
}

// startMirroredSchedule returns an idle cluster whose mirror is current.
func startMirroredSchedule(t *testing.T) *world {
	w, _, _, _ := startSchedule(t, 3)
	w.mirror = &mirror{}
	w.restartAllHosts()
	w.expectReceipts(3)
	w.runFor(200 * time.Millisecond)
	w.mirror.Signed = w.checker.lastSigned
	return w
}

func (w *world) pauseAllHosts() {
	w.suspendHosts(time.Minute, w.hosts...)
}

// The mirror stands for the history that followed a snapshot of every host's memory.
func TestRestoreWithMemorySignsNothingIfAClockAdvances(t *testing.T) {
	t.Parallel()
	for name, restoreHosts := range map[string]func(*world){
		"both clocks": (*world).pauseAllHosts,
		"without the sequencer": func(w *world) {
			w.findSequencer().crash()
			w.pauseAllHosts()
		},
		"wall clock": func(w *world) {
			for _, h := range w.hosts {
				h.clockOffset = time.Minute
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := startMirroredSchedule(t)
			w.mirror.Signed.Size, w.mirror.Signed.Timestamp = w.mirror.Signed.Size+1, w.mirror.Signed.Timestamp+30_000
			restoreHosts(w)
			w.expectNoSignature()
			w.mirror.isDown = true
			w.expectNoSignature()
			for _, h := range w.hosts {
				w.expect(!h.isRunning() || strings.Contains(h.getStatus().Problem, "the log has forked"), "a permanent halt")
			}
		})
	}
}

func TestPausedClusterResumesWithCurrentMirror(t *testing.T) {
	t.Parallel()
	w := startMirroredSchedule(t)
	w.runFor(30 * time.Second)
	for range 2 {
		w.pauseAllHosts()
		w.expect(w.obtainReceipts(1, 4*time.Second), "a receipt after the pause")
	}
}

func TestPausedSequencerHaltsNothingBehindItsSuccessor(t *testing.T) {
	t.Parallel()
	w := startMirroredSchedule(t)
	readCount := w.mirror.readCount
	w.findSequencer().pausedUntil = w.elapsed + 8*time.Second
	w.expectReceipts(3)
	w.expect(w.mirror.readCount == readCount, "a failover without a read of the mirror")
	w.mirror.Signed = w.checker.lastSigned
	w.runFor(15 * time.Second)
	w.expectRecovery()
}

func TestGapDuringInterruptedClaimHaltsNothing(t *testing.T) {
	t.Parallel()
	w, _, _, _ := startSchedule(t, 3)
	claimCount := 0
	w.mirror = &mirror{interceptClaim: func(execute func()) {
		switch claimCount++; claimCount {
		case 1: // It is lost, so the next cold start claims two generations.
		case 2:
			owner := w.hosts[0].resolveName(w.getLockRecord().Epoch.Owner)
			owner.clockOffset += 5 * time.Second
			w.schedule(500*time.Millisecond, owner.submitNew)
			w.schedule(510*time.Millisecond, execute)
		default:
			w.schedule(0, execute)
		}
	}}
	w.restartAllHosts()
	w.expect(w.runUntil(time.Minute, func() bool { return claimCount == 3 }), "three claims")
	w.runFor(time.Second)
	w.expectReceipts(1)
}
