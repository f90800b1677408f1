package simulation

import (
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
)

func TestColdStartOfPairWithOneFastClockHasCurrentTimestamps(t *testing.T) {
	for index := range 2 {
		w, a, b, c := startSchedule(t, 3)
		c.crash()
		w.expectWriteSet("A", "B")
		a.crash()
		b.crash()
		w.runFor(time.Hour)
		w.hosts[index].clockOffset = 24 * time.Hour
		a.start()
		b.start()
		if w.expectReceipts(1); w.violation == nil {
			status := w.findSequencer().getStatus()
			w.expect(status.LacksClockAgreement && w.now().Sub(status.Head.Timestamp.Time()).Abs() < 2*time.Second, "an alert, and a current timestamp")
		}
	}
}

// A is the only sequencer node, and is paused while the answers to its polls are in transit.
func TestPollAnswersDelayedByPauseBackdateNoBatch(t *testing.T) {
	w, a, _, _ := startSchedule(t, 3)
	w.nodes[1].Roles, w.nodes[2].Roles = []topology.Role{topology.RoleStorage}, []topology.Role{topology.RoleStorage}
	a.responseDelay = 20 * time.Millisecond
	w.runFor(time.Second)
	answerTimes := map[*host]time.Duration{}
	w.network.onResponse = func(m message, _ *protocolpb.Response) {
		if m.from == a && m.request.GetPoll() != nil {
			answerTimes[m.to] = w.elapsed
		}
	}
	w.expect(w.runUntil(time.Minute, func() bool {
		return w.elapsed-min(answerTimes[a], answerTimes[w.hosts[1]], answerTimes[w.hosts[2]]) < 10*time.Millisecond
	}), "three answers in transit")
	a.pausedUntil = w.elapsed + time.Minute
	w.runFor(time.Minute)
	previous := a.getStatus().Head
	a.submitNew()
	w.expect(w.runUntil(time.Minute, func() bool { return a.getStatus().Head.IsAfter(previous) }), "a batch")
	w.expect(w.now().Sub(a.getStatus().Head.Timestamp.Time()).Abs() < 2*time.Second, "a current timestamp")
}
