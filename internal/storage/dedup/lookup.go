package dedup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
)

const (
	// lookupTickInterval is the hedge delay of the local disk, and the resolution of the other delays.
	lookupTickInterval = 25 * time.Millisecond
	// lookupTimeout leaves a submission time for a second attempt.
	lookupTimeout = 700 * time.Millisecond
	maxLookupKeys = 1 << 16
)

// ErrUnavailable reports that no replica answered. It is transient.
var ErrUnavailable = errors.New("no replica of the deduplication index answered")

// Result is the answer for one key.
type Result struct {
	// Found reports a hit, which is untrusted until the caller has verified the
	// inclusion of the entry at Index with Timestamp.
	Found     bool
	Index     ct.LeafIndex
	Timestamp ct.Timestamp
	// Watermark is, for a miss, a tree size below which no entry has the key.
	Watermark ct.TreeSize

	source *source
}

// Lookup returns one Result for each key. If no replica of a key's partition is
// both reachable and current, its Result has the highest watermark found, possibly
// 0, and the other keys are unaffected. Any error is retryable.
func (x *Index) Lookup(ctx context.Context, shard ct.ShardName, keys []ct.DedupKey) ([]Result, error) {
	if _, err := x.findLogID(shard); err != nil || len(keys) == 0 {
		return nil, err
	}
	started := time.Now()
	defer func() { x.metrics.lookupSeconds.Observe(time.Since(started).Seconds()) }()
	if results := x.LookupInMemory(shard, keys); results != nil {
		return results, nil
	}
	log := x.logs.Get(shard)
	l := &lookup{
		index: x, log: log, route: x.getRoute(log), keys: keys, results: make([]Result, len(keys)),
		knownSize: x.options.WriteSet.LatestCheckpoint(shard).Size, progress: make(chan struct{}, 1),
	}
	ticker := time.NewTicker(lookupTickInterval)
	defer ticker.Stop()
	defer x.hedgingLookup.CompareAndSwap(l, nil)

	for hasTicked := false; ; {
		l.mergeFinishedAttempts()
		unresolved := l.listUnresolved()
		if unresolved == 0 {
			l.demoteOvertaken()
			break
		} else if l.age >= lookupTimeout {
			break
		}
		if hasTicked {
			l.startAttempts(unresolved & l.listHedgeable())
		} else {
			l.startAttempts(unresolved &^ l.listPending())
		}
		if unresolved&l.listPending() == 0 {
			break
		}
		select {
		case <-l.progress:
			hasTicked = false
		case <-ticker.C:
			hasTicked = true
			l.age += lookupTickInterval
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
		}
	}
	if !slices.ContainsFunc(l.results, func(result Result) bool { return result.source != nil }) {
		return nil, errors.Join(ErrUnavailable, l.lastErr)
	}
	return l.results, nil
}

// LookupInMemory returns nil unless the local replica is current and can answer
// without waiting for its disk. Such a lookup needs no hedge, and so no goroutine or timer.
func (x *Index) LookupInMemory(shard ct.ShardName, keys []ct.DedupKey) []Result {
	log := x.logs.Get(shard)
	if log == nil {
		return nil
	}
	r := x.replicas.Find(log.id)
	if r == nil {
		return nil
	}
	local, store := r.localSource, r.store.Load()
	state, _ := r.getState()
	isElsewhere := func(partitions keystore.PartitionSet) bool {
		return slices.ContainsFunc(keys, func(key ct.DedupKey) bool { return !partitions.Contains(keystore.PartitionOf(key)) })
	}
	if !state.isCreated || store == nil || isElsewhere(state.assigned) || local.getPenalty() > 0 {
		return nil
	}
	matches, watermarks, err := store.LookupCached(state.listSearchable(store.Watermarks()), keys)
	if err != nil || isElsewhere(r.computeCurrent(&state, &watermarks)) {
		return nil
	}
	r.recordLookups(len(keys))
	watermarks = state.limitWatermarks(watermarks)
	results := make([]Result, len(keys))
	for i, match := range matches {
		results[i] = newResult(match, watermarks[keystore.PartitionOf(keys[i])], local)
	}
	return results
}

func newResult(match keystore.Match, watermark ct.TreeSize, origin *source) Result {
	return Result{Found: match.Found, Index: match.Index, Timestamp: match.Timestamp, Watermark: watermark, source: origin}
}
