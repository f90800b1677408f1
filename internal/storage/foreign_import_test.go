package storage_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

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

	allKeys := segment.KeyRange{Last: 0xffff}
	expected, err := cluster.nodes[1].store.ReadKeys(t.Context(), testShard, 0, allKeys)
	require.NoError(t, err)
	actual, err := cluster.nodes[0].store.ReadKeys(t.Context(), testShard, 0, allKeys)
	testutil.ExpectFailure(t, func(t require.TestingT) {
		require.True(t, err != nil || slices.Equal(expected, actual), "two nodes return different keys for segment 0")
	})
}
