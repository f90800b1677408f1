package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// See journal/bug-stale-cache-lists-removed-node.md.
func TestSyncedNodeWithAStaleCacheOmitsARemovedNode(t *testing.T) {
	c := startCluster(t, 4)
	beforeRemoval := c.copyCache(c.nodes[0], `"n4"`)
	c.removeNode(c.nodes[3])
	afterRemoval := c.copyCache(c.nodes[1], `"n4":true`)
	for _, node := range c.nodes {
		node.stop()
	}
	c.wipeLock()
	c.downAfter = time.Hour // It prolongs the time before the tombstone is written again.
	for i, cacheFile := range []string{beforeRemoval, afterRemoval, ""} {
		c.nodes[i] = c.startNode(c.peers.Peers[i], cacheFile)
	}
	c.waitUntil("both nodes have read the lock", func() bool { return c.nodes[0].Synced() && c.nodes[1].Synced() })
	_, isListed := c.nodes[0].FindNode("n4")
	testutil.ExpectFailure(t, func(t require.TestingT) { require.False(t, isListed) })
}

func TestCacheFromBeforeARemovalAndTheLossOfAllDisksOmitsTheRemovedNode(t *testing.T) {
	c := startCluster(t, 4)
	beforeRemoval := c.copyCache(c.nodes[0], `"n4"`)
	c.removeNode(c.nodes[3])
	for _, node := range c.nodes {
		node.stop()
	}
	c.wipeLock()
	for i, cacheFile := range []string{beforeRemoval, "", ""} {
		c.nodes[i] = c.startNode(c.peers.Peers[i], cacheFile)
	}
	var isListed bool
	c.waitUntil("the node has dropped n4 or marked it down", func() bool {
		var removed topology.Node
		removed, isListed = c.nodes[0].FindNode("n4")
		return c.nodes[0].Synced() && (!isListed || removed.State == topology.StateDown)
	})
	_, isListedWithoutCache := c.nodes[1].FindNode("n4")
	require.False(t, isListedWithoutCache)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.False(t, isListed) })
}
