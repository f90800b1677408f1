package simulation

import (
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/format/ct"
)

// A claim is a read and a write, each of which takes almost the 2 s that a cold start allows for an answer.
func TestColdStartCompletesTwoSlowClaims(t *testing.T) {
	t.Parallel()
	w, _, _, _ := startSchedule(t, 3)
	w.mirror = &mirror{interceptClaim: func(func()) {}}
	w.restartAllHosts()
	w.expectNoSignature()
	w.mirror.interceptClaim = func(execute func()) { w.schedule(3600*time.Millisecond, execute) }
	w.expectReceipts(3)
}

func TestCurrentWitnessReplacesSilentOneBesideLaggingMirror(t *testing.T) {
	t.Parallel()
	w, _, _, _ := startSchedule(t, 3)
	w.evidence = w.checker.lastSigned
	w.runFor(12 * time.Second)
	w.expectReceipts(3)
	w.mirror, w.evidenceError = &mirror{sourceHeads: []ct.TreeHead{w.evidence}}, machine.ErrPartialEvidence
	w.restartAllHosts()
	w.expectNoSignature()
	w.mirror.sourceHeads = append(w.mirror.sourceHeads, ct.TreeHead{Size: w.evidence.Size})
	w.expectReceipts(3)
}
