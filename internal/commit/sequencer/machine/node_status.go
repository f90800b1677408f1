package machine

import (
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/policy"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	statusInterval = time.Second
	// statusPropagationDelay is how long a change of status takes to reach every other standby.
	statusPropagationDelay = statusInterval + 2*pollInterval
)

// NodeStatus is what the standbys tell each other. Except for EvidenceSources and ObservedCommitSizes, it affects placement only.
type NodeStatus struct {
	Uptime time.Duration
	// ShardCount is the number of shards that the node serves and that no operator has placed.
	ShardCount    int
	IsSlow        bool
	HasWrongClock bool
	// IsIsolated means that it has a shard whose write set does not answer it.
	IsIsolated bool
	// MajorityDistance is the sum of the distances to the nearest majority of the members, or 0 if it is unknown.
	MajorityDistance time.Duration
	// EvidenceSources is nil if the node's release reports none.
	EvidenceSources *EvidenceSources
	// ObservedCommitSizes has the greatest tree size of each shard that the process has seen committed.
	ObservedCommitSizes map[ct.ShardName]ct.TreeSize
	// Shards are those of the node's configuration.
	Shards []ct.ShardName
	// UnreachableMembers have failed the node's polls for policy.OutageTimeout.
	UnreachableMembers []topology.NodeName
}

// statusExchange holds this node's status and those of the other standbys.
type statusExchange struct {
	statuses                 map[topology.NodeName]receivedStatus
	startTime, nextQueryTime time.Time
	hasWrongClock            bool
	majorityDistance         time.Duration
	// impairmentTime is since when the node has been slow or had a wrong clock, or zero.
	impairmentTime time.Time
}

type receivedStatus struct {
	NodeStatus
	// queryTime is zero if a later query has failed.
	queryTime time.Time
	// isPending and isFailing concern the last query that was sent, and the last that has ended.
	isPending, isFailing bool
	// silenceDuration grows with each tick while either is set, until a query succeeds.
	silenceDuration time.Duration
}

func newStatusExchange(now time.Time) statusExchange {
	return statusExchange{statuses: map[topology.NodeName]receivedStatus{}, startTime: now}
}

// ReportNodeStatus answers Environment.QueryNodeStatus.
func (m *Machine) ReportNodeStatus() NodeStatus {
	now := m.Environment.Now()
	status := NodeStatus{Uptime: now.Sub(m.startTime), IsSlow: m.Monitor.IsLate(m.Name), HasWrongClock: m.hasWrongClock, EvidenceSources: &m.EvidenceSources}
	status.MajorityDistance = m.majorityDistance
	status.ObservedCommitSizes = make(map[ct.ShardName]ct.TreeSize, len(m.shards))
	for _, s := range m.shards {
		status.ObservedCommitSizes[s.signer.Name] = s.observedCommitSize
		if s.isLeading() && !s.term.isPinned {
			status.ShardCount++
		}
		status.IsIsolated = status.IsIsolated || s.isIsolated()
		status.Shards = append(status.Shards, s.signer.Name)
		for _, member := range s.latestHead.Membership.Current {
			if p := m.peers[member]; p != nil && p.silenceDuration >= policy.OutageTimeout && !slices.Contains(status.UnreachableMembers, member) {
				status.UnreachableMembers = append(status.UnreachableMembers, member)
			}
		}
	}
	return status
}

