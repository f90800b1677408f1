package machine

import (
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
)

const (
	// standbyCount nodes watch each shard, however large the cluster is.
	standbyCount = 5
	// outageTimeout is how long a member may be unreachable before it is replaced.
	outageTimeout = 10 * time.Second
	// planIntervalPerNode keeps the CPU spent on planning independent of the cluster size.
	planIntervalPerNode = 2 * time.Millisecond
)

// plan is where a shard should run, according to this node's membership table.
// Nodes may disagree about it without harm.
type plan struct {
	expiryTime time.Time
	// standbys are in order of preference; the healthy ones come first.
	standbys            []topology.NodeName
	healthyStandbyCount int
	isDraining          bool
	// writeSet is the one that the sequencer moves to, but only from origin: a plan
	// made before the members were known ignores them.
	origin, writeSet protocol.WriteSet
	// suspects are up according to the table, but fail polls. They are polled to
	// notice their return.
	suspects protocol.WriteSet
}

// health orders nodes from the most to the least eligible.
type health int

const (
	healthy health = iota
	draining
	failed
)

func getHealth(node topology.Node) health {
	switch {
	case node.State == topology.StateDown:
		return failed
	case node.Draining:
		return draining
	default:
		return healthy
	}
}

type candidate struct {
	*topology.Node
	health   health
	isMember bool
}

// listCandidates returns the nodes with role, starting at an offset that spreads
// the shards evenly over them.
func listCandidates(nodes []topology.Node, role topology.Role, shardIndex, shardCount int) (candidates []candidate) {
	for i, node := range nodes {
		if node.HasRole(role) {
			candidates = append(candidates, candidate{Node: &nodes[i], health: getHealth(node)})
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	offset := shardIndex * max(1, len(candidates)/shardCount) % len(candidates)
	return slices.Concat(candidates[offset:], candidates[:offset])
}

// selectCandidates picks up to count candidates on distinct hosts. It prefers
// health, then the least used zone, then current members, then the given order.
func selectCandidates(candidates []candidate, count int) (selected []candidate) {
	zoneCounts := map[string]int{}
	rank := func(c candidate) int {
		rank := 2 * (int(c.health)*count + zoneCounts[c.Zone])
		if !c.isMember {
			rank++
		}
		return rank
	}
	for len(selected) < count && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(x, y candidate) int { return rank(x) - rank(y) })
		selected = append(selected, best)
		zoneCounts[best.Zone]++
		candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return c.Host == best.Host })
	}
	return selected
}

// ListStandbys returns the nodes that watch a shard, in order of preference.
func ListStandbys(nodes []topology.Node, shardIndex, shardCount int) (standbys []topology.NodeName, healthyCount int) {
	for _, c := range selectCandidates(listCandidates(nodes, topology.RoleSequencer, shardIndex, shardCount), standbyCount) {
		standbys = append(standbys, c.Name)
		if c.health == healthy {
			healthyCount++
		}
	}
	return standbys, healthyCount
}

func (s *shard) refreshPlan() {
	now, nodes := s.env.Now(), s.env.Nodes()
	if now.Before(s.plan.expiryTime) {
		return
	}
	s.plan = plan{expiryTime: now.Add(time.Duration(len(nodes)) * planIntervalPerNode)}
	s.plan.standbys, s.plan.healthyStandbyCount = ListStandbys(nodes, s.index, len(s.machine.shards))
	if s.term == nil && !s.isStandby() {
		return
	}
	s.plan.origin = s.latestHead.Membership.Current
	s.plan.writeSet = s.selectWriteSet(s.plan.origin)
	for _, node := range nodes {
		s.plan.isDraining = s.plan.isDraining || node.Name == s.machine.Name && node.Draining
		if _, isFailing := s.machine.getFailureDuration(node.Name); isFailing && node.State == topology.StateDown {
			s.machine.peers[node.Name].downTime = now
		} else if isFailing {
			s.plan.suspects = append(s.plan.suspects, node.Name)
		}
	}
}

// selectWriteSet replaces the failed and draining members of current by spares.
// Without a spare a failed member stays, except that a set of three shrinks to its
// two survivors, so that either can restart without waiting for the third.
func (s *shard) selectWriteSet(current protocol.WriteSet) (writeSet protocol.WriteSet) {
	candidates := listCandidates(s.env.Nodes(), topology.RoleStorage, s.index, len(s.machine.shards))
	for i := range candidates {
		c := &candidates[i]
		c.isMember = slices.Contains(current, c.Name)
		duration, isFailing := s.machine.getFailureDuration(c.Name)
		// A member has failed only if the polls and the table agree. One broken link
		// must not shrink the set, which would then not survive this node.
		if isFailing && !c.isMember || s.term != nil && s.term.isStalled(c.Name) {
			c.health = failed
		} else if c.health == failed && c.isMember && duration < outageTimeout {
			c.health = healthy
		}
	}
	candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return c.health != healthy && !c.isMember })
	selected := selectCandidates(candidates, s.getSettings().WriteSetSize)
	if len(selected) == 3 && selected[1].health != failed && selected[2].health == failed {
		selected = selected[:2]
	}
	for _, c := range selected {
		writeSet = append(writeSet, c.Name)
	}
	slices.Sort(writeSet)
	// A table that lacks members must not reduce the redundancy.
	keepsTwoSurvivors := len(current) == 3 && len(writeSet) == 2 && current.Count(s.machine.isReachable) <= 2
	if len(writeSet) < min(len(current), s.getSettings().WriteSetSize) && !keepsTwoSurvivors {
		return current
	}
	return writeSet
}
