package simulation

import (
	"fmt"
	"testing"
	"time"
)

func (h *host) expectNoProblem() {
	problem := h.getStatus().Problem
	h.world.expect(problem == "", fmt.Sprintf("no problem on %s, but it reports %q", h.name, problem))
}

func TestProblemOfSequencerEndsWithoutRenewal(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSchedule(t, 3)
	w.pause(5*time.Second, b)
	w.runFor(2 * time.Second)
	c.restart()
	w.expect(w.runUntil(time.Second, func() bool { return a.getStatus().Problem != "" }), "a problem while B is paused")
	c.crash()
	w.runFor(5 * time.Second)
	w.expectReceipts(1)
	a.expectNoProblem()
}

func TestProblemEndsWhenNodeIsNoStandby(t *testing.T) {
	t.Parallel()
	w, a, _, _ := startSchedule(t, 6)
	last := w.hosts[5]
	a.crash()
	for _, h := range w.hosts[1:] {
		h.restart()
	}
	w.runFor(15 * time.Second)
	w.expect(last.getStatus().Problem != "", "a problem on the standby that replaces A")
	a.start()
	w.expectReceipts(1)
	w.runFor(time.Second)
	last.expectNoProblem()
}

func TestRecoverOfUncreatedShardLeavesNoProblem(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 3, 3)
	closeAfterTest(t, w)
	w.runFor(time.Second)
	w.expect(w.hosts[0].runRecover(nil) != nil, "a refusal")
	w.runFor(time.Second)
	w.hosts[0].expectNoProblem()
}
