package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestFailingClaimStaysInTheStatusUntilACommit(t *testing.T) {
	t.Parallel()
	for name, isSilent := range map[string]bool{"refused": false, "unanswered": true} {
		t.Run(name, func(t *testing.T) {
			w, _, _, _ := startSchedule(t, 3)
			w.mirror = &mirror{}
			// The mirror answers reads, and no claim.
			w.mirror.interceptClaim = func(execute func()) {
				if !isSilent {
					w.mirror.isDown = true
					execute()
					w.mirror.isDown = false
				}
			}
			hasProblem := func(text string) bool {
				return slices.ContainsFunc(w.hosts, func(h *host) bool { return strings.Contains(h.getStatus().Problem, text) })
			}
			w.restartAllHosts()
			w.runFor(20 * time.Second)
			for range 200 {
				w.runFor(50 * time.Millisecond)
				w.expect(hasProblem("waiting for the mirror"), "the reason in the status")
			}
			w.mirror.interceptClaim = nil
			w.expectRecovery()
			w.runFor(2 * time.Second)
			w.expect(!hasProblem(" "), "no problem after a commit")
		})
	}
}
