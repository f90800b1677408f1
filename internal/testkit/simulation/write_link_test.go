package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/writeset"
)

const promisedWriteGap = 1500 * time.Millisecond

func usesWriteLink(request *protocolpb.Request) bool {
	service, isInRound := writeset.SelectRoundLink(request)
	return isInRound && service == writeset.WriteLink
}

// See journal/bug-silent-write-link.md.
func TestWritesResumeInTimeAfterOnlyTheWriteLinksFallSilent(t *testing.T) {
	t.Parallel()
	measureGap := func(isLost func(*protocolpb.Request) bool) time.Duration {
		w := startWorld(t, 3, 3)
		require.Less(t, w.measureLongestWriteGap(time.Second), 200*time.Millisecond)
		sequencer := w.findSequencer()
		w.holdMessages(func(m message) bool { return m.from == sequencer && m.to != sequencer && isLost(m.request) })
		return w.measureLongestWriteGap(10 * time.Second)
	}
	require.LessOrEqual(t, measureGap(func(*protocolpb.Request) bool { return true }), promisedWriteGap)
	gap := measureGap(usesWriteLink)
	t.Logf("write gap %v", gap)
	require.LessOrEqual(t, gap, promisedWriteGap)
}

func TestSilentWriteLinkToAMinorityCausesNoTakeover(t *testing.T) {
	t.Parallel()
	w, a, b, _ := startSchedule(t, 3)
	epoch := a.getStatus().Epoch
	w.holdMessages(func(m message) bool { return m.from == a && m.to == b && usesWriteLink(m.request) })
	require.Less(t, w.measureLongestWriteGap(10*time.Second), 200*time.Millisecond)
	require.Equal(t, epoch, w.getLockRecord().Epoch)
}

func TestStalledFsyncsCauseNoHandover(t *testing.T) {
	t.Parallel()
	w, a, _, _ := startSchedule(t, 3)
	epoch := a.getStatus().Epoch
	for _, h := range w.hosts {
		h.syncDelay = 5 * time.Second
	}
	require.Greater(t, w.measureLongestWriteGap(4*time.Second), 3*time.Second)
	require.Same(t, a, w.findSequencer())
	require.Equal(t, epoch, w.getLockRecord().Epoch)
}

// Every node's write links have the delay. A sudden one of over 0.9 s resembles a silence, but only to the first sequencer.
func TestSlowWriteLinksCauseNoSeriesOfHandovers(t *testing.T) {
	t.Parallel()
	for delay, maxTakeoverCount := range map[time.Duration]int{700 * time.Millisecond: 0, 1200 * time.Millisecond: 1} {
		w, _, _, _ := startSchedule(t, 3)
		countTakeovers := func() (count int) {
			for _, h := range w.hosts {
				count += len(h.getStatus().Takeovers)
			}
			return count
		}
		initialCount := countTakeovers()
		w.network.intercept = func(m message) bool {
			if usesWriteLink(m.request) {
				w.schedule(delay, m.deliver)
			}
			return usesWriteLink(m.request)
		}
		t.Logf("delay %v: write gap %v", delay, w.measureLongestWriteGap(30*time.Second))
		require.LessOrEqual(t, countTakeovers()-initialCount, maxTakeoverCount, "delay %v", delay)
		w.expectReceipts(3)
	}
}
