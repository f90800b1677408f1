package storage_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/catalog"
	"navarretrust.example/tilelog/internal/storage/disk"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/storagepb"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestIntactTilesAreReadFromDamagedCopiesOnLowRankedNodes(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 12)
	cluster.configure = disableRepair
	table := placement.NewTable(cluster.Nodes())
	selectNodes := func(names ...topology.NodeName) []*testNode {
		return slices.DeleteFunc(slices.Clone(cluster.nodes), func(node *testNode) bool { return !slices.Contains(names, node.Name) })
	}
	holders := selectNodes(table.Rank(getID(0))[9:]...)
	for index, node := range holders {
		writeCopies(0, node)
		node.corruptTile(getID(0).GetDataTile(index))
		// An earlier boot has verified the root.
		files, err := disk.Open(disk.Options{Directory: node.directory, LogIDs: []ct.LogID{testLog.ID}})
		require.NoError(t, err)
		require.NoError(t, files.VerifyRoot(getID(0), getRoot(t, 0)))
	}
	cluster.isWriteSetDown.Store(true) // Without the root, the segment is not rebuilt.
	for _, node := range cluster.nodes {
		node.start()
	}
	testutil.WaitUntil(t, waitTimeout, "the catalog lists every copy as lost", func() bool {
		view, err := catalog.ReadView(t.Context(), cluster.etcd, testLog.ID)
		return err == nil && !slices.ContainsFunc(holders, func(node *testNode) bool {
			inventory, found := view[node.Name]
			return !found || inventory.Lost.IsEmpty()
		})
	})
	coordinator := selectNodes(placement.NewTable(cluster.Nodes()).ChooseCoordinator(testLog.ID))[0]
	coordinator.stop()
	cluster.configure = func(*storage.Options) {}
	coordinator.start()
	locator := storagepb.NewCoordinatorClient(coordinator.Pool.Conn(coordinator.Name, peer.Read))
	testutil.WaitUntil(t, waitTimeout, "the coordinator has read the catalog", func() bool {
		_, err := locator.Locate(t.Context(), storagepb.EncodeID(getID(0)))
		return err == nil
	})
	reader := cluster.openClient(topology.RoleRead)
	for index := range holders {
		checkTile(t, reader, getID(0).GetDataTile(index))
	}
}
