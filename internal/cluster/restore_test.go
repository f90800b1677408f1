package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// snapshotLock makes the next wipeLock restore the present table.
func (c *testCluster) snapshotLock() {
	for _, pair := range testutil.Must(c.etcd.Load().Get(c.t.Context(), tablePrefix, clientv3.WithPrefix())).Kvs {
		testutil.Must(c.etcd.Load().Put(c.t.Context(), "wiped"+string(pair.Key), string(pair.Value)))
	}
}

func (c *testCluster) readRecord(name string) record {
	stored := testutil.Must(c.etcd.Load().Get(c.t.Context(), tablePrefix+name)).Kvs[0]
	decoded := testutil.Must(decodeRecord(string(stored.Key), stored.Value))
	decoded.revision = stored.ModRevision
	return decoded
}

func TestDrainAndRemovalOutlastRestoreOfLock(t *testing.T) {
	for name, restartsNodes := range map[string]bool{"running nodes": false, "restarted nodes": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 5)
			c.snapshotLock()
			require.NoError(t, c.nodes[0].SetDraining(t.Context(), "n4", true))
			c.nodes[3].stop()
			c.removeNode(c.nodes[4])
			var cacheFiles []string
			for _, node := range c.nodes[:3] {
				if cacheFile := c.copyCache(node, `"n5":true`); restartsNodes {
					cacheFiles = append(cacheFiles, cacheFile)
					node.stop()
				}
			}
			c.wipeLock()
			for i, cacheFile := range cacheFiles {
				c.nodes[i] = c.startNode(c.peers.Peers[i], cacheFile)
			}
			c.waitUntil("the lock has both changes", func() bool { return c.readRecord("n4").Draining && c.readRecord("n5").Removed })
			c.waitForNode(c.nodes[:3], "n5", "absent", func(node topology.Node) bool { return node.Name == "" })

			require.NoError(t, c.nodes[1].SetDraining(t.Context(), "n4", false))
			c.waitForNode(c.nodes[:3], "n4", "in service", func(node topology.Node) bool { return !node.Draining })
			c.nodes[4] = c.startNode(c.peers.Peers[4], "")
			c.waitForState(c.nodes[:3], "n5", topology.StateReady)
		})
	}
}

func TestRemovedSeedStaysRemovedWithoutLock(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 4, testDownAfter)
	c.startNodes()
	c.waitForState(c.nodes, "n4", topology.StateReady)
	c.removeNode(c.nodes[3])
	cacheFile := c.copyCache(c.nodes[0], `"n4":true`)
	c.nodes[0].stop()
	_, isListed := testutil.Must(c.newRegistry(c.peers.Peers[0], cacheFile)).FindNode("n4")
	require.False(t, isListed)
}

func TestCloneWithAddressOfItsOriginalExits(t *testing.T) {
	c := startCluster(t, 3)
	original := c.nodes[2]
	clone := c.peers.Add("n3", original.peer.Roles...)
	clone.Address = original.peer.Address
	// The clone skips Admit, whose probes fail while its network is down.
	registry, result := testutil.Must(c.newRegistry(clone, "")), make(chan error, 1)
	go func() { result <- registry.Run(t.Context()) }()
	select {
	case err := <-result:
		require.ErrorIs(t, err, ErrClone)
	case <-time.After(30 * testDownAfter):
		t.Fatal("the clone keeps running")
	}
	require.Equal(t, original.BootID(), c.readRecord("n3").BootID)
}

func TestRestoreOfLockDoesNotDrainNodeThatWasAddedAgain(t *testing.T) {
	restored := record{Node: topology.Node{Draining: true}, DrainCount: 1, revision: 7}
	merged, isChanged := record{RemovalCount: 1}.mergeDecisions(restored)
	require.Equal(t, record{RemovalCount: 1, revision: 7}, merged)
	require.True(t, isChanged)
}

func TestDrainOutlastsColdStartWithEmptyDisk(t *testing.T) {
	for name, emptyIndex := range map[string]int{"drained node is empty": 3, "drained node stays stopped, and another is empty": 2} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 4)
			require.NoError(t, c.nodes[0].SetDraining(t.Context(), "n4", true))
			var cacheFiles []string
			for _, node := range c.nodes[:emptyIndex] {
				cacheFiles = append(cacheFiles, c.copyCache(node, `"drain_counts":`))
			}
			for _, node := range c.nodes {
				node.stop()
			}
			c.wipeLock()
			for i, cacheFile := range append(cacheFiles, "") {
				c.nodes[i] = c.startNode(c.peers.Peers[i], cacheFile)
			}
			running := c.nodes[:emptyIndex+1]
			c.waitForState(running, c.peers.Peers[emptyIndex].Name, topology.StateReady)
			c.waitForNode(running, "n4", "draining", func(node topology.Node) bool { return node.Draining })
			require.True(t, c.readRecord("n4").Draining)

			require.NoError(t, c.nodes[0].SetDraining(t.Context(), "n4", false))
			c.waitForNode(running, "n4", "in service", func(node topology.Node) bool { return node.Name == "n4" && !node.Draining })
		})
	}
}

func TestRestoredTombstoneKeepsLaterDrain(t *testing.T) {
	c := startCluster(t, 4)
	c.removeNode(c.nodes[3])
	c.snapshotLock()
	c.nodes[3] = c.startNode(c.peers.Peers[3], "")
	c.waitForState(c.nodes, "n4", topology.StateReady)
	require.NoError(t, c.nodes[0].SetDraining(t.Context(), "n4", true))
	c.waitForNode(c.nodes, "n4", "draining", func(node topology.Node) bool { return node.Draining })
	c.wipeLock()
	c.waitUntil("the lock has n4 again", func() bool { return !c.readRecord("n4").Removed })
	require.True(t, c.readRecord("n4").Draining)
}