// exchangeStatus refreshes this node's status, and queries each other standby once per statusInterval.
// A sequencer that no poll reaches, or whose heartbeats are missing, is queried at every tick, and so are all after a long poll.
func (m *Machine) exchangeStatus() {
	now := m.Environment.Now()
	var standbys, members, owners protocol.WriteSet
	for _, s := range m.shards {
		if s.term != nil || s.isStandby() {
			standbys, members = s.plan.standbys, members.Union(s.latestHead.Membership.Current)
			if s.latestEpoch.Owner != "" && (!s.isOwnerPolled() || !s.hasWorkingSequencer()) {
				owners = append(owners, s.latestEpoch.Owner)
			}
		}
	}
	if offsets := m.listClockOffsets(members, m.Environment.WallClock()); len(offsets) >= members.Majority() {
		// More than half of the clocks are far off in one direction.
		m.hasWrongClock = offsets[(len(offsets)-1)/2] > maxClockOffset || offsets[len(offsets)/2] < -maxClockOffset
	}
	m.majorityDistance = m.computeMajorityDistance(members)
	m.impairmentTime = updateStartTime(m.impairmentTime, now, m.hasWrongClock || m.Monitor.IsLate(m.Name))
	for name, status := range m.statuses {
		if !slices.Contains(standbys, name) && !slices.Contains(owners, name) {
			delete(m.statuses, name)
		} else if status.isPending || status.isFailing {
			status.silenceDuration += pollInterval
			m.statuses[name] = status
		}
	}
	if now.Before(m.nextQueryTime) && !m.Monitor.HasLongPoll() {
		standbys = nil
	} else {
		m.nextQueryTime = now.Add(statusInterval)
	}
	for _, name := range slices.Concat(standbys, owners) {
		m.queryStatus(name)
	}
}

// computeMajorityDistance is least in a site that has many members, whose commits need fewer round trips to the others.
// A member's short outage does not change it.
func (m *Machine) computeMajorityDistance(members protocol.WriteSet) (sum time.Duration) {
	var distances []time.Duration
	for _, member := range members {
		if distance := m.Monitor.GetDistance(member); distance > 0 || member == m.Name {
			distances = append(distances, distance)
		}
	}
	if len(distances) < members.Majority() {
		return 0
	}
	slices.Sort(distances)
	for _, distance := range distances[:members.Majority()] {
		sum += distance
	}
	return sum
}

func (m *Machine) queryStatus(name topology.NodeName) {
	previous, now := m.statuses[name], m.Environment.Now()
	if name == m.Name || previous.isPending {
		return
	}
	previous.isPending = true
	m.statuses[name] = previous
	m.Environment.QueryNodeStatus(name, statusInterval, func(status NodeStatus, err error) {
		if last := m.statuses[name]; err != nil {
			m.statuses[name] = receivedStatus{NodeStatus: last.NodeStatus, isFailing: true, silenceDuration: last.silenceDuration}
		} else {
			m.statuses[name] = receivedStatus{NodeStatus: status, queryTime: now}
			m.recordRoundTrip(name, m.Environment.Now().Sub(now))
		}
	})
}

// isMissingOn reports whether the standby has listed its shards, without this one.
func (s *shard) isMissingOn(standby topology.NodeName) bool {
	shards := s.machine.statuses[standby].Shards
	return len(shards) > 0 && !slices.Contains(shards, s.signer.Name)
}

// isFailureConfirmed reports whether some other standby answers, and none of those reaches member.
func (m *Machine) isFailureConfirmed(member topology.NodeName) (isConfirmed bool) {
	for name, status := range m.statuses {
		if name != member && !status.queryTime.IsZero() {
			if isConfirmed = slices.Contains(status.UnreachableMembers, member); !isConfirmed {
				break
			}
		}
	}
	return isConfirmed
}

// isKnownAsImpaired reports whether the standbys know that the node is slow or has a wrong clock.
func (m *Machine) isKnownAsImpaired(name topology.NodeName) bool {
	if name == m.Name {
		return !m.impairmentTime.IsZero() && m.Environment.Now().Sub(m.impairmentTime) >= statusPropagationDelay
	}
	return m.statuses[name].IsSlow || m.statuses[name].HasWrongClock
}

// updateStartTime returns since when a condition has held, or zero unless isActive.
func updateStartTime(startTime, now time.Time, isActive bool) time.Time {
	switch {
	case !isActive:
		return time.Time{}
	case startTime.IsZero():
		return now
	default:
		return startTime
	}
}
