package machine

import (
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
)

// clockReading has both clocks, because a restore of a machine's memory may advance only one of them.
type clockReading struct{ monotonicTime, wallTime time.Time }

func (m *Machine) readClocks() clockReading {
	return clockReading{m.Environment.Now(), m.Environment.WallClock().Round(0)}
}

func (r clockReading) hasGapAfter(earlier clockReading) bool {
	return max(r.monotonicTime.Sub(earlier.monotonicTime), r.wallTime.Sub(earlier.wallTime)) > protocol.MaxCommitGap
}

// detectSuspension runs at least once per tick, so a gap between two calls means that this process did not run.
func (m *Machine) detectSuspension() {
	now := m.readClocks()
	if !m.lastClockReading.monotonicTime.IsZero() && now.hasGapAfter(m.lastClockReading) {
		for _, s := range m.shards {
			// The second bound covers members that were suspended later than this node.
			s.maxSuspendedHeadTime = slices.MaxFunc([]time.Time{
				s.latestHead.Timestamp.Time().Add(protocol.MaxCommitGap), now.wallTime.Add(-protocol.MaxCommitGap),
			}, time.Time.Compare)
		}
	}
	m.lastClockReading = now
}

// wasSuspendedAt reports whether the shard has not advanced since a suspension of this process ended. The
// process and the members may then have been restored with their memory to the time of head.
func (s *shard) wasSuspendedAt(head protocol.Head) bool {
	s.machine.detectSuspension()
	return !head.Timestamp.Time().After(s.maxSuspendedHeadTime)
}
