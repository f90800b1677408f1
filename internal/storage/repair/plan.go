package repair

import (
	"cmp"
	"maps"
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/placement"
)

const (
	// A copy moves only if its source stays imbalanceFactor times as loaded as
	// its target, so that stale free space figures cannot make it move back.
	imbalanceFactor = 1.1
	maxMovesPerPlan = 256
	maxMoveTargets  = 16
)

// holderMap lists the cataloged holders of each segment of one log.
type holderMap = map[ct.SegmentIndex][]topology.NodeName

// task places one segment on the best of candidates, and then removes it from
// its other holders.
type task struct {
	index      ct.SegmentIndex
	holders    []topology.NodeName
	candidates placement.Table
	// copyCount is the number of live hosts among holders.
	copyCount int
}

// MeasureRedundancy counts the segments in holders, with live as the only nodes.
// An index that is absent below the highest one is a segment without copies.
func MeasureRedundancy(holders holderMap, live placement.Table) topology.Redundancy {
	var redundancy topology.Redundancy
	var segmentCount uint64
	for index, names := range holders {
		redundancy[live.Select(names).CountHosts()]++
		segmentCount = max(segmentCount, uint64(index)+1)
	}
	redundancy[0] += segmentCount - uint64(len(holders))
	return redundancy
}

// planRepairs returns a task for each segment that is on fewer hosts or zones
// than eligible allows, or has a copy to remove; fewest live copies first.
// eligible lists the nodes that may keep copies, including briefly down ones.
func planRepairs(holders holderMap, live, eligible placement.Table) []task {
	writable := eligible.Filter(placement.IsLive)
	hostCount, zoneCount := writable.CountHosts(), writable.CountZones()
	var tasks []task
	for index, names := range holders {
		kept, sources := eligible.Select(names), live.Select(names)
		isShort := kept.CountHosts() < hostCount || kept.CountZones() < zoneCount
		hasSurplus := len(sources) > placement.CopyCount && hostCount == placement.CopyCount
		if len(sources) > 0 && (isShort || hasSurplus) {
			tasks = append(tasks, task{index: index, holders: names, candidates: eligible, copyCount: sources.CountHosts()})
		}
	}
	slices.SortFunc(tasks, func(a, b task) int {
		return cmp.Or(cmp.Compare(a.copyCount, b.copyCount), cmp.Compare(b.index, a.index))
	})
	return tasks
}

// planMoves returns tasks that bring each writable node's number of copies
// closer to its share of the free space. The fixed point over all logs is disks
// that are equally full.
func planMoves(holders holderMap, writable placement.Table) []task {
	copyCounts := make(map[topology.NodeName]int)
	for _, names := range holders {
		for _, name := range names {
			copyCounts[name]++
		}
	}
	getLoad := func(node topology.Node, countDelta int) float64 {
		return float64(copyCounts[node.Name]+countDelta) / float64(max(node.FreeBytes, 1))
	}
	compareTargets := func(a, b topology.Node) int { return cmp.Compare(getLoad(a, 1), getLoad(b, 1)) }
	targets := slices.SortedFunc(slices.Values(writable), compareTargets)
	targets = targets[:min(len(targets), maxMoveTargets)]
	isImbalanced := func(source, target topology.Node) bool {
		return getLoad(source, -1) >= imbalanceFactor*getLoad(target, 1)
	}
	if !slices.ContainsFunc(writable, func(source topology.Node) bool { return isImbalanced(source, targets[0]) }) {
		return nil
	}

	// moveCopy returns current with one node replaced by a target, or nil.
	moveCopy := func(current placement.Table) placement.Table {
		sources := slices.SortedFunc(slices.Values(current), func(a, b topology.Node) int {
			return cmp.Compare(getLoad(b, -1), getLoad(a, -1))
		})
		for _, source := range sources {
			for _, target := range targets {
				if !isImbalanced(source, target) {
					break
				}
				others := current.Filter(func(node topology.Node) bool { return node.Name != source.Name })
				next := writable.Select(append(others.Names(), target.Name))
				if next.CountHosts() == placement.CopyCount && next.CountZones() >= current.CountZones() {
					copyCounts[source.Name]--
					copyCounts[target.Name]++
					slices.SortFunc(targets, compareTargets)
					return next
				}
			}
		}
		return nil
	}

	var tasks []task
	for _, index := range slices.Sorted(maps.Keys(holders)) {
		if len(tasks) == maxMovesPerPlan {
			break
		}
		if current := writable.Select(holders[index]); len(current) == placement.CopyCount {
			if next := moveCopy(current); next != nil {
				tasks = append(tasks, task{index: index, holders: holders[index], candidates: next, copyCount: placement.CopyCount})
			}
		}
	}
	return tasks
}
