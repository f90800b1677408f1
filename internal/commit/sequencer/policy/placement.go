// Package policy decides where shards run and how long to wait for other nodes. Its functions
// get a snapshot and return a decision. They affect liveness only: the protocol in package
// machine is safe whatever they return.
package policy

import (
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
)

const (
	// standbyCount nodes watch the shards, however large the cluster is.
	standbyCount = 5
	// With minSeparationHostCount sequencer hosts, the lock, the standbys and the write set each get their own hosts.
	// All other nodes call all three, which would overload a small machine that had them together.
	minSeparationHostCount = 3 * standbyCount
	// OutageTimeout is how long a member may be unreachable before it is replaced.
	OutageTimeout = 10 * time.Second
	// BrokenLinkTimeout exceeds the time that the other nodes take to confirm a member's failure.
	BrokenLinkTimeout = 2 * OutageTimeout
)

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
	isLate   bool
}

func listCandidates(nodes []topology.Node, role topology.Role) []candidate {
	candidates := make([]candidate, 0, len(nodes))
	for i, node := range nodes {
		if node.HasRole(role) {
			candidates = append(candidates, candidate{Node: &nodes[i], health: getHealth(node)})
		}
	}
	return candidates
}

// deferBusyHosts moves the candidates on the hosts of lock nodes and of standbys to the end, in a large cluster.
func deferBusyHosts(candidates []candidate, nodes []topology.Node, standbys []topology.NodeName) []candidate {
	var sequencerHosts, busyHosts []string
	for _, node := range nodes {
		if len(sequencerHosts) < minSeparationHostCount && node.HasRole(topology.RoleSequencer) && !slices.Contains(sequencerHosts, node.Host) {
			sequencerHosts = append(sequencerHosts, node.Host)
		}
		if node.HasRole(topology.RoleLock) || slices.Contains(standbys, node.Name) {
			busyHosts = append(busyHosts, node.Host)
		}
	}
	if len(sequencerHosts) < minSeparationHostCount {
		return candidates
	}
	var deferred []candidate
	preferred := candidates[:0]
	for _, c := range candidates {
		if slices.Contains(busyHosts, c.Host) {
			deferred = append(deferred, c)
		} else {
			preferred = append(preferred, c)
		}
	}
	return append(preferred, deferred...)
}

// selectCandidates picks up to count candidates on distinct hosts. It prefers
// health, then the least used zone, then nodes that are not late, then current members, then the given order.
func selectCandidates(candidates []candidate, count int) (selected []candidate) {
	zoneCounts := map[string]int{}
	rank := func(c candidate) int {
		rank := 4 * (int(c.health)*count + zoneCounts[c.Zone])
		if c.isLate {
			rank += 2
		}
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

// ListStandbys returns the nodes that watch the shards, in order of preference. All shards
// have the same ones, so that they share a sequencer node and its rounds.
func ListStandbys(nodes []topology.Node) (standbys []topology.NodeName, healthyCount int) {
	for _, c := range selectCandidates(deferBusyHosts(listCandidates(nodes, topology.RoleSequencer), nodes, nil), standbyCount) {
		standbys = append(standbys, c.Name)
		if c.health == healthy {
			healthyCount++
		}
	}
	return standbys, healthyCount
}

// Contact is what a node's own calls reveal about a storage node.
type Contact struct {
	IsReachable bool
	// IsFailing means that every poll has failed for FailureDuration.
	IsFailing       bool
	FailureDuration time.Duration
	// IsFailureConfirmed means that the other standbys cannot reach it either.
	IsFailureConfirmed bool
	// IsStalled means that it has not written for OutageTimeout, while a majority has.
	IsStalled bool
	// IsLate means that it works, but much more slowly than others.
	IsLate bool
}

// SelectWriteSet replaces the failed and draining members of current by spares, and the late ones unless that concentrates the set in a zone.
// Without a spare a failed member stays, except that a set of three shrinks to its
// two survivors, so that either can restart without waiting for the third.
func SelectWriteSet(nodes []topology.Node, contacts map[topology.NodeName]Contact, current protocol.WriteSet, size int) (writeSet protocol.WriteSet) {
	standbys, _ := ListStandbys(nodes)
	candidates := deferBusyHosts(listCandidates(nodes, topology.RoleStorage), nodes, standbys)
	for i := range candidates {
		c := &candidates[i]
		c.isMember = slices.Contains(current, c.Name)
		c.isLate = contacts[c.Name].IsLate
		// An unreachable member has failed only if the table or the other standbys agree. One broken
		// link must not shrink the set, which would then not survive this node, so only a spare replaces it.
		switch contact := contacts[c.Name]; {
		case contact.IsFailing && (!c.isMember || contact.IsFailureConfirmed), contact.IsStalled:
			c.health = failed
		case contact.FailureDuration > BrokenLinkTimeout:
			c.health = max(c.health, draining)
		case c.health == failed && c.isMember && contact.FailureDuration < OutageTimeout:
			c.health = healthy
		}
	}
	candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return c.health != healthy && !c.isMember })
	selected := selectCandidates(candidates, size)
	if len(selected) == 3 && selected[1].health != failed && selected[2].health == failed {
		selected = selected[:2]
	}
	for _, c := range selected {
		writeSet = append(writeSet, c.Name)
	}
	slices.Sort(writeSet)
	// A table that lacks members must not reduce the redundancy.
	workingCount := current.Count(func(member topology.NodeName) bool {
		return contacts[member].IsReachable && !contacts[member].IsStalled
	})
	keepsTwoSurvivors := len(current) == 3 && len(writeSet) == 2 && workingCount <= 2
	if len(writeSet) < min(len(current), size) && !keepsTwoSurvivors {
		return current
	}
	return writeSet
}
