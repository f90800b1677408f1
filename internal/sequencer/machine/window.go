package machine

import "slices"

import "navarretrust.example/tilelog/internal/ct"

// window maps the keys of all entries from start on, pending ones included, to
// their results. It holds two generations, and drops the older when the newer is
// full, so its size does not depend on the tree's.
type window struct {
	generationSize    int
	start, newerStart ct.TreeSize
	older, newer      map[ct.DedupKey]Result
}

// newWindow indexes records, which a storage node supplied and start at start.
func newWindow(generationSize int, start ct.TreeSize, records []ct.KeyRecord) *window {
	w := &window{
		generationSize: generationSize, start: start, newerStart: start + ct.TreeSize(len(records)),
		older: make(map[ct.DedupKey]Result, len(records)), newer: map[ct.DedupKey]Result{},
	}
	// In descending order, so that the lowest index wins where a key occurs twice.
	for i, record := range slices.Backward(records) {
		w.older[record.Key] = Result{Outcome: Unverified, Index: ct.LeafIndex(start) + ct.LeafIndex(i), Timestamp: record.Timestamp}
	}
	return w
}

func (w *window) get(key ct.DedupKey) (Result, bool) {
	result, isFound := w.newer[key]
	if !isFound {
		result, isFound = w.older[key]
	}
	return result, isFound
}

// add records the entry that follows all others.
func (w *window) add(key ct.DedupKey, result Result) {
	if len(w.newer) >= w.generationSize {
		clear(w.older)
		w.older, w.newer = w.newer, w.older
		w.start, w.newerStart = w.newerStart, ct.TreeSize(result.Index)
	}
	w.newer[key] = result
}
