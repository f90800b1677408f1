package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The sequencer also leads the lock. It still answers polls, but reports that it is isolated, so the standby
// does not wait for it to resume after the election. See journal/bug-one-way-failover-slow.md.
func TestWritesResumeInTimeAfterTheSequencersOutboundConnectionsAreBlocked(t *testing.T) {
	t.Parallel()
	measureGap := func(isInboundBlocked bool) time.Duration {
		w := startWorld(t, 3, 3)
		require.Less(t, w.measureLongestWriteGap(200*time.Millisecond), 200*time.Millisecond)
		sequencer := w.findSequencer()
		sequencer.isLockBlocked, sequencer.refusesConnections = true, isInboundBlocked
		w.holdMessages(func(m message) bool { return m.from == sequencer && m.to != sequencer })
		// The leader reports its isolation after 800 ms at most, and a busy host delays the probes and the votes.
		w.lock.leaderlessUntil = w.elapsed + 1250*time.Millisecond
		return w.measureLongestWriteGap(2500 * time.Millisecond)
	}
	const promisedGap = 1520 * time.Millisecond // It includes the resolution of the measurement.
	require.LessOrEqual(t, measureGap(true), promisedGap)
	require.LessOrEqual(t, measureGap(false), promisedGap)
}
