package dedup

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	prometheustest "github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/deduppb"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestWipedNodeWaitsForRequiredCopies(t *testing.T) {
	c := newCluster(t, 3)
	c.log.appendEntries(ct.SegmentSize + 10)
	c.startNodes(c.nodes...)
	c.waitUntilIndexed(c.nodes...)
	c.log.update(func() { c.log.areSegmentsUnusable = true })
	wipeNode := func(node *testNode) {
		node.stop()
		require.NoError(t, os.RemoveAll(node.directory))
		c.startNodes(node)
		c.waitUntilFound(node.Index)
	}

	wipeNode(c.nodes[0])
	testutil.WaitUntil(t, waitTimeout, "two other copies suffice", func() bool { return len(c.nodes[0].Waiting()) == 0 })
	wipeNode(c.nodes[1])
	c.nodes[1].getReplica().applyAssignment(t.Context(), c.client.assignments.Get(testLog.ID), true)
	if len(c.nodes[1].Waiting()) == 0 {
		t.Fatal("the node is not waiting although one copy is left")
	}
	c.log.update(func() { c.log.areSegmentsUnusable = false })
	c.waitUntilIndexed(c.nodes...)
	require.NoError(t, c.verifyReplicas(c.log.getSize()))
}

func TestRestartKeepsAnIntactStoreAndRebuildsACorruptOne(t *testing.T) {
	c := newCluster(t, 1)
	node := c.nodes[0]
	c.log.appendEntries(ct.SegmentSize + 10)
	for _, areSegmentsUnusable := range []bool{false, true} {
		c.log.update(func() { c.log.areSegmentsUnusable = areSegmentsUnusable })
		c.startNodes(node)
		c.waitUntilIndexed(node)
		node.stop()
	}
	runs, err := filepath.Glob(filepath.Join(node.directory, "*", "*.run"))
	if err != nil || len(runs) == 0 {
		t.Fatalf("found runs %v, error %v", runs, err)
	}
	for _, path := range runs {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		clear(content[len(content)/4 : len(content)/2])
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	c.log.update(func() { c.log.areSegmentsUnusable = false })
	c.startNodes(node)
	c.waitUntilFound(node.Index)
	c.waitUntilIndexed(node)
	require.NoError(t, c.verifyReplicas(c.log.getSize()))
}

func TestFormerHoldersServeUntilEveryNewTargetIsCurrent(t *testing.T) {
	c := newCluster(t, 8)
	oldNodes, newNodes := c.nodes[:1], c.nodes[1:]
	c.updateTable(func(i int, node *topology.Node) {
		if i >= len(oldNodes) {
			node.Roles = nil
		}
	})
	c.log.appendEntries(ct.SegmentSize + 10)
	c.startNodes(oldNodes...)
	c.waitUntilIndexed(oldNodes...)

	c.log.update(func() { c.log.areSegmentsUnusable = true })
	c.startNodes(newNodes...)
	c.updateTable(func(_ int, node *topology.Node) { node.Roles = []topology.Role{topology.RoleStorage} })
	c.log.appendEntries(100)
	c.waitUntilFound(c.client)
	if actual := c.client.InspectNode(t.Context(), "n1"); actual != (topology.Redundancy{0: keystore.PartitionCount}) {
		t.Fatalf("redundancy without n1 is %v, expected no other copy of any partition", actual)
	}

	c.log.update(func() { c.log.areSegmentsUnusable = false })
	testutil.WaitUntil(t, waitTimeout, "n1 has dropped its surplus", func() bool {
		c.log.appendEntries(1)
		c.lookupSample(c.client)
		state, _ := oldNodes[0].getReplica().getState()
		return state.held == state.assigned && state.held != keystore.AllPartitions
	})
	c.waitUntilIndexed(c.nodes...)
	require.NoError(t, c.verifyReplicas(c.log.getSize()))
}

func TestDrainedAndDownNodesAreReplaced(t *testing.T) {
	c := newCluster(t, 5)
	c.log.appendEntries(1000)
	c.startNodes(c.nodes...)
	c.waitUntilIndexed(c.nodes...)
	c.nodes[1].stop()
	c.updateTable(func(i int, node *topology.Node) {
		node.Draining = i == 0
		if i == 1 {
			node.State = topology.StateDown
		}
	})
	testutil.WaitUntil(t, waitTimeout, "n1 is drained", func() bool { return c.client.InspectNode(t.Context(), "n1") == topology.Redundancy{} })
	if entries, err := os.ReadDir(c.nodes[0].directory); err != nil || len(entries) != 0 {
		t.Errorf("drained directory has %v, error %v", entries, err)
	}
	c.waitUntilIndexed(c.nodes[2:]...)
	if actual, err := c.client.ReadRedundancy(t.Context(), testShard); err != nil || actual != (topology.Redundancy{3: keystore.PartitionCount}) {
		t.Errorf("redundancy is %v, error %v", actual, err)
	}
	require.NoError(t, c.verifyReplicas(1000))
}

func TestRebootCopiesNoPartition(t *testing.T) {
	c := newCluster(t, 5)
	rebooted, others := c.nodes[0], c.nodes[1:]
	setState := func(state topology.State, isRebooting bool) {
		c.updateTable(func(i int, node *topology.Node) {
			if i == 0 {
				node.State, node.IsRebooting = state, isRebooting
			}
		})
	}
	countBuiltKeys := func(nodes ...*testNode) (keyCount int) {
		for _, node := range nodes {
			keyCount += int(prometheustest.ToFloat64(node.metrics.builtKeys))
		}
		return keyCount
	}
	c.log.appendEntries(2 * ct.SegmentSize)
	c.startNodes(c.nodes...)
	c.waitUntilIndexed(c.nodes...)
	rebooted.stop()
	setState(topology.StateDown, true)
	builtBefore := countBuiltKeys(others...)
	c.log.appendEntries(ct.SegmentSize - 1)
	c.waitUntilIndexed(others...)
	c.waitUntilFound(c.client)
	require.Equal(t, topology.Redundancy{2: uint64(c.client.assignments.Get(testLog.ID).ListUsualPartitions("n1").Len())}, c.client.InspectNode(t.Context(), "n1"))

	c.log.appendEntries(1) // This seals the segment that the node has missed.
	setState(topology.StateReady, false)
	c.startNodes(rebooted)
	c.waitUntilIndexed(c.nodes...)
	require.Less(t, countBuiltKeys(rebooted), ct.SegmentSize)
	require.Less(t, countBuiltKeys(others...)-builtBefore, 100)
	require.NoError(t, c.verifyReplicas(c.log.getSize()))

	rebooted.stop()
	setState(topology.StateDown, true)
	c.waitUntilIndexed(others...)
	setState(topology.StateDown, false)
	c.waitUntilIndexed(others...)
	require.Equal(t, topology.Redundancy{3: keystore.PartitionCount}, testutil.Must(c.client.ReadRedundancy(t.Context(), testShard)))
}

func TestBuildIndexesAShardBeforeItsCreation(t *testing.T) {
	c := newCluster(t, 1)
	c.log.isAbsent = true
	c.log.appendEntries(ct.SegmentSize + 10)
	c.startNodes(c.nodes...)
	testutil.WaitUntil(t, waitTimeout, "the node is ready without the shard", func() bool { return len(c.nodes[0].Waiting()) == 0 })
	testutil.WaitUntil(t, waitTimeout, "the segment is indexed", func() bool {
		indexed, err := c.client.Build(t.Context(), testShard, ct.SegmentSize)
		return err == nil && indexed == ct.SegmentSize
	})
	// A target whose segment is never stored must not block the created shard.
	_, err := c.client.Build(t.Context(), testShard, 2*ct.SegmentSize)
	require.NoError(t, err)
	c.log.update(func() { c.log.isAbsent = false })
	c.waitUntilIndexed(c.nodes...)
	require.NoError(t, c.verifyReplicas(c.log.getSize()))
}

func TestDeleteLogRemovesOnlyUnconfiguredStores(t *testing.T) {
	c := newCluster(t, 1)
	retiredID := ct.LogID{1}
	path := getStorePath(c.nodes[0].directory, retiredID)
	require.NoError(t, os.Mkdir(path, 0o700))
	c.startNodes(c.nodes...)
	if err := c.client.DeleteLog(t.Context(), testLog.ID); status.Code(err) != codes.FailedPrecondition {
		t.Errorf("deleting a configured log returned %v", err)
	}
	if err := c.nodes[0].DeleteLog(t.Context(), retiredID); status.Code(err) != codes.PermissionDenied {
		t.Errorf("deleting with a node's certificate returned %v", err)
	}
	require.NoError(t, c.client.DeleteLog(t.Context(), retiredID))
	if _, err := os.Stat(path); !os.IsNotExist(err) {
		t.Errorf("Stat of the deleted store returned %v", err)
	}
}

func TestMalformedRequestsAreRefused(t *testing.T) {
	c := newCluster(t, 1)
	c.startNodes(c.nodes...)
	node, ctx, logID := c.client.connect("n1", peer.Repair), t.Context(), testLog.ID[:]
	errs := map[string]error{}
	_, errs["empty key"] = node.CheckKey(ctx, &deduppb.CheckKeyRequest{LogId: logID})
	_, errs["partial segment"] = node.Build(ctx, &deduppb.BuildRequest{LogId: logID, SealedSize: 1})
	_, errs["unknown partition"] = node.ComputeDigest(ctx, &deduppb.DigestRequest{LogId: logID, Partition: keystore.PartitionCount})
	_, errs["short log ID"] = node.DeleteLog(ctx, &deduppb.DeleteLogRequest{LogId: logID[1:]})
	for name, err := range errs {
		if status.Code(err) != codes.InvalidArgument {
			t.Errorf("%s: got %v, expected InvalidArgument", name, err)
		}
	}
	for _, length := range []int{keyLength + 1, (maxLookupKeys + 1) * keyLength} {
		request := &deduppb.LookupRequest{LogId: logID, Keys: make([]byte, length)}
		err := c.client.options.Pool.Link("n1", lookupLink).Invoke(ctx, request, &deduppb.LookupResponse{}, 0)
		require.ErrorContains(t, err, fmt.Sprintf("keys has %d bytes", length))
	}
}

func TestNewerFormatIsRefusedAndKept(t *testing.T) {
	path := filepath.Join(t.TempDir(), "v2-00")
	require.NoError(t, os.Mkdir(path, 0o700))
	if _, err := New(Options{GetRequiredCopies: getRequiredCopies, Directory: filepath.Dir(path)}); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Errorf("New returned %v", err)
	}
	_, err := os.Stat(path)
	require.NoError(t, err)
}

func TestStoreOfAnAbandonedImportIsDiscarded(t *testing.T) {
	c := newCluster(t, 1)
	c.log.isAbsent, c.segments = true, syntheticSegments{}
	c.startNodes(c.nodes...)
	testutil.WaitUntil(t, waitTimeout, "the other tree is indexed", func() bool {
		indexed, err := c.client.Build(t.Context(), testShard, ct.SegmentSize)
		return err == nil && indexed == ct.SegmentSize
	})
	store := c.nodes[0].getReplica().store.Load()
	c.log.update(func() { c.log.isAbsent = false })
	c.log.appendEntries(200)
	testutil.WaitUntil(t, waitTimeout, "the store is replaced", func() bool { return c.nodes[0].getReplica().store.Load() != store })
	c.waitUntilFound(c.client)
}
