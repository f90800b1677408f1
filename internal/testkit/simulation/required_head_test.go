package simulation

import (
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// An operator's checkpoint that halts a renewal must also bind the standbys.
func TestRenewalStoresCheckpointThatHaltsIt(t *testing.T) {
	t.Parallel()
	w, a, _, c := startSchedule(t, 3)
	required := w.checker.lastSigned
	required.Size, required.Timestamp = required.Size+1000, required.Timestamp+1
	w.expect(a.runRecover(testutil.Must(getSigner().SignCheckpoint(required)).Note) == nil, "no takeover from a working sequencer")
	c.restart()
	w.runFor(time.Second)
	w.expectNoSignature()
}
