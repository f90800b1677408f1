// Package placement decides which nodes store a segment and which node
// coordinates a log's repair. It performs no I/O.
package placement

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// CopyCount is the number of hosts that store each segment.
const CopyCount = topology.CopyCount

// Table is an immutable list of storage nodes, sorted by name.
type Table []topology.Node

// NewTable selects the storage nodes of a membership table.
func NewTable(nodes []topology.Node) Table {
	table := topology.SelectByRole(nodes, topology.RoleStorage)
	slices.SortFunc(table, func(a, b topology.Node) int { return cmp.Compare(a.Name, b.Name) })
	return table
}

// IsLive reports whether node is expected to answer.
func IsLive(node topology.Node) bool { return node.State != topology.StateDown }

// IsWritable reports whether node may receive new copies.
func IsWritable(node topology.Node) bool { return IsLive(node) && !node.Draining }

// Filter returns the nodes for which keep is true.
func (t Table) Filter(keep func(topology.Node) bool) Table {
	var kept Table
	for _, node := range t {
		if keep(node) {
			kept = append(kept, node)
		}
	}
	return kept
}

// Find returns the node called name.
func (t Table) Find(name topology.NodeName) (topology.Node, bool) { return topology.Find(t, name) }

// Select returns the nodes in names, ignoring unknown and repeated names.
func (t Table) Select(names []topology.NodeName) Table {
	names = slices.Clone(names)
	slices.Sort(names)
	selected := make(Table, 0, len(names))
	for _, name := range slices.Compact(names) {
		if node, found := t.Find(name); found {
			selected = append(selected, node)
		}
	}
	return selected
}

// Names returns the names of the nodes.
func (t Table) Names() []topology.NodeName { return topology.ListNames(t) }

// CountHosts returns the number of distinct hosts, at most CopyCount.
func (t Table) CountHosts() int {
	return t.countDomains(func(node *topology.Node) string { return node.Host })
}

// CountZones returns the number of distinct zones, at most CopyCount.
func (t Table) CountZones() int {
	return t.countDomains(func(node *topology.Node) string { return node.Zone })
}

// countDomains stops at CopyCount, because fsck counts the whole table for every segment.
func (t Table) countDomains(getDomain func(*topology.Node) string) int {
	domains := make([]string, 0, CopyCount)
	for i := 0; i < len(t) && len(domains) < CopyCount; i++ {
		if domain := getDomain(&t[i]); !slices.Contains(domains, domain) {
			domains = append(domains, domain)
		}
	}
	return len(domains)
}

// Rank orders the nodes for segment id by rendezvous hashing, weighted so that
// a node comes first with a probability proportional to its free space. Holders
// stay near the front as free space drifts, which lets a reader find them
// without the catalog.
func (t Table) Rank(id segment.ID) []topology.NodeName {
	type rankedNode struct {
		name topology.NodeName
		cost float64
	}
	ranked := make([]rankedNode, len(t))
	for i, node := range t {
		ranked[i] = rankedNode{node.Name, computeCost(id, &node)}
	}
	slices.SortFunc(ranked, func(a, b rankedNode) int { return cmp.Compare(a.cost, b.cost) })
	names := make([]topology.NodeName, len(ranked))
	for i := range ranked {
		names[i] = ranked[i].name
	}
	return names
}

// FindFirst returns the first element of Rank, or "" if t is empty.
func (t Table) FindFirst(id segment.ID) (first topology.NodeName) {
	lowestCost := math.Inf(1)
	for i := range t {
		if cost := computeCost(id, &t[i]); cost < lowestCost {
			first, lowestCost = t[i].Name, cost
		}
	}
	return first
}

func computeCost(id segment.ID, node *topology.Node) float64 {
	uniform := (float64(hashNode(id, node.Name)>>11) + 0.5) / (1 << 53)
	return -math.Log(uniform) / float64(max(node.FreeBytes, 1))
}

// Choose returns up to CopyCount nodes on distinct hosts, in as many zones as
// possible. Subject to that it prefers holders, and then follows Rank.
func (t Table) Choose(id segment.ID, holders []topology.NodeName) []topology.NodeName {
	order := append(t.Select(holders).Rank(id), t.Rank(id)...)
	chosen := make([]topology.Node, 0, CopyCount)
	var names []topology.NodeName
	for _, needsNewZone := range []bool{true, false} {
		for i := 0; i < len(order) && len(chosen) < CopyCount; i++ {
			node, _ := t.Find(order[i])
			sharesDomain := func(other topology.Node) bool {
				return other.Host == node.Host || needsNewZone && other.Zone == node.Zone
			}
			if !slices.ContainsFunc(chosen, sharesDomain) {
				chosen, names = append(chosen, node), append(names, node.Name)
			}
		}
	}
	return names
}

// ChooseCoordinator returns the live node that directs the repair of a log, or
// "" if there is none. Nodes may disagree briefly, which only repeats work.
func (t Table) ChooseCoordinator(logID ct.LogID) topology.NodeName {
	var coordinator topology.NodeName
	var highestHash uint64
	for _, node := range t {
		if hash := hashNode(segment.ID{Log: logID}, node.Name); IsLive(node) && hash >= highestHash {
			coordinator, highestHash = node.Name, hash
		}
	}
	return coordinator
}

// ListCoordinatorCandidates returns the result of ChooseCoordinator and its successors. The first
// that has the log coordinates it. At most f of them, fewer than CopyCount, lack a created log.
func (t Table) ListCoordinatorCandidates(logID ct.LogID) (candidates []topology.NodeName) {
	t = slices.Clone(t)
	for len(candidates) < CopyCount {
		chosen, isFound := t.Find(t.ChooseCoordinator(logID))
		if !isFound {
			break
		}
		candidates = append(candidates, chosen.Name)
		t = slices.DeleteFunc(t, func(node topology.Node) bool { return node.Host == chosen.Host })
	}
	return candidates
}

// ChooseSurveyors returns the live nodes that a starting caller asks for surveys, in
// order. Each first choice has about callersPerSurveyor callers, however many nodes start at once.
func (t Table) ChooseSurveyors(caller topology.NodeName) []topology.NodeName {
	const callersPerSurveyor, choiceCount = 192, 3
	live := t.Filter(IsLive)
	for i := range live {
		live[i].FreeBytes = 0 // The callers must agree on the ranks.
	}
	ranked, groupCount := live.Rank(segment.ID{}), 1+uint64(len(live)/callersPerSurveyor)
	ranked = ranked[hashNode(segment.ID{Index: 1}, caller)%groupCount:]
	return ranked[:min(len(ranked), choiceCount)]
}

func hashNode(id segment.ID, name topology.NodeName) uint64 {
	input := append(make([]byte, 0, 128), id.Log[:]...)
	input = binary.BigEndian.AppendUint64(input, uint64(id.Index))
	return xxhash.Sum64(append(input, name...))
}
