package simulation

import (
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
)

// B adopts an uncommitted entry, and C's epoch replaces that entry on B's member before the member
// answers the prefetch. B's takeover then restarts on a rolled-back lock, and adopts the entry again.
func TestRestartedTakeoverDiscardsKeysOfReplacedTail(t *testing.T) {
	t.Parallel()
	const serial = 1000
	w := startWorld(t, 5, 5)
	a, b, c, d, e := w.hosts[0], w.hosts[1], w.hosts[2], w.hosts[3], w.hosts[4]
	dropMessages := func(matches func(message) bool) {
		w.holdMessages(func(m message) bool { return m.from == b && m.to == a || matches(m) })
	}
	dropMessages(func(message) bool { return false })
	w.runFor(1300 * time.Millisecond)
	size := b.getReplica().Head().Size

	var prefetches []message
	isLocalPollDropped := false
	dropMessages(func(m message) bool {
		fence := m.request.GetFence()
		switch {
		case m.getAppend() != nil:
			if m.from == b && m.to == d {
				m.respond = func(*protocolpb.Response, error) {} // Only the response is lost.
				m.deliver()
			}
			return m.from == b || m.to != b
		case m.from != b:
			return fence != nil && (m.to == d || m.to == b && len(fence.Bindings) == 0)
		case m.request.GetReadKeys() != nil:
			prefetches = append(prefetches, m)
			return true
		case m.request.GetPoll() != nil && m.to == b:
			isLocalPollDropped = true
			return true
		default:
			return fence != nil && m.to == e
		}
	})
	a.submit(serial, 0)
	w.expect(w.runUntil(time.Second, func() bool { return b.getReplica().Head().Size > size }), "the entry on B")
	b.startTakeover()
	w.expect(w.runUntil(time.Second, func() bool { return isLocalPollDropped }), "a poll of B's member")
	w.runFor(210 * time.Millisecond) // B's next tick restarts its takeover.
	w.expect(d.getReplica().Head().Size > size && len(prefetches) == 1, "B's first head on D, and one prefetch")

	record := w.lock.value
	c.startTakeover()
	for range 3 {
		c.submitNew()
	}
	w.expect(w.runUntil(70*time.Millisecond, func() bool { return b.getReplica().Head().Size > size+1 }), "C's entries on B")
	for _, m := range prefetches {
		m.deliver()
	}
	w.runFor(10 * time.Millisecond)

	w.lock.value = record
	b.process.machine.Resign() // A node that is no standby polls before its claim, so B's counter exceeds C's.
	dropMessages(func(m message) bool { return m.from == b && m.to == b || m.from != b && m.getAppend() != nil })
	w.expect(w.runUntil(time.Second, func() bool { return w.getRecord().Epoch.Counter > b.getReplica().Head().Epoch.Counter }), "a third claim")
	w.expect(w.getRecord().Epoch.Owner == b.name, "the third claim to be B's")
	b.submit(serial, 0)
	w.runFor(time.Second)
	w.expectRecovery()
}
