package submit

import (
	"context"
	"fmt"

	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup"
)

// maxTailKeyCount bounds the keys that one search reads. A tailIndex retains about twice as many.
const maxTailKeyCount = 1 << 15

// tailIndex caches the keys of a shard's newest entries, which the deduplication index reads with a delay.
type tailIndex struct {
	shard    ct.ShardName
	readKeys KeyReader

	// lock guards results, which has the keys of the entries in [start, end).
	lock       *semaphore.Weighted
	start, end ct.TreeSize
	results    map[ct.DedupKey]dedup.Result
}

// findKey searches at least the entries in [start, end), which must be published. A hit is untrusted.
func (t *tailIndex) findKey(ctx context.Context, key ct.DedupKey, start, end ct.TreeSize) (dedup.Result, error) {
	if start >= end {
		return dedup.Result{}, nil
	}
	if end-start > maxTailKeyCount {
		return dedup.Result{}, fmt.Errorf("the deduplication index is %d entries behind the checkpoint", end-start)
	}
	if err := t.lock.Acquire(ctx, 1); err != nil {
		return dedup.Result{}, err
	}
	defer t.lock.Release(1)
	if t.results == nil || start < t.start || start > t.end || start-t.start > maxTailKeyCount {
		t.start, t.end, t.results = start, start, map[ct.DedupKey]dedup.Result{}
	}
	for t.end < end {
		records, err := t.readKeys(ctx, t.shard, ct.LeafIndex(t.end), int(end-t.end))
		if err != nil {
			return dedup.Result{}, err
		}
		if len(records) == 0 {
			return dedup.Result{}, fmt.Errorf("the write set returned no key for index %d", t.end)
		}
		for _, record := range records {
			if !t.results[record.Key].Found {
				t.results[record.Key] = dedup.Result{Found: true, Index: ct.LeafIndex(t.end), Timestamp: record.Timestamp}
			}
			t.end++
		}
	}
	return t.results[key], nil
}
