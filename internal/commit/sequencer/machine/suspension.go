package machine

import (
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
)

func (m *Machine) readClocks() protocol.ClockReading {
	return protocol.NewClockReading(m.Environment.Now(), m.Environment.WallClock())
}

// detectSuspension runs at least once per tick, so a gap between two calls means that this process did not run.
func (m *Machine) detectSuspension() {
	if m.suspensions.ObserveClocks(m.readClocks()) {
		for _, s := range m.shards {
			s.maxSuspendedHeadTime = s.latestHead.GetMaxSuspendedHeadTime()
		}
	}
}

// observeSuspension keeps only a member's first report, which concerns the time before this process watched
// it. If the member is suspended later, this process either is too, or shows that not every machine was restored.
func (s *shard) observeSuspension(report protocol.Report, memberTime time.Time) {
	if _, isKnown := s.memberSuspensions[report.Member]; isKnown {
		return
	}
	s.memberSuspensions[report.Member] = time.Time{}
	if report.WasSuspended {
		// The second bound covers the heads of members that were suspended later than this one.
		bounds := []time.Time{report.Head.GetMaxSuspendedHeadTime(), memberTime.Add(-protocol.MaxCommitGap)}
		s.memberSuspensions[report.Member] = slices.MaxFunc(bounds, time.Time.Compare)
	}
}

// wasSuspendedAt reports whether the shard has not advanced since a suspension of this process ended, or an earlier
// one of more than f members. All machines may then have been restored with their memory to the time of head.
func (s *shard) wasSuspendedAt(head protocol.Head) bool {
	s.machine.detectSuspension()
	return s.machine.suspensions.WasSuspendedAt(head, s.maxSuspendedHeadTime) ||
		head.Membership.IntersectsEveryMajority(func(member topology.NodeName) bool { return !head.Timestamp.Time().After(s.memberSuspensions[member]) })
}
