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
	// A node must have answered for minAvailableDuration before rebalancing gives it a shard. If it
	// failed again within flappingDuration of its previous return, it must have answered for that long.
	minAvailableDuration = 10 * time.Second
	flappingDuration     = time.Minute
)

// NodeStatus is what the standbys of a shard tell each other. It affects placement only.
type NodeStatus struct {
	Uptime time.Duration
	Load   Load
	// LockLeaderDuration is for how long the node has led the lock, or 0.
	LockLeaderDuration time.Duration
	// Delay is the median round trip to the nearest member, most of which is queueing on a busy node.
	Delay time.Duration
	// AcceptsShard means that the node is ready, commits quickly, and knows of no recent or imminent takeover.
	AcceptsShard  bool
	IsSlow        bool
	HasWrongClock bool
}

// standbyPeer is another standby of a shard that this node watches.
type standbyPeer struct {
	isQueried bool
	// status is the last answer, or zero.
	status     NodeStatus
	statusTime time.Time
	// availableTime is that of the first answer since the last failure. It is zero while queries fail.
	availableTime time.Time
	// hasReturned means that availableTime ended an outage. It was not this node's own, which was leading then.
	hasReturned bool
	isFlapping  bool
}

// ReportNodeStatus answers Environment.QueryNodeStatus. If isReservation is set and the
// result has AcceptsShard, no other result has it for moveInterval.
func (m *Machine) ReportNodeStatus(isReservation bool) NodeStatus {
	now := m.Environment.Now()
	node, _ := topology.Find(m.Environment.Nodes(), m.Name)
	status := NodeStatus{
		Uptime: now.Sub(m.startTime), Load: m.estimateLoad(), Delay: m.computeDelayQuantile(0.5),
		AcceptsShard: node.State.IsServing() && !node.Draining && m.canStartMove() && !m.hasSlowCommits(),
		IsSlow:       now.Before(m.slowEndTime), HasWrongClock: !m.wrongClockTime.IsZero(),
	}
	if !m.lockLeaderTime.IsZero() {
		status.LockLeaderDuration = now.Sub(m.lockLeaderTime)
	}
	if isReservation && status.AcceptsShard {
		m.nextMoveTime = now.Add(moveInterval)
	}
	return status
}

// queryStandbys sends at most standbyCount queries per watched shard and statusInterval.
func (m *Machine) queryStandbys() {
	if m.Environment.Now().Before(m.nextQueryTime) {
		return
	}
	m.nextQueryTime = m.Environment.Now().Add(statusInterval)
	var names protocol.WriteSet
	for _, s := range m.shards {
		if s.term != nil || s.isStandby() {
			names = names.Union(s.plan.standbys)
		}
	}
	maps.DeleteFunc(m.standbyPeers, func(name topology.NodeName, _ *standbyPeer) bool { return !slices.Contains(names, name) })
	for _, name := range names {
		if name == m.Name {
			continue
		}
		if m.standbyPeers[name] == nil {
			m.standbyPeers[name] = &standbyPeer{}
		}
		if !m.standbyPeers[name].isQueried {
			m.queryStandby(name, false, func() {})
		}
	}
}

func (m *Machine) queryStandby(name topology.NodeName, isReservation bool, done func()) {
	p := m.standbyPeers[name]
	p.isQueried = true
	m.Environment.QueryNodeStatus(name, isReservation, pollTimeout, func(status NodeStatus, err error) {
		now := m.Environment.Now()
		if err != nil || status.Uptime < p.status.Uptime {
			p.recordOutage(now)
		}
		if err == nil {
			if p.availableTime.IsZero() {
				p.availableTime, p.hasReturned = now, p.status != NodeStatus{} && slices.ContainsFunc(m.shards, (*shard).isLeading)
			}
			p.status, p.statusTime = status, now
		}
		p.isQueried = false
		done()
	})
}

func (p *standbyPeer) recordOutage(now time.Time) {
	// Failures that are closer together than minAvailableDuration are one outage.
	if duration := now.Sub(p.availableTime); !p.availableTime.IsZero() && duration >= minAvailableDuration {
		p.isFlapping = p.hasReturned && duration < flappingDuration
	}
	p.availableTime = time.Time{}
}

// getNodeStatus returns the status of another standby that answers.
func (m *Machine) getNodeStatus(name topology.NodeName) (status NodeStatus, isKnown bool) {
	if p := m.standbyPeers[name]; p != nil && !p.availableTime.IsZero() && !m.isSilent(name, silenceTimeout) {
		return p.status, true
	}
	return NodeStatus{}, false
}

// lacksNodeStatus reports whether another node seems to run, but has never reported its status.
func (m *Machine) lacksNodeStatus(name topology.NodeName) bool {
	p := m.standbyPeers[name]
	return name != m.Name && (p == nil || p.status == NodeStatus{}) && !m.isSilent(name, standbyStagger)
}

// isKnownAsImpaired reports whether the standbys know that the node is slow or has a wrong clock.
func (m *Machine) isKnownAsImpaired(name topology.NodeName) bool {
	if name == m.Name {
		return m.hasPropagated(m.impairmentTime)
	}
	p := m.standbyPeers[name]
	return p != nil && (p.status.IsSlow || p.status.HasWrongClock)
}

// isKnownAsLockLeader becomes true on all standbys at once, when each has had the time to learn of the election.
func (m *Machine) isKnownAsLockLeader(name topology.NodeName) bool {
	if name == m.Name {
		return m.hasPropagated(m.lockLeaderTime)
	}
	p := m.standbyPeers[name]
	return p != nil && p.status.LockLeaderDuration > 0 && m.hasPropagated(p.statusTime.Add(-p.status.LockLeaderDuration))
}

func (m *Machine) hasPropagated(changeTime time.Time) bool {
	return !changeTime.IsZero() && m.Environment.Now().Sub(changeTime) >= statusPropagationDelay
}

func (p *standbyPeer) isStable(now time.Time) bool {
	duration := now.Sub(p.availableTime)
	return duration >= flappingDuration || duration >= minAvailableDuration && !p.isFlapping
}
