package dedup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	// maxBuildReaders, over the builds of a shard, read 4 million keys a second from a bucket that answers in 130 ms on average.
	maxBuildReaders = 128
	warningInterval = time.Minute
)

var errBuildObsolete = errors.New("the partition or the sealed size is no longer needed")

// batchReader reads the keys of one partition from the segments.
type batchReader struct {
	replica   *replica
	partition keystore.Partition
	warnings  rate.Sometimes
}

func (r *replica) newBatchReader(partition keystore.Partition) *batchReader {
	return &batchReader{replica: r, partition: partition, warnings: rate.Sometimes{Interval: warningInterval}}
}

// readBatch returns the entries [start, end). end is a segment boundary.
func (b *batchReader) readBatch(ctx context.Context, start, end ct.TreeSize) (keystore.KeyLists, error) {
	first := ct.LeafIndex(start).Segment()
	lists := make(keystore.KeyLists, ct.LeafIndex(end).Segment()-first)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxBuildReaders)
	for i := range lists {
		group.Go(func() (err error) {
			lists[i], err = b.readSegment(ctx, first+ct.SegmentIndex(i))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if start%ct.SegmentSize != 0 {
		lists[0] = slices.DeleteFunc(slices.Clone(lists[0]), func(key segment.IndexedKey) bool { return ct.TreeSize(key.Index) < start })
	}
	for _, keys := range lists {
		b.replica.index.metrics.builtKeys.Add(float64(len(keys)))
	}
	return lists, nil
}

// readSegment retries until it has valid keys, the build is obsolete, or ctx ends.
func (b *batchReader) readSegment(ctx context.Context, index ct.SegmentIndex) ([]segment.IndexedKey, error) {
	r, x := b.replica, b.replica.index
	for {
		if state, _ := r.getState(); state.released.Contains(b.partition) || state.sealedSize < index.End() {
			return nil, errBuildObsolete
		}
		if err := x.waitForTurn(ctx, buildWork, ct.SegmentSize/keystore.PartitionCount); err != nil {
			return nil, err
		}
		if err := r.buildReaders.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		keys, err := x.options.Segments.ReadKeys(ctx, r.log.Name, index, b.partition.KeyRange())
		r.buildReaders.Release(1)
		if err == nil {
			err = checkKeys(b.partition, index, keys)
		}
		if err == nil {
			return keys, nil
		}
		if !wait.Sleep(ctx, retryInterval) {
			return nil, ctx.Err()
		}
		b.warnings.Do(func() {
			r.logger.Warn("retrying the build of a deduplication partition", "partition", b.partition, "segment", index, "error", err)
		})
	}
}

// checkKeys keeps a wrong list from becoming a fault of the store.
func checkKeys(partition keystore.Partition, index ct.SegmentIndex, keys []segment.IndexedKey) error {
	for i := range keys {
		key := &keys[i]
		if keystore.PartitionOf(key.Key) != partition || key.Index.Segment() != index {
			return fmt.Errorf("entry %d with key %x does not belong to partition %d of segment %d", key.Index, key.Key, partition, index)
		}
		if i > 0 && cmp.Or(bytes.Compare(keys[i-1].Key[:], key.Key[:]), cmp.Compare(keys[i-1].Index, key.Index)) >= 0 {
			return fmt.Errorf("entry %d with key %x follows entry %d with key %x", key.Index, key.Key, keys[i-1].Index, keys[i-1].Key)
		}
	}
	return nil
}
