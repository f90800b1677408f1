package cluster

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

func TestRestartedNodeKeepsADownNodeWithoutARecordDown(t *testing.T) {
	c := startCluster(t, 4)
	c.nodes[3].stop()
	c.waitForState(c.nodes[:3], "n4", topology.StateDown)
	c.wipeLock()
	cacheFile := c.copyCache(c.nodes[0], `"down"`)
	c.nodes[0].stop()

	// The time for a registration does not end during the test.
	c.downAfter = time.Minute
	c.nodes[0] = c.startNode(c.peers.Peers[0], cacheFile)
	c.waitUntil("n1 has read the lock", c.nodes[0].Synced)
	stopped, _ := c.nodes[0].FindNode("n4")
	require.Equal(t, topology.StateDown, stopped.State)

	c.downAfter = testDownAfter
	c.nodes[3] = c.startNode(c.peers.Peers[3], "")
	c.waitForState(c.nodes, "n4", topology.StateReady)
}

// The published table trails the lock's, so it may lack a node whose tombstone has already ended.
func TestCacheHasANodeThatJoinedAgainBeforeItIsPublished(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 4, testDownAfter)
	registry, err := c.newRegistry(c.peers.Peers[0], "")
	require.NoError(t, err)
	rejoined := record{Node: c.peers.Peers[3].Node, RemovalCount: 1, revision: 1}
	registry.table.applyRecord(rejoined, false)
	registry.removals.applyRecord(rejoined)
	require.NoError(t, registry.writeCache())

	known, err := registry.loadKnownNodes()
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(known, func(cached record) bool { return cached.Name == "n4" }))
}
