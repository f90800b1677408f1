package storage_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestFileStaysVerifiedAfterChown(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	node := cluster.nodes[0]
	writeCopies(0, cluster.nodes...)
	var stat unix.Statx_t
	require.NoError(t, unix.Statx(unix.AT_FDCWD, node.getPath(getID(0)), 0, unix.STATX_BTIME, &stat))
	if stat.Mask&unix.STATX_BTIME == 0 {
		t.Skip("the file system has no creation times")
	}
	cluster.startAll()
	node.waitUntilVerified()
	for _, other := range cluster.nodes {
		other.stop()
	}
	require.NoError(t, os.Chown(node.getPath(getID(0)), os.Getuid(), -1))
	cluster.etcd.isDown.Store(true)
	cluster.isWriteSetDown.Store(true)
	node.start()
	checkTile(t, node.store, getID(0).GetDataTile(0))
}
