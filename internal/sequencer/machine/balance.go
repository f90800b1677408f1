package machine

import (
	"cmp"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/topology"
)

const (
	// moveInterval is the least time between any takeover and the next rebalancing move.
	moveInterval = 2 * time.Second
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
	for _, s := range m.shards {
		s.sampleRate()
	}
	m.refreshImpairment()
	if successor := m.selectMove().successor; successor != "" && !m.standbyPeers[successor].isQueried {
		m.queryStandby(successor, true, func() {
			if confirmed := m.selectMove(); confirmed.successor == successor {
				m.startMove(confirmed)
			}
		})
	}
	m.queryStandbys()
}

func (m *Machine) startMove(confirmed move) {
	m.nextMoveTime = m.Environment.Now().Add(moveInterval)
	reason := "rebalancing"
	if confirmed.isStarved {
		reason = "node is short of CPU time"
		m.startBackoff()
	}
	confirmed.shard.handOver(confirmed.successor, reason)
	confirmed.shard.advance()
}

// canStartMove reports whether every watched shard has had the same working sequencer for moveInterval.
func (m *Machine) canStartMove() bool {
	now := m.Environment.Now()
	return !m.isResigning && !now.Before(m.nextMoveTime) && !slices.ContainsFunc(m.shards, func(s *shard) bool {
		return s.isWatched() && (now.Sub(s.epochTime) < moveInterval || s.isSequencerMissing() || s.term != nil && (!s.isServing() || !s.isLeading()) ||
			m.isSilent(s.latestEpoch.Owner, silenceTimeout))
	})
}

func (m *Machine) selectMove() (best move) {
	served := slices.DeleteFunc(slices.Clone(m.shards), func(s *shard) bool { return !s.isServing() })
	isStarved := m.isStarved()
	if len(served) < 2 && !isStarved || !m.canStartMove() {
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
	maxDelay := max(minStarvedDelay, 2*m.computeDelayQuantile(0.5))
	if isStarved {
		maxDelay = m.computeDelayQuantile(0.25) / starvedDelayRatio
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
