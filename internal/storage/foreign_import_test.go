package storage_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestForeignSegmentIsNotReadDuringAnImport(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	cluster.configure = func(options *storage.Options) { options.WriteSet = uncreatedShard{} }
	cluster.nodes[0].writeFile(getID(0), buildForeignSegment(t))
	writeCopies(0, cluster.nodes[1:]...)
	cluster.startAll()

	readKeys := func(store *storage.Store) (keys []segment.IndexedKey) {
		testutil.WaitUntil(t, time.Minute, "the keys are read", func() bool {
			var err error
			keys, err = store.ReadKeys(t.Context(), testShard, 0, segment.KeyRange{Last: 0xffff})
			return err == nil
		})
		return keys
	}
	expected := readKeys(cluster.nodes[1].store)
	require.NotEmpty(t, expected)
	for _, store := range []*storage.Store{cluster.nodes[0].store, cluster.openClient(topology.RoleRead)} {
		for range 4 {
			require.True(t, slices.Equal(expected, readKeys(store)), "two nodes return different keys for segment 0")
		}
	}
}

// countingShard counts the calls of the reads whose context has it as a key. It answers their ReadBounds once all have read the root.
type countingShard struct {
	uncreatedShard
	remainingReaderCount, checkCount atomic.Int64
	allStarted                       chan struct{}
}

func (s *countingShard) ReadTile(ctx context.Context, name ct.ShardName, tile ct.Tile) ([]byte, error) {
	if ctx.Value(s) != nil && s.remainingReaderCount.Add(-1) == 0 {
		close(s.allStarted)
	}
	return s.uncreatedShard.ReadTile(ctx, name, tile)
}

func (s *countingShard) ReadBounds(ctx context.Context, name ct.ShardName) (sealed, published ct.TreeSize, err error) {
	if ctx.Value(s) != nil {
		s.checkCount.Add(1)
		<-s.allStarted
	}
	return s.uncreatedShard.ReadBounds(ctx, name)
}

func TestConcurrentReadsOfAnImportedSegmentShareOneCheck(t *testing.T) {
	t.Parallel()
	const readerCount = 16
	shard := &countingShard{allStarted: make(chan struct{})}
	shard.remainingReaderCount.Store(readerCount)
	cluster := newTestCluster(t, 1)
	cluster.configure = func(options *storage.Options) { options.WriteSet, options.WriteSetSize = shard, 1 }
	writeCopies(0, cluster.nodes...)
	cluster.startAll()

	var readers errgroup.Group
	for range readerCount {
		readers.Go(func() error {
			_, err := cluster.nodes[0].store.ReadKeys(context.WithValue(t.Context(), shard, true), testShard, 0, segment.KeyRange{Last: 0xffff})
			return err
		})
	}
	require.NoError(t, readers.Wait())
	require.EqualValues(t, 1, shard.checkCount.Load())
}
