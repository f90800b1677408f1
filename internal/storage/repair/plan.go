package repair

import (
	"cmp"
	"iter"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/placement"
)

// task places one segment on the best of candidates, and then removes it from its other holders.
type task struct {
	index                  ct.SegmentIndex
	holders, formerHolders []topology.NodeName
	candidates             placement.Table
}

// planner makes the tasks of a snapshot. It does work for a segment only when its task is taken.
type planner struct {
	*snapshot
	// writable has the eligible nodes that are live.
	writable placement.Table
	// copyCounts includes the moves and removals of the tasks so far.
	copyCounts map[topology.NodeName]int
}

func newPlanner(current *snapshot) *planner {
	p := &planner{snapshot: current, writable: current.eligible.Filter(placement.IsLive), copyCounts: map[topology.NodeName]int{}}
	for name, inventory := range current.view {
		p.copyCounts[name] = int(inventory.Held.GetCardinality())
	}
	return p
}

// getLoad returns the copies per free byte that node would have with countDelta more.
func (p *planner) getLoad(node topology.Node, countDelta int) float64 {
	return float64(p.copyCounts[node.Name]+countDelta) / float64(max(node.FreeBytes, 1))
}

// sortByLoad returns nodes with the fullest first.
func (p *planner) sortByLoad(nodes placement.Table) []topology.Node {
	return slices.SortedFunc(slices.Values(nodes), func(a, b topology.Node) int { return cmp.Compare(p.getLoad(b, -1), p.getLoad(a, -1)) })
}

// planRepairs yields a task for each pending segment; fewest live copies first, and then the newest.
func (p *planner) planRepairs() iter.Seq[task] {
	return func(yield func(task) bool) {
		for _, group := range p.pending {
			for index := range roaring.Backward(group) {
				if !yield(p.planRepair(ct.SegmentIndex(index))) {
					return
				}
			}
		}
	}
}

func (p *planner) planRepair(index ct.SegmentIndex) task {
	planned := task{index: index, holders: p.view.FindHolders(index)}
	planned.candidates = p.selectCandidates(planned.holders)
	for name, inventory := range p.view {
		if inventory.Lost.Contains(uint32(index)) {
			planned.formerHolders = append(planned.formerHolders, name)
		}
	}
	return planned
}

// selectCandidates returns the eligible nodes, unless the writable holders suffice. It then takes surplus
// copies from the fullest of them, so that a node that returns after its replacement keeps its own.
func (p *planner) selectCandidates(holders []topology.NodeName) placement.Table {
	isSufficient := func(nodes placement.Table) bool {
		return nodes.CountHosts() == placement.CopyCount && nodes.CountZones() == p.writable.CountZones()
	}
	retained := p.writable.Select(holders)
	if !isSufficient(retained) {
		return p.eligible
	}
	for _, fullest := range p.sortByLoad(retained) {
		if others := retained.Filter(func(node topology.Node) bool { return node.Name != fullest.Name }); isSufficient(others) {
			retained = others
			p.copyCounts[fullest.Name]--
		}
	}
	return retained
}
