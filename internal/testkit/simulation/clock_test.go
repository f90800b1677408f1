package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// restartPairWithClockOffsets cold starts a write set of two after a minute, and returns the error of its timestamps.
func restartPairWithClockOffsets(t *testing.T, firstOffset, secondOffset time.Duration) (_ *world, timestampError time.Duration) {
	w, a, b, c := startSchedule(t, 3)
	c.crash()
	w.expectWriteSet("A", "B")
	a.crash()
	b.crash()
	w.runFor(time.Minute)
	a.clockOffset, b.clockOffset = firstOffset, secondOffset
	a.start()
	b.start()
	if min(firstOffset, secondOffset) > 0 {
		// The checker would end the run at the first signature with a future timestamp.
		previous := a.getReplica().Head()
		require.True(t, w.runUntil(time.Minute, func() bool { return a.getReplica().Head().IsAfter(previous) }))
	} else {
		require.True(t, w.obtainReceipts(1, time.Minute))
	}
	return w, w.now().Sub(a.getReplica().Head().Timestamp.Time()).Abs()
}

func TestColdStartOfPairWithOneFastClockHasCurrentTimestamps(t *testing.T) {
	t.Parallel()
	for _, offsets := range [][2]time.Duration{{time.Hour, 0}, {0, time.Hour}} {
		w, timestampError := restartPairWithClockOffsets(t, offsets[0], offsets[1])
		require.Less(t, timestampError, 2*time.Second)
		require.True(t, w.findSequencer().getStatus().LacksClockAgreement)
	}
}

// The slow clock is behind the last head, which proves it wrong.
func TestColdStartOfPairIgnoresClockBehindTheLog(t *testing.T) {
	t.Parallel()
	for _, offsets := range [][2]time.Duration{{-time.Hour, 0}, {0, -time.Hour}} {
		w, timestampError := restartPairWithClockOffsets(t, offsets[0], offsets[1])
		require.Less(t, timestampError, 2*time.Second)
		require.True(t, w.findSequencer().getStatus().LacksClockAgreement)
	}
}

// A clock that is slow by less than the outage resembles a correct one beside a fast one, and a fast majority resembles a longer outage.
func TestColdStartWithUndetectableClockErrors(t *testing.T) {
	t.Parallel()
	for _, offsets := range [][2]time.Duration{{-30 * time.Second, 0}, {time.Hour, time.Hour}} {
		_, timestampError := restartPairWithClockOffsets(t, offsets[0], offsets[1])
		testutil.ExpectFailure(t, func(t require.TestingT) { require.Less(t, timestampError, 2*time.Second) })
	}
}

// A is the only sequencer node, and is paused while the answers to its polls are in transit.
func TestPollAnswersDelayedByPauseBackdateNoBatch(t *testing.T) {
	t.Parallel()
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
