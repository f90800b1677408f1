package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// The lock was wiped and the nodes that know the shard are late, so it seems not to be created at first.
func TestLossesAreAssessedAgainOnceShardIsKnownToExist(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	cluster.configure = waitForSilentPeers
	cluster.isExistenceUnknown.Store(true)
	emptied, holder := cluster.nodes[0], cluster.nodes[2]
	writeCopies(0, holder)
	cluster.nodes[1].start()
	emptied.start()
	testutil.WaitUntil(t, waitTimeout, "the node serves", func() bool { return len(emptied.store.Waiting()) == 0 })
	require.NotEmpty(t, emptied.store.Unverified())

	cluster.sealedSize.Store(ct.SegmentSize)
	cluster.isExistenceUnknown.Store(false)
	holder.start()
	emptied.waitUntilVerified()
	require.GreaterOrEqual(t, len(cluster.listHolders(0)), 2)
}
