package dedup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	// sampleCostBytes is about what one block of keys and one lookup read.
	sampleCostBytes = 32 << 10
	// prefixesPerBlock is the unit in which a segment's keys are read from disk.
	prefixesPerBlock = 256
	// maxSampleRetryInterval applies while a segment or the write set stays unavailable.
	maxSampleRetryInterval = time.Minute
)

// checkLaterEntries discards a store whose keys leave the log's history after its first entries. Foreign keys
// come from whole segments or from a tail, so it compares one entry of each segment, and every unsealed entry.
func (r *replica) checkLaterEntries(ctx context.Context, store *keystore.Store) {
	watermarks := store.Watermarks()
	end, delay := slices.Max(watermarks[:]), retryInterval
	for start := ct.LeafIndex(0); ct.TreeSize(start) < end && ctx.Err() == nil; {
		samples, next, err := r.readSamples(ctx, start, watermarks)
		if err == nil {
			err = checkSamples(store, samples)
		}
		if err == nil {
			start, delay = next, retryInterval
		} else if wait.Sleep(ctx, delay) {
			delay = min(2*delay, maxSampleRetryInterval)
		}
	}
}

// readSamples returns some of the entries in [start, next). A watermark must exceed start.
func (r *replica) readSamples(ctx context.Context, start ct.LeafIndex, watermarks keystore.Watermarks) (samples []segment.IndexedKey, next ct.LeafIndex, err error) {
	if err := r.index.options.Scheduler.WaitForTurn(ctx, scheduler.Verification, scheduler.ConvertBytes(sampleCostBytes)); err != nil {
		return nil, 0, err
	}
	if state, _ := r.getState(); ct.TreeSize(start) >= state.sealedSize {
		entries, err := r.writeSet.ReadFilteredKeys(ctx, r.log.Name, start, preferredTailKeys, protocol.AllKeys)
		for i, entry := range entries {
			samples = append(samples, segment.IndexedKey{Key: entry.Key, Index: start + ct.LeafIndex(i)})
		}
		if !errors.Is(err, writeset.ErrSealed) {
			return samples, start + ct.LeafIndex(len(entries)), err
		}
	}
	// Each partition and each of its blocks may have been read from another copy.
	partitions := slices.Collect(watermarks.AtLeast(ct.TreeSize(start) + 1).All())
	partition := partitions[rand.N(len(partitions))]
	bounds := partition.KeyRange()
	first := bounds.First + rand.N((bounds.Last-bounds.First)/prefixesPerBlock+1)*prefixesPerBlock
	keys, err := r.index.options.Segments.ReadKeys(ctx, r.log.Name, start.Segment(), segment.KeyRange{First: first, Last: first + prefixesPerBlock - 1})
	for _, key := range keys {
		if ct.TreeSize(key.Index) < watermarks[partition] && (samples == nil || key.Index > samples[0].Index) {
			samples = []segment.IndexedKey{key}
		}
	}
	return samples, ct.LeafIndex(start.Segment().End()), err
}

// checkSamples discards store if it misses one of samples, which are in the log.
func checkSamples(store *keystore.Store, samples []segment.IndexedKey) error {
	keys := make([]ct.DedupKey, len(samples))
	for i, sample := range samples {
		keys[i] = sample.Key
	}
	lookUpKeys := store.LookupInBackground
	if len(keys) > 1 {
		// The keys of a tail share the pages of the newest runs, which would otherwise be read again for each key.
		lookUpKeys = func(keys []ct.DedupKey) ([]keystore.Match, keystore.Watermarks, error) {
			return store.Lookup(keystore.AllPartitions, keys)
		}
	}
	matches, watermarks, err := lookUpKeys(keys)
	if err != nil {
		return err
	}
	for i, sample := range samples {
		if !matches[i].Found && ct.TreeSize(sample.Index) < watermarks[keystore.PartitionOf(sample.Key)] {
			store.ReportCorruption(fmt.Errorf("key %x of entry %d is missing", sample.Key, sample.Index))
			break
		}
	}
	return nil
}
