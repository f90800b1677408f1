package keystore

import (
	"context"
	"errors"
	"slices"

	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// mergeRatio is the least ratio of a run's size to its successor's. A higher one gives
	// lookups fewer runs, and rewrites each record more often: see journal/dedup-store.md.
	mergeRatio = 2
	// maxRunEntries, a file of 25 GB, bounds the duration and free space of a merge, and the rewrites of a record.
	maxRunEntries = 1 << 33
	// maxMergeInputs bounds the memory of a merge.
	maxMergeInputs = 512

	// A run is large if it spans 1/largeRunDivisor of the log before its end, within these bounds. Each new large run
	// has the filter table written again, and the buckets of the runs after the table are in the process's memory.
	largeRunDivisor                                 = 64
	smallestLargeRunEntries, largestSmallRunEntries = 1 << 21, 1 << 26
	// The runs after the table span less than two least large runs, plus what arrives while the
	// next table is written. residentLargeRuns bounds their buckets to 384 MiB for all partitions.
	residentLargeRuns = 3
)

// getMinLargeRunEntries returns the least span of a large run that ends at end.
func getMinLargeRunEntries(end ct.TreeSize) ct.TreeSize {
	return min(max(end/largeRunDivisor, smallestLargeRunEntries), largestSmallRunEntries)
}

// countLargeRuns returns the number of runs up to the last one that is large or overlaps the filter table.
func (p *partitionFiles) countLargeRuns() int {
	for i, r := range slices.Backward(p.runs) {
		if r.countEntries() >= getMinLargeRunEntries(r.end) || r.start < p.filters.getEnd() {
			return i + 1
		}
	}
	return 0
}

// tier is a part of each partition's runs that has its own merge worker, so that new runs
// do not accumulate during a merge that takes minutes.
type tier int

const (
	// largeTier has the runs that the filter table covers, so that no merge moves entries from memory to an
	// uncovered large run. smallTier has the runs after the last large one.
	largeTier tier = iota
	smallTier
	tierCount
)

func (t tier) selectRuns(p *partitionState) []*run {
	if p.isBuilding {
		return nil
	}
	end := p.countLargeRuns()
	if t == smallTier {
		return p.runs[end:]
	}
	for end > 0 && p.runs[end-1].end > p.filters.getEnd() {
		end--
	}
	return p.runs[:end]
}

// selectMerge returns the newest sequence of runs that violates mergeRatio, or nil.
func selectMerge(runs []*run) []*run {
	for end := len(runs); end > 1; end-- {
		if inputs := extendMerge(runs[:end], func(r *run, merged runID) bool { return r.countEntries() < mergeRatio*merged.countEntries() }); len(inputs) > 1 {
			return inputs
		}
	}
	return nil
}

// extendMerge returns the last of runs, and as many of its predecessors as canAdd accepts and one merge can take.
func extendMerge(runs []*run, canAdd func(predecessor *run, merged runID) bool) []*run {
	first := len(runs) - 1
	for first > 0 && len(runs)-first < maxMergeInputs && getMergedID(runs[first-1:]).countEntries() <= maxRunEntries && canAdd(runs[first-1], getMergedID(runs[first:])) {
		first--
	}
	return runs[first:]
}

func getMergedID(inputs []*run) runID {
	return runID{partition: inputs[0].partition, start: inputs[0].start, end: inputs[len(inputs)-1].end}
}

// findSmallestMerge keeps small runs from accumulating while several large merges are due. It returns nil if none is.
func (s *Store) findSmallestMerge(t tier) (smallest []*run, dropCount int) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for i := range s.partitions {
		inputs := selectMerge(t.selectRuns(&s.partitions[i]))
		if inputs != nil && (smallest == nil || getMergedID(inputs).countEntries() < getMergedID(smallest).countEntries()) {
			smallest, dropCount = inputs, s.partitions[i].dropCount
		}
	}
	return smallest, dropCount
}

// mergeTier merges until tier t of every partition satisfies mergeRatio.
func (s *Store) mergeTier(ctx context.Context, t tier) error {
	for {
		inputs, dropCount := s.findSmallestMerge(t)
		if inputs == nil {
			return nil
		}
		if err := s.mergeRuns(ctx, inputs, dropCount, s.options.WaitForMerge); err != nil && !errors.Is(err, errFileRemoved) {
			return err
		}
	}
}

func (s *Store) mergeRuns(ctx context.Context, inputs []*run, dropCount int, wait WaitFunc) error {
	id, readers := getMergedID(inputs), make([]recordReader, len(inputs))
	for i, r := range inputs {
		readers[i] = newCursor(r, getReadBufferBytes(len(inputs)))
	}
	return s.createRun(ctx, id, dropCount, wait, mergeReaders(id, readers))
}
