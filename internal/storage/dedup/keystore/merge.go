package keystore

import (
	"context"
	"errors"
)

// mergeRatio is the least ratio of a run's size to its successor's. A higher one gives
// lookups fewer runs, and rewrites each record more often: see journal/dedup-store.md.
const mergeRatio = 2

// tier is a part of each partition's runs that has its own merge worker, so that new runs
// do not accumulate during a merge that takes minutes.
type tier int

const (
	// largeTier ends with the last run that spans minLargeRunEntries, and smallTier has the rest.
	largeTier tier = iota
	smallTier
	tierCount

	minLargeRunEntries = 1 << 24
)

func (t tier) selectRuns(runs []*run) []*run {
	boundary := len(runs)
	for boundary > 0 && runs[boundary-1].countEntries() < minLargeRunEntries {
		boundary--
	}
	if t == largeTier {
		return runs[:boundary]
	}
	return runs[boundary:]
}

// selectMerge returns the newest sequence of runs that violates mergeRatio, and the
// run that would replace it. The sequence is empty if there is none.
func selectMerge(runs []*run) ([]*run, runID) {
	for last := len(runs) - 1; last > 0; last-- {
		first, id := last, runs[last].runID
		for first > 0 && runs[first-1].countEntries() < mergeRatio*id.countEntries() {
			first--
			id.start = runs[first].start
		}
		if first < last {
			return runs[first : last+1], id
		}
	}
	return nil, runID{}
}

// findSmallestMerge keeps small runs from accumulating while several large merges are due.
func (s *Store) findSmallestMerge(t tier) (smallest runID, found bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for i := range s.partitions {
		if inputs, id := selectMerge(t.selectRuns(s.partitions[i].runs)); inputs != nil && (!found || id.countEntries() < smallest.countEntries()) {
			smallest, found = id, true
		}
	}
	return smallest, found
}

// mergeRuns merges until tier t of every partition satisfies mergeRatio.
func (s *Store) mergeRuns(ctx context.Context, t tier) error {
	for next, found := s.findSmallestMerge(t); found; next, found = s.findSmallestMerge(t) {
		snapshot, _, err := s.takeSnapshot(next.partition)
		if inputs, id := selectMerge(t.selectRuns(snapshot.runs)); err == nil && inputs != nil {
			err = s.createRun(ctx, id, snapshot.dropCount, s.options.MergeLimiter, func(add func(*record) error) error { return scanRuns(inputs, add) })
		}
		if err != nil && !errors.Is(err, errRunRemoved) {
			return err
		}
	}
	return nil
}
