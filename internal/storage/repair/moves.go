package repair

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/placement"
)

const (
	// A copy moves only if its source stays imbalanceFactor times as loaded as
	// its target, so that stale free space figures cannot make it move back.
	imbalanceFactor = 1.1
	// A plan considers maxMoveCandidates segments of maxMoveSources nodes. Both are chosen
	// at random, because zones may forbid the moves of any fixed choice.
	maxMoveCandidates = 4096
	maxMoveSources    = 16
	maxMoveTargets    = 16
)

// planMoves yields tasks that bring each writable node's number of copies closer to its
// share of the free space. The fixed point over all logs is disks that are equally full.
func (p *planner) planMoves() iter.Seq[task] {
	return func(yield func(task) bool) {
		targets := slices.SortedFunc(slices.Values(p.writable), p.compareTargets)
		targets = targets[:min(len(targets), maxMoveTargets)]
		sources := p.writable.Filter(func(source topology.Node) bool { return p.isImbalanced(source, targets[0]) })
		rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
		sources = sources[:min(len(sources), maxMoveSources)]
		for _, index := range sampleSegments(sources.MeasureNodeCoverage(p.view)[0], maxMoveCandidates) {
			holders := p.view.FindHolders(index)
			if next := p.moveCopy(p.writable.Select(holders), targets); next != nil && !yield(task{index: index, holders: holders, candidates: next}) {
				return
			}
		}
	}
}

// sampleSegments returns up to limit consecutive elements of segments, from a random one and wrapping around.
func sampleSegments(segments *roaring.Bitmap, limit int) (sample []ct.SegmentIndex) {
	if segments.IsEmpty() {
		return nil
	}
	iterator := segments.Iterator()
	iterator.AdvanceIfNeeded(rand.N(segments.Maximum() + 1))
	for range min(limit, int(segments.GetCardinality())) {
		if !iterator.HasNext() {
			iterator = segments.Iterator()
		}
		sample = append(sample, ct.SegmentIndex(iterator.Next()))
	}
	return sample
}

func (p *planner) compareTargets(a, b topology.Node) int {
	return cmp.Compare(p.getLoad(a, 1), p.getLoad(b, 1))
}

func (p *planner) isImbalanced(source, target topology.Node) bool {
	return p.getLoad(source, -1) >= imbalanceFactor*p.getLoad(target, 1)
}

// moveCopy returns current with one node replaced by one of targets, which it keeps sorted, or nil.
func (p *planner) moveCopy(current placement.Table, targets []topology.Node) placement.Table {
	if len(current) != placement.CopyCount {
		return nil
	}
	for _, source := range p.sortByLoad(current) {
		for _, target := range targets {
			if !p.isImbalanced(source, target) {
				break
			}
			others := current.Filter(func(node topology.Node) bool { return node.Name != source.Name })
			next := p.writable.Select(append(others.Names(), target.Name))
			if next.CountHosts() == placement.CopyCount && next.CountZones() >= current.CountZones() {
				p.copyCounts[source.Name]--
				p.copyCounts[target.Name]++
				slices.SortFunc(targets, p.compareTargets)
				return next
			}
		}
	}
	return nil
}
