package simulation

import (
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
)

// startSlowCreation returns once the lock has the record, while the creator's messages are withheld for long enough that a standby starts.
func startSlowCreation(t *testing.T) (w *world, results *[]error, releaseCreator func()) {
	w = newWorld(1, 3, 3)
	t.Cleanup(func() {
		if w.close(); w.violation != nil {
			t.Error(w.violation)
		}
	})
	w.mirror = &mirror{}
	for i := range w.nodes {
		w.nodes[i].ProtocolVersion = topology.ProtocolVersion
	}
	w.proposeMirrorMode(true)
	w.restartAllHosts()
	w.runFor(10 * time.Millisecond)
	w.getRingNetwork().MedianLatency = time.Second
	held, results := w.holdMessages(func(m message) bool { return m.from == w.hosts[0] && m.request.GetFence() != nil }), new([]error)
	w.hosts[0].process.machine.Create(shardName, func(err error) { *results = append(*results, err) })
	w.expect(w.runUntil(5*time.Second, func() bool { return len(*held) > 0 }), "a fence")
	w.expect(w.runUntil(time.Second, func() bool { return w.hosts[1].getStatus().Head.Exists() }), "a standby to read the record")
	w.runFor(500 * time.Millisecond)
	return w, results, func() { w.releaseMessages(held) }
}

func TestStandbyYieldsToHeartbeatsThatBeginDuringItsSearch(t *testing.T) {
	t.Parallel()
	w, results, releaseCreator := startSlowCreation(t)
	releaseCreator()
	w.expect(w.runUntil(time.Minute, func() bool { return len(*results) > 0 }) && (*results)[0] == nil, "a creation")
}

func TestStandbyCompletesACreationInSynchronousMode(t *testing.T) {
	t.Parallel()
	w, _, _ := startSlowCreation(t)
	w.hosts[0].restart()
	w.network.intercept = nil
	w.expect(w.runUntil(time.Minute, func() bool { return w.findSequencer() != nil }), "a sequencer")
	w.expect(w.violation != nil || w.findSequencer().getStatus().Head.Mirror.Mode == protocol.Synchronous, "a synchronous first head")
}
