package machine

import (
	"maps"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
)

const (
	statusInterval = time.Second
	// statusPropagationDelay is how long a change of status takes to reach every other standby.
	statusPropagationDelay = statusInterval + 2*pollInterval
	// A node reports IsSlow for slowDuration after each call of MarkSlow.
	slowDuration = 15 * time.Second
)

// NodeStatus is what the standbys tell each other. Except for EvidenceSources, it affects placement only.
type NodeStatus struct {
	Uptime time.Duration
	// ShardCount is the number of shards that the node serves and that no operator has placed.
	ShardCount    int
	IsSlow        bool
	HasWrongClock bool
	// EvidenceSources is nil if the node's release reports none.
	EvidenceSources *EvidenceSources
}

// statusExchange holds this node's status and those of the other standbys.
type statusExchange struct {
	statuses                 map[topology.NodeName]receivedStatus
	startTime, nextQueryTime time.Time
	slowEndTime              time.Time
	hasWrongClock            bool
	// impairmentTime is since when the node has been slow or had a wrong clock, or zero.
	impairmentTime time.Time
}

type receivedStatus struct {
	NodeStatus
	// queryTime is zero if a later query has failed.
	queryTime time.Time
}

func newStatusExchange(now time.Time) statusExchange {
	return statusExchange{statuses: map[topology.NodeName]receivedStatus{}, startTime: now}
}

// MarkSlow makes the node hand its shards over, and the last to take over, for slowDuration.
func (m *Machine) MarkSlow() {
	m.slowEndTime = m.Environment.Now().Add(slowDuration)
}

// ReportNodeStatus answers Environment.QueryNodeStatus.
func (m *Machine) ReportNodeStatus() NodeStatus {
	now := m.Environment.Now()
	status := NodeStatus{Uptime: now.Sub(m.startTime), IsSlow: now.Before(m.slowEndTime), HasWrongClock: m.hasWrongClock, EvidenceSources: &m.EvidenceSources}
	for _, s := range m.shards {
		if s.isLeading() && !s.term.isPinned {
			status.ShardCount++
		}
	}
	return status
}

// exchangeStatus refreshes this node's status, and queries each other standby once per statusInterval.
func (m *Machine) exchangeStatus() {
	now := m.Environment.Now()
	var standbys, members protocol.WriteSet
	for _, s := range m.shards {
		if s.term != nil || s.isStandby() {
			standbys, members = s.plan.standbys, members.Union(s.latestHead.Membership.Current)
		}
	}
	if offsets := m.listClockOffsets(members, m.Environment.WallClock()); len(offsets) >= members.Majority() {
		// More than half of the clocks are far off in one direction.
		m.hasWrongClock = offsets[(len(offsets)-1)/2] > maxClockOffset || offsets[len(offsets)/2] < -maxClockOffset
	}
	m.impairmentTime = updateStartTime(m.impairmentTime, now, m.hasWrongClock || now.Before(m.slowEndTime))
	if now.Before(m.nextQueryTime) {
		return
	}
	m.nextQueryTime = now.Add(statusInterval)
	maps.DeleteFunc(m.statuses, func(name topology.NodeName, _ receivedStatus) bool { return !slices.Contains(standbys, name) })
	for _, name := range standbys {
		if name == m.Name {
			continue
		}
		m.Environment.QueryNodeStatus(name, statusInterval, func(status NodeStatus, err error) {
			if err == nil {
				m.statuses[name] = receivedStatus{status, now}
			} else {
				m.statuses[name] = receivedStatus{NodeStatus: m.statuses[name].NodeStatus}
			}
		})
	}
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
