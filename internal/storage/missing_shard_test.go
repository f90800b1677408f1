package storage_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/catalog"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestFirstNodeWithANewShardBecomesReady(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 5)
	var updated topology.NodeName
	cluster.configure = func(options *storage.Options) {
		if options.Name != updated {
			options.Logs = nil
		}
	}
	cluster.startAll()
	// Two of the five are not among the surveyors, whatever their names.
	for _, node := range cluster.nodes {
		for _, updated = range []topology.NodeName{node.Name, ""} {
			node.stop()
			node.start()
			node.waitUntilReady()
		}
	}
}

func TestRepairContinuesIfTheCoordinatorLacksTheShard(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 4)
	coordinator := placement.NewTable(cluster.peers.Nodes()).ChooseCoordinator(testLog.ID)
	require.NotEmpty(t, coordinator)
	cluster.configure = func(options *storage.Options) {
		if options.Name == coordinator {
			options.Logs = nil
		}
	}
	others := slices.DeleteFunc(slices.Clone(cluster.nodes), func(node *testNode) bool { return node.Name == coordinator })
	writeCopies(0, others[:2]...)
	cluster.startAll()
	cluster.waitForCopies(0, 3)
	client := cluster.openClient(topology.RoleRead)
	testutil.WaitUntil(t, waitTimeout, "the redundancy is reported", func() bool {
		redundancy, _ := client.ReadRedundancy(t.Context())
		return redundancy[testShard] == topology.Redundancy{3: 1}
	})
}

func TestNodeThatLacksTheShardStillCountsAsItsHolder(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	writeCopies(0, cluster.nodes...)
	cluster.startAll()
	cluster.nodes[0].stop()
	cluster.configure = func(options *storage.Options) { options.Logs = nil }
	cluster.nodes[0].start()
	remaining, err := cluster.openClient(topology.RoleRead).InspectNode(t.Context(), "n1")
	require.NoError(t, err)
	require.EqualValues(t, 1, remaining.CountAll())
}

func TestShardThatIsAddedAtRunTimeRecoversItsLostSegments(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	writeCopies(0, cluster.nodes...)
	cluster.startAll()
	node := cluster.nodes[0]
	node.waitUntilCataloged()
	node.wipe()
	cluster.configure = func(options *storage.Options) { options.Logs = nil }
	node.start()
	node.waitUntilReady()

	cluster.isWriteSetDown.Store(true) // No copy can be verified.
	require.NoError(t, node.store.AddShard(testLog, false))
	require.NotEmpty(t, node.store.Waiting())
	testutil.WaitUntil(t, waitTimeout, "the catalog has the loss", func() bool {
		return testutil.Must(catalog.ReadView(t.Context(), cluster.etcd, testLog.ID))[node.Name].Lost.Contains(0)
	})
	require.NotEmpty(t, node.store.Unverified())
	cluster.isWriteSetDown.Store(false)
	cluster.waitForCopies(0, 3)
}

func TestShardThatIsRemovedAtRunTimeKeepsItsSegmentsUntilTheirDeletion(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	writeCopies(0, cluster.nodes...)
	cluster.startAll()
	for _, node := range cluster.nodes {
		node.waitUntilCataloged()
	}
	for _, node := range cluster.nodes {
		node.store.RemoveShard(testLog)
		require.Empty(t, slices.Concat(node.store.Waiting(), node.store.Unverified()))
		require.True(t, node.holds(0))
		require.True(t, testutil.Must(catalog.ReadView(t.Context(), cluster.etcd, testLog.ID))[node.Name].Held.Contains(0))
	}
	require.NoError(t, cluster.openClient(pki.RoleOperator).DeleteLog(t.Context(), testLog.ID))
	require.Empty(t, cluster.listHolders(0))
}
