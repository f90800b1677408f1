package dedup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// A store may come from another tree with the same log ID. Two trees that have diverged differ in their last entries,
// so a partition reports no miss, and is not extended, until it has the log's last entries below its watermark.

// limitWatermarks returns the sizes below which the misses of a store with these watermarks are true.
func (s replicaState) limitWatermarks(watermarks keystore.Watermarks) keystore.Watermarks {
	for partition := range watermarks {
		watermarks[partition] = min(watermarks[partition], s.trustedSizes[partition])
	}
	return watermarks
}

// listTrusted returns the partitions that are trusted up to size. During an import there is no log to compare them with.
func (s replicaState) listTrusted(size ct.TreeSize) keystore.PartitionSet {
	if !s.isCreated {
		return keystore.AllPartitions
	}
	return s.trustedSizes.AtLeast(size)
}

// checkLastEntries sets trustedSizes, until every partition is trusted or ctx ends.
func (r *replica) checkLastEntries(ctx context.Context, store *keystore.Store) {
	warnings, start := rate.Sometimes{Interval: warningInterval}, time.Now()
	for ctx.Err() == nil {
		state, changed := r.getState()
		if !state.isCreated || !state.hasCheckpoint {
			wait.Receive(ctx, changed.Done())
			continue
		}
		err := r.advanceTrustedSizes(ctx, store, state)
		if state, _ := r.getState(); state.listTrusted(ct.MaxTreeSize) == keystore.AllPartitions || !wait.Sleep(ctx, retryInterval) {
			return
		}
		if err != nil && time.Since(start) > writeSetTimeout {
			warnings.Do(func() { r.logger.Warn("retrying the comparison of the deduplication store with the log", "error", err) })
		}
		_ = r.readBounds(ctx) // After an error, the next pass has the same bounds.
	}
}

// advanceTrustedSizes trusts a partition that is ahead of the checkpoint only up to the checkpoint.
func (r *replica) advanceTrustedSizes(ctx context.Context, store *keystore.Store, state replicaState) (errs error) {
	watermarks := store.Watermarks()
	for _, watermark := range slices.Compact(slices.Sorted(slices.Values(watermarks[:]))) {
		trustedSize := ct.TreeSize(ct.MaxTreeSize)
		if watermark > state.checkpointSize {
			trustedSize = state.checkpointSize
		}
		partitions := watermarks.AtLeast(watermark) &^ watermarks.AtLeast(watermark+1) &^ state.trustedSizes.AtLeast(trustedSize)
		if partitions == 0 {
			continue
		}
		samples, err := r.readLastEntries(ctx, partitions, min(watermark, trustedSize))
		if err == nil {
			err = checkSamples(store, samples)
		}
		if errs = errors.Join(errs, err); err != nil || store.Health().Err() != nil {
			continue
		}
		r.updateState(func(state *replicaState) {
			for partition := range partitions.All() {
				state.trustedSizes[partition] = trustedSize
			}
		})
	}
	return errs
}

// readLastEntries returns the entries of partitions among the last preferredTailKeys below end, which is published.
// It omits those before the last segment boundary if there are any after it.
func (r *replica) readLastEntries(ctx context.Context, partitions keystore.PartitionSet, end ct.TreeSize) (samples []segment.IndexedKey, err error) {
	for first := end - min(end, preferredTailKeys); end > first && len(samples) == 0 && err == nil; {
		start := max(first, (end-1)/ct.SegmentSize*ct.SegmentSize)
		// The write set of a halted shard has bounds, but may serve no keys.
		state, _ := r.getState()
		if start >= state.sealedSize {
			samples, err = readUnsealedEntries(ctx, r.writeSet, r.log.Name, start, end)
		}
		if start < state.sealedSize || errors.Is(err, writeset.ErrSealed) {
			samples, err = r.readSealedEntries(ctx, partitions, ct.LeafIndex(start).Segment())
		}
		samples = slices.DeleteFunc(samples, func(sample segment.IndexedKey) bool {
			return ct.TreeSize(sample.Index) < start || ct.TreeSize(sample.Index) >= end || !partitions.Contains(keystore.PartitionOf(sample.Key))
		})
		end = start
	}
	return samples, err
}

func readUnsealedEntries(ctx context.Context, writeSet WriteSet, shard ct.ShardName, start, end ct.TreeSize) (keys []segment.IndexedKey, _ error) {
	ctx, cancel := context.WithTimeout(ctx, writeSetTimeout)
	defer cancel()
	for index := ct.LeafIndex(start); ct.TreeSize(index) < end; {
		entries, err := writeSet.ReadFilteredKeys(ctx, shard, index, int(end-ct.TreeSize(index)), protocol.AllKeys)
		if err != nil {
			return nil, err
		} else if len(entries) == 0 {
			return nil, fmt.Errorf("the write set did not return entry %d", index)
		}
		for _, entry := range entries {
			keys, index = append(keys, segment.IndexedKey{Key: entry.Key, Index: index, Timestamp: entry.Timestamp}), index+1
		}
	}
	return keys, nil
}

func (r *replica) readSealedEntries(ctx context.Context, partitions keystore.PartitionSet, index ct.SegmentIndex) (keys []segment.IndexedKey, _ error) {
	for partition := range partitions.All() {
		partitionKeys, err := r.index.options.Segments.ReadKeys(ctx, r.log.Name, index, partition.KeyRange())
		if err != nil {
			return nil, fmt.Errorf("read keys of segment %d: %w", index, err)
		}
		keys = append(keys, partitionKeys...)
	}
	return keys, nil
}
