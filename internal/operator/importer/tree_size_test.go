package importer

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/client/staticlog/synthetic/synthetictest"
	"navarretrust.example/tilelog/internal/commit/lock/locktest"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestRootsOf100BillionEntriesAreReadBeforeTheFenceAndSentInPages(t *testing.T) {
	t.Parallel()
	log := synthetictest.NewRootLog(1e11)
	var isFenced atomic.Bool
	source := func(ctx context.Context, path string) ([]byte, error) {
		if isFenced.Load() {
			t.Errorf("%s was read after the fence", path)
		}
		return log.ReadObject(ctx, path)
	}
	unsealed := testutil.Must(newTail(log.Head.Size))
	defer unsealed.close()
	require.NoError(t, unsealed.copySegmentRoots(t.Context(), testutil.Must(staticlog.OpenTree(t.Context(), source, log.Head, nil)), 4))
	isFenced.Store(true)

	var frontier tree.Frontier
	require.NoError(t, unsealed.writeChunks(func(chunk *protocolpb.Chunk) error {
		require.Less(t, proto.Size(chunk), chunkBytes+100)
		if chunk.Base != nil {
			require.EqualValues(t, frontier.Size()/ct.SegmentSize, chunk.Base.FirstSegment)
			frontier.Append(ct.SegmentLevel*ct.TileHeight, testutil.Must(ct.ParseHashes(chunk.Base.SegmentRoots))...)
		}
		require.EqualValues(t, frontier.Size(), chunk.Start)
		return nil
	}))
	require.Equal(t, log.Head, ct.TreeHead{Size: frontier.Size(), Root: frontier.Root()})
}

func TestStateHasFewKeysAndIncludesThoseOfEarlierReleases(t *testing.T) {
	t.Parallel()
	const segmentCount, earlierSegment = 1_500_000, 1_600_000
	etcd, log := locktest.Start(t).Etcd(), &ct.Log{}
	first := testutil.Must(loadState(t.Context(), etcd, log))
	testutil.Must(etcd.Put(t.Context(), first.prefix+"segment/1600000", ""))
	first.ownSegments.AddRange(0, segmentCount) // As if their calls were concurrent.
	for index := range ct.SegmentIndex(segmentCount) {
		if err := first.putSegment(t.Context(), index); err != nil {
			t.Fatal(err)
		}
	}
	resumed := testutil.Must(loadState(t.Context(), etcd, log))
	require.EqualValues(t, segmentCount+1, resumed.segments.GetCardinality())
	require.True(t, resumed.hasSegment(segmentCount-1) && resumed.hasSegment(earlierSegment))
	require.EqualValues(t, 24, testutil.Must(etcd.Get(t.Context(), first.prefix, clientv3.WithPrefix())).Count)
}
