package dedup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// A partition is built in chunks: one key range, read from every segment and sorted in memory.
const (
	// preferredChunkKeys takes 48 MiB. Chunks grow up to maxChunkKeys so that they span
	// prefixesPerBlock, the unit in which a segment's keys are read from disk.
	preferredChunkKeys = 1 << 20
	maxChunkKeys       = 4 << 20
	prefixesPerBlock   = 256
	// Chunks up to maxSmallChunkKeys, as after a restart, do not wait for other shards' builds.
	maxSmallChunkKeys  = 128 << 10
	segmentReaderCount = 8
	warningInterval    = time.Minute
)

var errBuildObsolete = errors.New("the partition or the sealed size is no longer needed")

// maintainPartitions deletes released partitions and builds those that are
// behind the sealed size, until ctx ends or nothing is held.
func (r *replica) maintainPartitions(ctx context.Context, store *keystore.Store) error {
	// A failed Drop or Ingest was obsolete, or has ended ctx or the store's health.
	for ctx.Err() == nil && store.Health().Err() == nil {
		state, changed := r.getState()
		watermarks := store.Watermarks()
		behind := state.held & state.listTrusted(ct.MaxTreeSize) &^ watermarks.AtLeast(state.sealedSize)
		switch {
		case state.held == state.released:
			return errNothingHeld
		case state.released != 0:
			if store.Drop(state.released) == nil {
				r.updateState(func(next *replicaState) {
					next.held, next.released = next.held&^state.released|next.assigned, next.released&^state.released
					next.rewriteCount++
				})
			}
		case behind != 0:
			// The partition that needs the least work becomes usable first.
			partition := slices.MaxFunc(slices.Collect(behind.All()), func(a, b keystore.Partition) int {
				return cmp.Compare(watermarks[a], watermarks[b])
			})
			if r.buildPartition(ctx, store, partition, watermarks[partition], state.sealedSize) == nil {
				r.updateState(func(next *replicaState) { next.rewriteCount++ })
			}
		default:
			wait.Receive(ctx, changed.Done())
		}
	}
	return nil
}

// buildPartition indexes the sealed entries [start, end) of partition.
func (r *replica) buildPartition(ctx context.Context, store *keystore.Store, partition keystore.Partition, start, end ct.TreeSize) error {
	// Each build also costs fsyncs and a pass over the unsealed entries.
	if err := r.index.buildPacer.WaitIfCongested(ctx, ct.SegmentSize/2); err != nil {
		return err
	}
	prefixCount := choosePrefixesPerChunk(int(ct.LeafIndex(end).Segment() - ct.LeafIndex(start).Segment()))
	bounds, warnings := partition.KeyRange(), rate.Sometimes{Interval: warningInterval}
	return store.Ingest(ctx, partition, start, end, func(writeChunk func([]segment.IndexedKey) error) error {
		for first := int(bounds.First); first <= int(bounds.Last); {
			if state, _ := r.getState(); state.released.Contains(partition) || state.sealedSize < end {
				return errBuildObsolete
			}
			keyRange := segment.KeyRange{First: uint16(first), Last: uint16(min(first+prefixCount-1, int(bounds.Last)))}
			err := r.buildChunk(ctx, keyRange, start, end, writeChunk)
			if err == nil {
				first += prefixCount
				continue
			}
			if !wait.Sleep(ctx, retryInterval) {
				return ctx.Err()
			}
			warnings.Do(func() {
				r.logger.Warn("retrying the build of a deduplication partition", "partition", partition, "error", err)
			})
		}
		return nil
	})
}

// choosePrefixesPerChunk returns a power of two. A segment has one key per 2-byte prefix on average.
func choosePrefixesPerChunk(segmentCount int) int {
	keyCount := min(max(preferredChunkKeys, prefixesPerBlock*segmentCount), maxChunkKeys)
	return 1 << bits.Len(uint(keyCount/segmentCount/2))
}

// buildChunk passes the sorted entries [start, end) within keyRange to writeChunk.
func (r *replica) buildChunk(ctx context.Context, keyRange segment.KeyRange, start, end ct.TreeSize, writeChunk func([]segment.IndexedKey) error) error {
	expectedKeyCount := int(end-start) * (int(keyRange.Last-keyRange.First) + 1) >> 16
	if expectedKeyCount > maxSmallChunkKeys {
		if err := r.index.largeChunks.Acquire(ctx, 1); err != nil {
			return err
		}
		defer r.index.largeChunks.Release(1)
	}
	chunk, err := r.readSegments(ctx, keyRange, start, end, make([]segment.IndexedKey, 0, expectedKeyCount+expectedKeyCount/64))
	if err != nil {
		return err
	}
	sortKeys(chunk)
	r.index.metrics.builtKeys.Add(float64(len(chunk)))
	return writeChunk(chunk)
}

// readSegments appends the entries [start, end) within keyRange to chunk, in any order.
func (r *replica) readSegments(ctx context.Context, keyRange segment.KeyRange, start, end ct.TreeSize, chunk []segment.IndexedKey) ([]segment.IndexedKey, error) {
	var mutex sync.Mutex
	var startedCount atomic.Uint64
	group, ctx := errgroup.WithContext(ctx)
	for range segmentReaderCount {
		group.Go(func() error {
			for ctx.Err() == nil {
				index := ct.LeafIndex(start).Segment() + ct.SegmentIndex(startedCount.Add(1)-1)
				if index.End() > end {
					return nil
				}
				keys, err := r.index.options.Segments.ReadKeys(ctx, r.log.Name, index, keyRange)
				if err != nil {
					return fmt.Errorf("read keys of segment %d: %w", index, err)
				}
				mutex.Lock()
				for _, key := range keys {
					if ct.TreeSize(key.Index) >= start {
						chunk = append(chunk, key)
					}
				}
				mutex.Unlock()
				if err := r.index.buildPacer.WaitForBudget(ctx, len(keys)); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	err := group.Wait()
	return chunk, err
}

// sortKeys sorts by key and index. Keys are uniform, so a long list is first
// distributed in place by its 8 leading bits that vary.
func sortKeys(keys []segment.IndexedKey) {
	const minDistributedKeys, groupCount = 48, 256
	getPrefix := func(key *segment.IndexedKey) uint64 { return binary.BigEndian.Uint64(key.Key[:]) }
	var varyingBits uint64
	for i := range keys {
		varyingBits |= getPrefix(&keys[i]) ^ getPrefix(&keys[0])
	}
	if len(keys) < minDistributedKeys || varyingBits < groupCount {
		slices.SortFunc(keys, func(a, b segment.IndexedKey) int {
			return cmp.Or(bytes.Compare(a.Key[:], b.Key[:]), cmp.Compare(a.Index, b.Index))
		})
		return
	}
	shift := bits.Len64(varyingBits) - 8
	var bounds [groupCount + 1]int
	for i := range keys {
		bounds[getPrefix(&keys[i])>>shift%groupCount+1]++
	}
	for group := range groupCount {
		bounds[group+1] += bounds[group]
	}
	next := bounds
	for group := range groupCount {
		for next[group] < bounds[group+1] {
			source := next[group]
			target := &next[getPrefix(&keys[source])>>shift%groupCount]
			keys[source], keys[*target] = keys[*target], keys[source]
			*target++
		}
		if bounds[group+1]-bounds[group] > 1 {
			sortKeys(keys[bounds[group]:bounds[group+1]])
		}
	}
}
