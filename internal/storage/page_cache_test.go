package storage_test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestCachedTilesAreVerified(t *testing.T) {
	t.Parallel()
	node := newTestCluster(t, 3).nodes[0]
	writeCopies(0, node)
	node.start()
	file, err := os.Open(node.getPath(getID(0)))
	require.NoError(t, err)
	defer file.Close()
	if _, err := unix.Preadv2(int(file.Fd()), [][]byte{{0}}, 0, unix.RWF_NOWAIT); errors.Is(err, unix.EOPNOTSUPP) {
		t.Skip("the file system does not support RWF_NOWAIT")
	}
	tile := getID(0).GetDataTile(7)
	expected, err := node.store.ReadTile(t.Context(), testShard, tile)
	require.NoError(t, err)
	testutil.WaitUntil(t, waitTimeout, "the segment is open", func() bool {
		extent := node.store.ReadCachedTile(testShard, tile)
		if extent.Content != nil {
			require.Equal(t, segment.NewExtent(expected, true), extent)
		}
		return extent.Content != nil
	})
	require.Zero(t, node.store.ReadCachedTile(testShard, getID(1).GetDataTile(7)))
	node.corruptTile(tile)
	require.Zero(t, node.store.ReadCachedTile(testShard, tile))
}
