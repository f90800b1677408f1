package machine

import (
	"cmp"
	"math"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Load estimates CPU use. Its unit is the fixed cost of the batches of one shard that
// commits continuously. journal/shard-balance.md derives the constants.
type Load float64

const (
	idleShardLoad Load = 0.1
	// A shard commits continuously from continuousRate entries per second on.
	continuousRate = 50
	// unitRate entries per second add one unit of Load.
	unitRate = 1000
	// lockLeaderShare of each busy shard's batch load arises again on the lock's leader.
	lockLeaderShare = 1.0 / 3
	rateWindow      = 10 * time.Second
)

// sampleRate keeps one head per second of rateWindow. The log's timestamps are its clock,
// so all standbys compute nearly the same rate, and an outage does not lower it.
func (s *shard) sampleRate() {
	head := s.latestHead.TreeHead
	if s.latestHead.Lifecycle != protocol.Active {
		s.rateSamples = nil
	} else if count := len(s.rateSamples); count == 0 || head.Timestamp/1000 > s.rateSamples[count-1].Timestamp/1000 {
		s.rateSamples = slices.DeleteFunc(append(s.rateSamples, head), func(sample ct.TreeHead) bool {
			return head.Timestamp.Time().Sub(sample.Timestamp.Time()) > rateWindow+time.Second/2 || sample.Size > head.Size
		})
	}
}

// computeRate returns entries per second.
func (s *shard) computeRate() float64 {
	if len(s.rateSamples) < 2 {
		return 0
	}
	first, last := s.rateSamples[0], s.rateSamples[len(s.rateSamples)-1]
	return float64(last.Size-first.Size) / last.Timestamp.Time().Sub(first.Timestamp.Time()).Seconds()
}

func (s *shard) estimateBatchLoad() Load {
	return min(max(idleShardLoad, Load(s.computeRate()/continuousRate)), 1)
}

func (s *shard) estimateLoad() Load { return s.estimateBatchLoad() + Load(s.computeRate()/unitRate) }

func (s *shard) estimateLockLoad() Load {
	return lockLeaderShare * (s.estimateBatchLoad() - idleShardLoad)
}

// roundUp returns the load in half units.
func (l Load) roundUp() int { return int(math.Ceil(2 * float64(l))) }

// isWatched reports whether this node's polls keep the shard's epoch and head current.
func (s *shard) isWatched() bool {
	return (s.term != nil || s.isStandby()) && s.latestHead.IsCreated()
}

func (m *Machine) estimateLoad() (load Load) {
	isLockLeader := m.Environment.IsLockLeader()
	for _, s := range m.shards {
		if s.term != nil {
			load += s.estimateLoad()
		}
		if isLockLeader && s.isWatched() {
			load += s.estimateLockLoad()
		}
	}
	return load
}

// rankStandbys returns the standbys in the order in which they succeed the sequencer.
// The shards that are losing their sequencer together are assigned, the busiest first, each to the
// standby with the least load so far.
//
// Standbys that disagree about the order may each wait for the other, for standbyStagger.
// It therefore depends only on what all of them observe, and loads are rounded.
func (s *shard) rankStandbys() []topology.NodeName {
	m, owner := s.machine, s.latestEpoch.Owner
	if slices.ContainsFunc(s.plan.standbys, m.lacksNodeStatus) {
		return s.plan.standbys
	}
	roundLoad := func(s *shard) int { return s.estimateLoad().roundUp() }
	loads := map[topology.NodeName]int{}
	var unassigned []*shard
	var lockLoad Load
	for _, other := range m.shards {
		if other != s && (!other.isWatched() || !other.hasStandbys(s.plan.standbys)) {
			continue
		}
		lockLoad += other.estimateLockLoad()
		switch otherOwner := other.latestEpoch.Owner; {
		case other != s && other.term != nil && owner != m.Name:
			loads[m.Name] += roundLoad(other) // This node may not have claimed the epoch yet.
		case otherOwner == owner || m.isSilent(otherOwner, standbyStagger):
			unassigned = append(unassigned, other)
		default:
			loads[otherOwner] += roundLoad(other)
		}
	}
	for _, name := range s.plan.standbys {
		if m.isKnownAsLockLeader(name) {
			loads[name] += lockLoad.roundUp()
		}
	}
	slices.SortStableFunc(unassigned, func(x, y *shard) int { return roundLoad(y) - roundLoad(x) })
	for _, other := range unassigned[:slices.Index(unassigned, s)] {
		if order := other.sortStandbys(loads); len(order) > 0 {
			loads[order[0]] += roundLoad(other)
		}
	}
	return s.sortStandbys(loads)
}

// listPrecedingStandbys returns the standbys whose takeover this one waits for. No standby waits
// for the former sequencer, so its own position need not be the agreed one.
func (s *shard) listPrecedingStandbys() []topology.NodeName {
	order := s.plan.standbys
	if s.latestEpoch.Owner != s.machine.Name {
		order = s.rankStandbys()
	}
	return order[:slices.Index(order, s.machine.Name)]
}

func (s *shard) hasStandbys(names []topology.NodeName) bool {
	return !slices.ContainsFunc(names, func(name topology.NodeName) bool { return !slices.Contains(s.plan.standbys, name) })
}

// sortStandbys puts the working standbys first, by load. The rest keep the plan's order.
func (s *shard) sortStandbys(loads map[topology.NodeName]int) []topology.NodeName {
	getRank := func(name topology.NodeName) int {
		report, isKnown := s.getReport(name)
		switch {
		case name == s.latestEpoch.Owner, s.machine.isSilent(name, standbyStagger), slices.Index(s.plan.standbys, name) >= s.plan.healthyStandbyCount:
			return math.MaxInt
		case s.machine.isKnownAsImpaired(name), isKnown && !report.Recovered && slices.Contains(s.latestHead.Membership.Current, name):
			return math.MaxInt - 1
		default:
			return loads[name]
		}
	}
	return slices.SortedStableFunc(slices.Values(s.plan.standbys), func(x, y topology.NodeName) int { return cmp.Compare(getRank(x), getRank(y)) })
}
