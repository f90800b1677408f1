package storage_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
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
