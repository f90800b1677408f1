package dedup

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
)

const (
	// batchEntries of the log have about a million keys of one partition, which take 48 MiB.
	batchEntries = 256 * ct.SegmentSize
	// A build of over minBulkEntries is a bulk build. Smaller ones, as after a restart, wait for no other, and take up to 100 MB together.
	minBulkEntries = 32 * ct.SegmentSize
	// maxBulkBuilds limits the bulk builds of a shard, and the batches and merges that all shards have in memory.
	maxBulkBuilds = 4
)

// listSearchable omits the partitions that have or await a bulk build. Their misses are too
// old to be of use, and each would read the disk once for every batch.
func (s replicaState) listSearchable(watermarks keystore.Watermarks) keystore.PartitionSet {
	return watermarks.AtLeast(s.sealedSize-min(s.sealedSize, minBulkEntries)) &^ s.building
}

// maintainPartitions deletes released partitions and builds those that are
// behind the sealed size, until ctx ends or nothing is held.
func (r *replica) maintainPartitions(ctx context.Context, store *keystore.Store) error {
	var bulkBuilds sync.WaitGroup
	defer bulkBuilds.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A failed Drop or build was obsolete, or has ended ctx or the store's health.
	for ctx.Err() == nil && store.Health().Err() == nil {
		state, changed := r.getState()
		watermarks := store.Watermarks()
		behind := state.held & state.listTrusted(ct.MaxTreeSize) &^ watermarks.AtLeast(state.sealedSize) &^ state.building
		// The partition that needs the least work becomes usable first.
		next := slices.MaxFunc(slices.Collect(cmp.Or(behind, keystore.AllPartitions).All()), func(a, b keystore.Partition) int {
			return cmp.Compare(watermarks[a], watermarks[b])
		})
		switch dropped := state.released &^ state.building; {
		case state.held == state.released:
			return errNothingHeld
		case dropped != 0:
			if store.Drop(dropped) == nil {
				r.updateState(func(state *replicaState) {
					state.held, state.released = state.held&^dropped|state.assigned, state.released&^dropped
					state.rewriteCount++
				})
			}
		case behind&state.listSearchable(watermarks) != 0:
			// A read from the bucket takes 100 ms, so the partitions do not wait for each other.
			var smallBuilds sync.WaitGroup
			for partition := range (behind & state.listSearchable(watermarks)).All() {
				smallBuilds.Go(func() {
					if r.buildSmallRange(ctx, store, partition, watermarks[partition], state.sealedSize) == nil {
						r.updateState(func(state *replicaState) { state.rewriteCount++ })
					}
				})
			}
			smallBuilds.Wait()
		case behind != 0 && state.building.Len() < maxBulkBuilds:
			r.updateState(func(state *replicaState) { state.building |= next.Set() })
			bulkBuilds.Go(func() {
				_ = r.buildInBulk(ctx, store, next, state.sealedSize)
				r.updateState(func(state *replicaState) { state.building &^= next.Set() })
			})
		default:
			wait.Receive(ctx, changed.Done())
		}
	}
	return nil
}

// buildSmallRange indexes the sealed entries [start, end) of partition as one run.
func (r *replica) buildSmallRange(ctx context.Context, store *keystore.Store, partition keystore.Partition, start, end ct.TreeSize) error {
	lists, err := r.newBatchReader(partition).readBatch(ctx, start, end)
	if err != nil {
		return err
	}
	return store.Ingest(ctx, partition, start, end, lists, r.index.newWriteWaiter(buildWork))
}

// buildInBulk leaves the last segment below sealedSize to a small build, so that the partition is not current before its
// batches are merged. A long build leaves enough for a second bulk build, which after a restart resumes the merge.
func (r *replica) buildInBulk(ctx context.Context, store *keystore.Store, partition keystore.Partition, sealedSize ct.TreeSize) error {
	reader := r.newBatchReader(partition)
	build := keystore.Build{
		Partition: partition, BatchEntries: batchEntries, Slots: r.index.buildSlots, Wait: r.index.newWriteWaiter(buildWork),
		ReadBatch: func(start, end ct.TreeSize) (keystore.KeyLists, error) { return reader.readBatch(ctx, start, end) },
	}
	build.End = sealedSize - ct.SegmentSize
	if store.Watermarks()[partition]+2*batchEntries < sealedSize {
		build.End -= minBulkEntries
	}
	return store.Build(ctx, build)
}
