package dedup

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/pebblefs"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// sparseSegments has the first two keys of each range of syntheticSegments. From firstUnsorted on, they are in the wrong order.
type sparseSegments struct {
	firstUnsorted            ct.SegmentIndex
	readCount, unsortedCount atomic.Int64
}

func (s *sparseSegments) ReadKeys(ctx context.Context, shard ct.ShardName, index ct.SegmentIndex, keyRange segment.KeyRange) ([]segment.IndexedKey, error) {
	keys, err := syntheticSegments{}.ReadKeys(ctx, shard, index, segment.KeyRange{First: keyRange.First, Last: keyRange.First + 1})
	if index >= s.firstUnsorted {
		s.unsortedCount.Add(1)
		slices.Reverse(keys)
	} else {
		s.readCount.Add(1)
	}
	return keys, err
}

func TestBulkBuildReadsEachSegmentOnceAndResumesAfterARestart(t *testing.T) {
	const size, partitions = 2*batchEntries + 3*ct.SegmentSize, keystore.PartitionSet(0b11)
	filesystem := vfs.NewMem()
	startBuild := func(segments Segments) (*replica, *keystore.Store, func()) {
		index, err := New(Options{GetRequiredCopies: getRequiredCopies, Logs: []*ct.Log{testLog}, Segments: segments, WriteSet: &fakeLog{}})
		require.NoError(t, err)
		store, err := keystore.Open(keystore.Options{Directory: "store", FS: pebblefs.Adapt(filesystem)})
		require.NoError(t, err)
		r := newReplica(index, testLog, index.logs.Get(testLog.Name))
		r.store.Store(store)
		r.updateState(func(state *replicaState) { state.held, state.sealedSize = partitions, size })
		ctx, cancel := context.WithCancel(t.Context())
		var worker sync.WaitGroup
		worker.Go(func() { _ = r.maintainPartitions(ctx, store) })
		return r, store, func() { cancel(); worker.Wait(); require.NoError(t, store.Close()) }
	}
	var keys []ct.DedupKey
	for start := ct.LeafIndex(0); start < size; start += ct.SegmentSize {
		keys = append(keys, makeSyntheticKey(start).Key)
	}

	segments := &sparseSegments{firstUnsorted: batchEntries / ct.SegmentSize}
	r, store, stop := startBuild(segments)
	testutil.WaitUntil(t, waitTimeout, "the second batch is retried", func() bool {
		return store.Watermarks().Min(partitions) == batchEntries && segments.unsortedCount.Load() > 2*maxBuildReaders
	})
	result, err := r.lookup(keys[:1], (*keystore.Store).Lookup)
	require.NoError(t, err)
	require.False(t, result.matches[0].Found, "a partition is not searched during its bulk build")
	require.Zero(t, result.watermarks[0])
	stop()

	segments.firstUnsorted = segment.MaxCount
	r, store, stop = startBuild(segments)
	defer stop()
	testutil.WaitUntil(t, waitTimeout, "the build has finished", func() bool { return store.Watermarks().Min(partitions) == size })
	require.EqualValues(t, partitions.Len()*len(keys), segments.readCount.Load())
	result, err = r.lookup(keys, (*keystore.Store).Lookup)
	require.NoError(t, err)
	for i, match := range result.matches {
		expected := makeSyntheticKey(ct.LeafIndex(i) * ct.SegmentSize)
		require.Equal(t, keystore.Match{Found: true, Index: expected.Index, Timestamp: expected.Timestamp}, match)
	}
}
