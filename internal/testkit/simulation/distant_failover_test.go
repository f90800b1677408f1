package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// The paused sequencer also leads the lock. See journal/bug-distant-failover-slow.md.
func TestWritesResumeInTimeBetweenDistantSitesWithBusyLinks(t *testing.T) {
	t.Parallel()
	const distance = 70 * time.Millisecond
	measureGap := func(queueingDelay, offset time.Duration) time.Duration {
		w := startWorld(t, 3, 3)
		for _, h := range w.hosts {
			h.responseDelay = distance
			h.restart()
		}
		w.runFor(5 * time.Second)
		w.expectReceipts(1)
		for _, h := range w.hosts {
			h.responseDelay += queueingDelay
		}
		require.Less(t, w.measureLongestWriteGap(2*time.Second), time.Second)
		w.runFor(offset)
		w.pause(time.Minute, w.findSequencer())
		// The election follows 400 ms of silence, and has a probe, two votes and a commit.
		w.lock.leaderlessUntil = w.elapsed + 400*time.Millisecond + 4*(distance+queueingDelay)
		return w.measureLongestWriteGap(3 * time.Second)
	}
	const promisedGap = 1520 * time.Millisecond // It includes the resolution of the measurement.
	require.LessOrEqual(t, measureGap(0, 0), promisedGap)
	var gap time.Duration
	// The gap varies by 0.4 s with the phase of the polls and the length of the tail.
	for offset := time.Duration(0); offset < 100*time.Millisecond; offset += 20 * time.Millisecond {
		gap = max(gap, measureGap(30*time.Millisecond, offset), measureGap(40*time.Millisecond, offset))
	}
	require.Less(t, gap, 2500*time.Millisecond, "writes resume")
	testutil.ExpectFailure(t, func(t require.TestingT) { require.LessOrEqual(t, gap, promisedGap) })
}
