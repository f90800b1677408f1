package machine

import (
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
			s.maxSuspendedHeadTime = s.latestHead.Timestamp.Time().Add(protocol.MaxCommitGap)
		}
		m.resumeTime = now.wallTime
	} else if m.resumeTime.After(now.wallTime) {
		m.resumeTime = now.wallTime // The clock was fast, and has been corrected.
	}
	m.lastClockReading = now
}

// wasSuspendedAt reports whether the shard has not advanced since a suspension of this process ended. The
// process and the members may then have been restored with their memory to the time of head.
func (s *shard) wasSuspendedAt(head protocol.Head) bool {
	s.machine.detectSuspension()
	// The second bound covers members that were suspended later than this node.
	headTime := head.Timestamp.Time()
	return !headTime.After(s.maxSuspendedHeadTime) || !headTime.After(s.machine.resumeTime.Add(-protocol.MaxCommitGap))
}
