package machine

import (
	"cmp"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
)

const (
	// moveInterval is the least time between any takeover and the next rebalancing move.
	moveInterval = 2 * time.Second
	// catchUpDuration is the least time between a member's return and the next move. The
	// member's catch-up would slow the takeover.
	catchUpDuration = 5 * time.Second
	// minResidenceDuration is how long a shard stays after a handover, unless its node is starved.
	minResidenceDuration = 20 * time.Second
	// A takeover lasts as long as several commits. A node whose commits exceed maxCommitLatency
	// therefore accepts no shard, and hands one over only if it is starved.
	maxCommitLatency = 300 * time.Millisecond
	// failedMoveDelay follows a move that the successor did not confirm in time.
	failedMoveDelay = time.Minute
	// A move must leave the successor with at most maxLoadRatio of the load that this node had. Each move
	// therefore lowers the sum of the squared loads, and only a large change of rates reverses it.
	maxLoadRatio = 0.8
	// A shard with less than minMovedShare of the load of the node's busiest one is not worth a move.
	minMovedShare = 0.125
)

// balancer is the state of the decisions in balance.go, node_status.go and impairment.go.
type balancer struct {
	impairment
	standbyPeers                           map[topology.NodeName]*standbyPeer
	startTime, nextQueryTime, nextMoveTime time.Time
	// silentMembers are those of the last tick, and returnTime is when one last answered again.
	silentMembers protocol.WriteSet
	returnTime    time.Time
	// slowCommitTime is when a commit last exceeded maxCommitLatency.
	slowCommitTime time.Time
	// lockLeaderTime is since when this node has led the lock, or zero.
	lockLeaderTime time.Time
}

func newBalancer(now time.Time) balancer {
	return balancer{standbyPeers: map[topology.NodeName]*standbyPeer{}, startTime: now}
}

// move is a proposed handover. The zero value proposes none.
type move struct {
	shard     *shard
	successor topology.NodeName
	isStarved bool
}

// rebalance hands one shard over if this node has too much load. The successor first
// confirms its status and reserves itself, so that it is alive and no other node chooses it too.
func (m *Machine) rebalance() {
	var members protocol.WriteSet
	for _, s := range m.shards {
		s.sampleRate()
		if s.isServing() && s.term.computePendingCommitAge() > maxCommitLatency {
			m.slowCommitTime = m.Environment.Now()
		}
		if s.isWatched() {
			members = members.Union(s.latestHead.Membership.Current)
		}
	}
	m.lockLeaderTime = updateStartTime(m.lockLeaderTime, m.Environment.Now(), m.Environment.IsLockLeader())
	m.refreshImpairment(members)
	m.detectReturns(members)
	if successor := m.selectMove().successor; successor != "" && !m.standbyPeers[successor].isQueried {
		m.queryStandby(successor, true, func() {
			if confirmed := m.selectMove(); confirmed.successor == successor {
				m.startMove(confirmed)
			}
		})
	}
	m.queryStandbys()
}

// computePendingCommitAge returns the age of the oldest unpublished batch, or 0.
func (t *term) computePendingCommitAge() time.Duration {
	if t.publishedCount == len(t.batches) {
		return 0
	}
	return t.env.Now().Sub(t.lastBatchTime) + t.head.Timestamp.Time().Sub(t.batches[t.publishedCount].head.Timestamp.Time())
}

func (m *Machine) hasSlowCommits() bool {
	return m.Environment.Now().Sub(m.slowCommitTime) < moveInterval
}

func (m *Machine) detectReturns(members protocol.WriteSet) {
	isAnswering := func(member topology.NodeName) bool { return !m.isSilent(member, silenceTimeout) }
	if slices.ContainsFunc(m.silentMembers, isAnswering) {
		m.returnTime = m.Environment.Now()
	}
	m.silentMembers = slices.DeleteFunc(slices.Clone(members), isAnswering)
}

func (m *Machine) startMove(confirmed move) {
	m.nextMoveTime = m.Environment.Now().Add(moveInterval)
	if confirmed.isStarved {
		m.startBackoff()
		confirmed.shard.handOver(handover{successor: confirmed.successor, reason: "node is short of CPU time"})
	} else {
		confirmed.shard.handOver(handover{successor: confirmed.successor, reason: "rebalancing", failureDelay: failedMoveDelay})
	}
	confirmed.shard.advance()
}

// canStartMove reports whether every watched shard has had the same working sequencer for moveInterval,
// and no member has just returned.
func (m *Machine) canStartMove() bool {
	now := m.Environment.Now()
	if m.isResigning || now.Before(m.nextMoveTime) || now.Sub(m.returnTime) < catchUpDuration {
		return false
	}
	return !slices.ContainsFunc(m.shards, func(s *shard) bool {
		return s.isWatched() && (now.Sub(s.epochTime) < moveInterval || s.isSequencerMissing() || s.term != nil && (!s.canHandOver() || !s.isLeading()) ||
			m.isSilent(s.latestEpoch.Owner, silenceTimeout))
	})
}

func (m *Machine) selectMove() (best move) {
	served := slices.DeleteFunc(slices.Clone(m.shards), func(s *shard) bool { return !s.isServing() })
	isStarved := m.isStarved()
	if (len(served) < 2 || m.hasSlowCommits()) && !isStarved || !m.canStartMove() {
		return move{}
	}
	slices.SortStableFunc(served, func(x, y *shard) int { return cmp.Compare(y.estimateLoad(), x.estimateLoad()) })
	ownLoad := m.estimateLoad()
	var bestGain Load
	for _, s := range served {
		successor, status := s.findLeastLoadedStandby(isStarved)
		if s.term.isPinned || successor == "" {
			continue
		}
		if isStarved {
			return move{shard: s, successor: successor, isStarved: true}
		}
		if s.term.cause == CauseHandover && s.env.Now().Sub(s.term.startTime) < minResidenceDuration {
			continue
		}
		load := s.estimateLoad()
		// gain is half the decrease of the sum of the squared loads.
		gain := load * (ownLoad - status.Load - load)
		if gain > bestGain && status.Load+load <= maxLoadRatio*ownLoad && load >= minMovedShare*served[0].estimateLoad() {
			best, bestGain = move{shard: s, successor: successor}, gain
		}
	}
	return best
}

// findLeastLoadedStandby returns "" if no standby may receive the shard.
func (s *shard) findLeastLoadedStandby(isStarved bool) (best topology.NodeName, bestStatus NodeStatus) {
	m := s.machine
	// A standby with less load can still be the busier node.
	maxDelay := minStarvedDelay
	if isStarved {
		maxDelay = min(maxDelay, m.computeDelayQuantile(0.25)/starvedDelayRatio)
	}
	for _, name := range s.plan.standbys[:s.plan.healthyStandbyCount] {
		status, _ := m.getNodeStatus(name)
		if !status.AcceptsShard || m.isKnownAsImpaired(name) || status.Delay > maxDelay || !m.standbyPeers[name].isStable(s.env.Now()) {
			continue
		}
		if best == "" || status.Load < bestStatus.Load {
			best, bestStatus = name, status
		}
	}
	return best, bestStatus
}
