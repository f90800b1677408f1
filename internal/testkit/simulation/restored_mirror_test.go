package simulation

import (
	"fmt"
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
)

// The members count as recovered once they have stored a cold start's first head, whatever becomes of its claim.
func TestFailedClaimFromRestoredMirrorSignsNothing(t *testing.T) {
	t.Parallel()
	for name, failClaim := range map[string]func(*mirror){
		"refused":      func(m *mirror) { m.Generation = protocol.Generation{Number: 2} },
		"write outage": func(m *mirror) { m.interceptClaim = func(func()) {} },
	} {
		for _, isLockStale := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, stale lock %v", name, isLockStale), func(t *testing.T) {
				w, a, _, _ := startSchedule(t, 3)
				staleRecord := w.lock.value
				w.mirror = &mirror{}
				w.restartAllHosts()
				w.expectReceipts(3)
				w.restartAllHosts()
				w.mirror = &mirror{}
				currentRecord, previousHead := w.lock.value, a.getReplica().Head()
				if isLockStale {
					w.lock.value = staleRecord
				}
				w.expect(w.runUntil(time.Minute, func() bool { return w.mirror.readCount > 0 }), "a read of the mirror")
				failClaim(w.mirror)
				w.expect(w.runUntil(time.Minute, func() bool { return a.getReplica().Head().IsAfter(previousHead) }), "the first head of the cold start")
				if isLockStale {
					w.lock.value = currentRecord
				}
				w.expectNoSignature()
				w.expectNoSignature()
			})
		}
	}
}
