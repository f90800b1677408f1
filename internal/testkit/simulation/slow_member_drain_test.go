package simulation

import (
	"slices"
	"testing"
	"time"
)

func TestDrainEndsBesideASlowMemberThatStays(t *testing.T) {
	t.Parallel()
	w := startWorld(t, 4, 3)
	slow, drained := w.hosts[2], w.hosts[1]
	w.network.intercept = func(m message) bool {
		isDelayed := m.to == slow && m.getAppend() != nil
		if isDelayed {
			w.schedule(400*time.Millisecond, m.deliver)
		}
		return isDelayed
	}
	w.expectReceipts(20)
	w.nodes[1].Draining = true
	hasLeft := func() bool { return !slices.Contains(w.getLockRecord().Head.Membership.Members(), drained.name) }
	w.expect(w.repeatUntil(30*time.Second, hasLeft, func() { w.findSequencer().submitNew() }), "the drained member to leave under load")
	w.expectWriteSet("A", "C", "D")
	w.expectReceipts(2)
}
