package storage_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/catalog"
	"navarretrust.example/tilelog/internal/storage/storagepb"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func (c *testCluster) waitForRedundancy(store *storage.Store, expected topology.Redundancy) {
	c.t.Helper()
	testutil.WaitUntil(c.t, waitTimeout, "the coordinator reports the expected redundancy", func() bool {
		actual, err := store.ReadRedundancy(c.t.Context())
		return err == nil && actual[testShard] == expected
	})
}

func TestCopiesOfDestroyedNodeAreReplacedAfterCatalogIsWiped(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 4)
	writeCopies(0, cluster.nodes[:3]...)
	cluster.startAll()
	cluster.nodes[0].wipe()
	cluster.wipeCatalog()
	cluster.waitForCopies(0, 3)
	testutil.WaitUntil(t, waitTimeout, "the catalog lists the new holders", func() bool {
		view, err := catalog.ReadView(t.Context(), cluster.etcd, testLog.ID)
		return err == nil && slices.Equal(slices.Sorted(slices.Values(view.FindHolders(0))), []topology.NodeName{"n2", "n3", "n4"})
	})
	cluster.waitForRedundancy(cluster.nodes[1].store, topology.Redundancy{3: 1})
	cluster.nodes[3].stop()
	cluster.waitForRedundancy(cluster.nodes[1].store, topology.Redundancy{2: 1})

	var exported []float64
	for _, node := range cluster.nodes[1:3] {
		families, err := node.metrics.Gather()
		require.NoError(t, err)
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				if family.GetName() == "tilelog_segments" {
					exported = append(exported, metric.GetGauge().GetValue())
				}
			}
		}
	}
	if expected := []float64{0, 0, 1, 0}; !slices.Equal(exported, expected) {
		t.Fatalf("tilelog_segments is %v over all nodes, expected %v", exported, expected)
	}
}

func TestDrainMovesCopiesAway(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 4)
	draining, observer, spare := cluster.nodes[0], cluster.nodes[1], cluster.nodes[3]
	writeCopies(0, cluster.nodes[:3]...)
	cluster.startAll()
	inspect := func() topology.Redundancy {
		remaining, err := observer.store.InspectNode(t.Context(), draining.Name)
		require.NoError(t, err)
		return remaining
	}
	spare.stop()
	cluster.nodes[2].stop()
	draining.updateRow(func(row *topology.Node) { row.Draining = true })
	testutil.WaitUntil(t, waitTimeout, "removal is reported to leave one copy", func() bool { return inspect() == topology.Redundancy{1: 1} })

	cluster.nodes[2].start()
	spare.start()
	testutil.WaitUntil(t, waitTimeout, "the drain is complete", func() bool { return inspect().CountAll() == 0 && !draining.holds(0) })
	if holders := cluster.listHolders(0); !slices.Equal(holders, cluster.nodes[1:]) {
		t.Fatalf("segment has %d holders after the drain, expected the three other nodes", len(holders))
	}
}

func TestNewNodeReceivesItsShare(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 4)
	const segmentCount = 3
	for index := range ct.SegmentIndex(segmentCount) {
		writeCopies(index, cluster.nodes[:3]...)
	}
	cluster.startAll()
	// Which segment the node receives depends on the order of the catalog records.
	hasCopy := func() bool { return slices.ContainsFunc([]ct.SegmentIndex{0, 1, 2}, cluster.nodes[3].holds) }
	testutil.WaitUntil(t, waitTimeout, "the empty node has a copy", hasCopy)
	for index := range ct.SegmentIndex(segmentCount) {
		cluster.waitForCopies(index, 3)
	}
	require.True(t, hasCopy(), "the new copy was removed as surplus")
}

func TestRemovalNeverLeavesFewerThanThreeCopies(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 4)
	cluster.configure = disableRepair
	writeCopies(0, cluster.nodes...)
	cluster.startAll()
	remove := func(pool *peer.Pool, name topology.NodeName) error {
		request := &storagepb.RemoveRequest{Segment: storagepb.EncodeID(getID(0)), RetainedHolders: []string{"n1", "n2", "n3", "n4"}}
		_, err := storagepb.NewSegmentsClient(pool.Conn(name, peer.Repair)).Remove(t.Context(), request)
		return err
	}
	if err := remove(cluster.peers.Add("reader", topology.RoleRead).Pool, "n1"); status.Code(err) != codes.PermissionDenied {
		t.Fatalf("Remove from a read node returned %v, expected PermissionDenied", err)
	}
	var group sync.WaitGroup
	for _, node := range cluster.nodes {
		group.Go(func() { _ = remove(node.Pool, node.Name) })
	}
	group.Wait()
	for _, node := range cluster.nodes {
		_ = remove(node.Pool, node.Name)
	}
	if copyCount := len(cluster.listHolders(0)); copyCount != 3 {
		t.Fatalf("%d copies remain after every node was told to remove its own, expected 3", copyCount)
	}
}

func TestRebootCopiesNoSegmentUntilItsAllowanceEnds(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 4)
	rebooting, spare := cluster.nodes[0], cluster.nodes[3]
	writeCopies(0, cluster.nodes[:3]...)
	cluster.startAll()
	cluster.waitForRedundancy(spare.store, topology.Redundancy{3: 1})
	rebooting.updateRow(func(row *topology.Node) { row.IsRebooting = true })
	rebooting.stop()
	cluster.waitForRedundancy(spare.store, topology.Redundancy{2: 1})
	time.Sleep(repairDelay + observationPeriod)
	require.False(t, spare.holds(0))

	rebooting.updateRow(func(row *topology.Node) { row.IsRebooting = false })
	cluster.waitForRedundancy(spare.store, topology.Redundancy{3: 1})
}

func TestEmptiedNodeReceivesItsOwnSegments(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 6)
	cluster.configure = disableRepair
	// Placement by itself would choose other nodes for most of these segments.
	for index := range ct.SegmentIndex(3) {
		writeCopies(index, cluster.nodes[:3]...)
	}
	cluster.startAll()
	cluster.nodes[0].wipe()
	cluster.nodes[0].start()
	cluster.nodes[0].waitUntilReady()
	for index := range ct.SegmentIndex(3) {
		cluster.waitForCopies(index, 3)
		require.True(t, cluster.nodes[0].holds(index), "segment %d", index)
	}
}
