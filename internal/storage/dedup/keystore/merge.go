package keystore

import (
	"context"
	"errors"
)

// mergeRatio is the least ratio of a run's size to its successor's. A higher one gives
// lookups fewer runs, and rewrites each record more often: see journal/dedup-store.md.
const mergeRatio = 2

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
func (s *Store) findSmallestMerge() (smallest runID, found bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for i := range s.partitions {
		if inputs, id := selectMerge(s.partitions[i].runs); inputs != nil && (!found || id.countEntries() < smallest.countEntries()) {
			smallest, found = id, true
		}
	}
	return smallest, found
}

// mergeRuns merges until every partition satisfies mergeRatio.
func (s *Store) mergeRuns(ctx context.Context) error {
	for next, found := s.findSmallestMerge(); found; next, found = s.findSmallestMerge() {
		snapshot, _, err := s.takeSnapshot(next.partition)
		if inputs, id := selectMerge(snapshot.runs); err == nil && inputs != nil {
			err = s.createRun(ctx, id, snapshot.dropCount, s.options.MergeLimiter, func(add func(*record) error) error { return scanRuns(inputs, add) })
		}
		if err != nil && !errors.Is(err, errRunRemoved) {
			return err
		}
	}
	return nil
}
