package storage_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/segment"
)

func TestForeignSegmentIsNeverRead(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	node, tile := cluster.nodes[0], getID(0).GetDataTile(0)
	writeCopies(0, cluster.nodes...)
	cluster.startAll()
	node.waitUntilVerified()
	for _, other := range cluster.nodes {
		other.stop()
	}
	node.writeFile(getID(0), buildForeignSegment(t))
	cluster.etcd.isDown.Store(true) // The scrubber does not start.
	node.start()

	client := cluster.openClient(topology.RoleRead)
	for _, isWriteSetDown := range []bool{true, false} {
		cluster.isWriteSetDown.Store(isWriteSetDown)
		require.Never(t, func() bool { return node.store.ReadCachedTile(testShard, tile).Content != nil }, 200*time.Millisecond, 10*time.Millisecond)
		for _, store := range []*storage.Store{client, node.store} {
			_, err := store.ReadTile(t.Context(), testShard, tile)
			require.ErrorIs(t, err, storage.ErrUnavailable)
			_, err = store.ReadKeys(t.Context(), testShard, 0, segment.KeyRange{Last: 0xffff})
			require.ErrorIs(t, err, storage.ErrUnavailable)
		}
	}
	require.NoFileExists(t, node.getPath(getID(0)))
}

func TestOnlyVerifiedFilesAreReadWithoutTheWriteSet(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	scrubbed, copied, repaired := cluster.nodes[0], cluster.nodes[1], cluster.nodes[2]
	writeCopies(0, scrubbed, copied)
	cluster.startAll()
	cluster.waitForCopies(0, 3)
	for _, node := range cluster.nodes {
		node.waitUntilVerified()
		node.stop()
	}
	cluster.etcd.isDown.Store(true)
	cluster.isWriteSetDown.Store(true)
	tile := getID(0).GetDataTile(0)
	for _, node := range []*testNode{scrubbed, repaired} {
		node.start()
		checkTile(t, node.store, tile)
		node.stop()
	}

	// A restored directory may be that of another tree, together with its records.
	original := copied.directory
	copied.directory = t.TempDir()
	require.NoError(t, os.CopyFS(copied.directory, os.DirFS(original)))
	copied.start()
	defer copied.stop()
	_, err := copied.store.ReadTile(t.Context(), testShard, tile)
	require.ErrorIs(t, err, storage.ErrUnavailable)
	cluster.isWriteSetDown.Store(false)
	checkTile(t, copied.store, tile)
}
