package e2e

// The schedules about takeover, publication and write set changes.

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
	"navarretrust.example/tilelog/internal/testkit/harness/inject"
	"navarretrust.example/tilelog/internal/testkit/harness/network"
	"navarretrust.example/tilelog/internal/testkit/harness/scenario"
)

// requireCoveredReceipt logs chain through writer, and checks that reader's next checkpoint contains it.
func (cluster fixture) requireCoveredReceipt(writer, reader *harness.Node, chain [][]byte) {
	leafIndex := cluster.logChain(writer, chain)
	require.Greater(cluster.t, cluster.readCheckpoint(reader).TreeSize, leafIndex, "receipt from %s, checkpoint from %s", writer, reader)
}

// Nearest form: the sequencer replicates a tail that it cannot commit, and slow
// links widen the interval between the takeover's commit and its publication.
func TestSchedule04RetryOfAdoptedEntryIsCoveredByCheckpoint(t *testing.T) {
	cluster := startCluster(t, harness.Options{ExternalEtcd: true})
	nodeA, nodeB, nodeC := cluster.findRoles()
	cluster.Partition(cluster.Nodes, cluster.EtcdMembers)
	chains := cluster.submitRefusedChains(6, nodeA)
	cluster.killNodes(nodeA)
	cluster.SetLinks(nodeList{nodeB}, nodeList{nodeC}, network.Link{Delay: 50 * time.Millisecond})
	cluster.SetLinks(nodeList{nodeC}, nodeList{nodeB}, network.Link{Delay: 50 * time.Millisecond})
	cluster.Reconnect(cluster.Nodes, cluster.EtcdMembers)
	for _, chain := range chains {
		cluster.requireCoveredReceipt(nodeB, nodeC, chain)
	}
	cluster.startNodes(nodeA)
	cluster.requireRecovery()
}

// Nearest form: slow links delay publication to B and C, and keep the background
// pollers' queries in flight when each new request arrives.
func TestSchedule05CheckpointCoversReceiptDespiteQueryInFlight(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	nodeA, nodeB, nodeC := cluster.findRoles()
	cluster.SetLinks(nodeList{nodeA}, nodeList{nodeB}, network.Link{Delay: 10 * time.Millisecond})
	cluster.SetLinks(nodeList{nodeA, nodeB}, nodeList{nodeC}, network.Link{Delay: 80 * time.Millisecond})
	for range 3 {
		for _, writer := range cluster.Nodes {
			for _, reader := range cluster.Exclude(writer) {
				cluster.requireCoveredReceipt(writer, reader, cluster.issueChain())
			}
		}
	}
	cluster.requireRecovery()
}

// Nearest form: the isolated sequencer on C receives enough entries to complete
// a tile; how many it appends to its own replica depends on timing.
func TestSchedule06UncommittedFullTileIsNeverServed(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{})
	cluster.appendEntries(tileWidth - 1)
	nodeC, nodeA, nodeB := cluster.findRoles()
	cluster.IsolateNodes(nodeC)
	cluster.submitRefusedChains(4, nodeC)
	paths := []string{"tile/0/000", "tile/data/000"}
	for _, path := range paths {
		_, err := cluster.FetchBody(t.Context(), nodeC.GetShardURL(path))
		require.Error(t, err, "%s served the uncommitted %s", nodeC, path)
	}

	cluster.waitForWrites(nodeA, nodeB)
	cluster.HealNetwork()
	for _, path := range paths {
		actual := cluster.readPath(nodeC, path)
		require.Equal(t, cluster.readPath(nodeA, path), actual, path)
	}
	cluster.requireRecovery()
}

func TestSchedule08RepeatedEpochIsRefused(t *testing.T) {
	cluster := startCluster(t, harness.Options{ExternalEtcd: true})
	original, nodeB, nodeC := cluster.findRoles()
	snapshots := cluster.snapshotEtcd()
	cluster.IsolateNodes(original)
	cluster.waitForWrites(nodeB, nodeC)
	successor := cluster.findSequencer(nodeB, nodeC)

	// The lock loses the successor's epoch, which only one reachable member has promised.
	cluster.killNodes(cluster.EtcdMembers...)
	cluster.killNodes(successor)
	cluster.restoreSnapshots(disk.Copy, snapshots...)
	cluster.HealNetwork()
	cluster.startNodes(cluster.EtcdMembers...)
	cluster.waitForWrites(cluster.Exclude(successor)...)
	cluster.startNodes(successor)
	cluster.requireRecovery()
}

// The history check refuses any receipt or checkpoint with a future timestamp.
func TestSchedule15ClockAheadGivesNoFutureTimestamp(t *testing.T) {
	cluster := startCluster(t, harness.Options{NodeProgram: harness.FaultNode})
	nodeA, nodeB, nodeC := cluster.findRoles()
	require.NoError(t, nodeA.SetFaults(inject.Faults{ClockOffset: scenario.Year}))
	cluster.requireStableSequencer(nodeB)
	cluster.waitForWrites(nodeB, nodeC)
	cluster.verifyHistory()
}

// requireStableSequencer allows takeovers to settle, then checks that writes
// succeed through observer for five seconds under one sequencer.
func (cluster fixture) requireStableSequencer(observer *harness.Node) {
	cluster.waitForWrites(observer)
	time.Sleep(3 * time.Second)
	sequencers := map[string]bool{}
	for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		cluster.logChain(observer, cluster.issueChain())
		status, err := observer.ReadStatus(cluster.t.Context())
		require.NoError(cluster.t, err)
		sequencers[status.Shards[0].Sequencer] = true
	}
	require.Len(cluster.t, sequencers, 1)
}

func TestSchedule16PartialPartitionLeavesOneStableSequencer(t *testing.T) {
	t.Parallel()
	t.Run("candidates cannot reach each other", func(t *testing.T) {
		cluster := startCluster(t, harness.Options{})
		nodeA, nodeB, nodeC := cluster.findRoles()
		cluster.Partition(nodeList{nodeA}, nodeList{nodeB})
		cluster.requireStableSequencer(nodeC)
		cluster.requireRecovery()
	})
	t.Run("sequencer cannot reach the lock", func(t *testing.T) {
		cluster := startCluster(t, harness.Options{ExternalEtcd: true})
		nodeA, _, nodeC := cluster.findRoles()
		cluster.Partition(nodeList{nodeA}, cluster.EtcdMembers)
		cluster.requireStableSequencer(nodeC)
		cluster.requireRecovery()
	})
}

// Nearest form: the change adds a returning node to a write set of two, and the
// sequencer dies at several delays after that node starts.
func TestSchedule17SequencerDiesDuringWriteSetChange(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond, 1200 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			cluster := startCluster(t, harness.Options{})
			nodeA, nodeB, nodeC := cluster.findRoles()
			cluster.killNodes(nodeC)
			require.NoError(t, disk.Wipe(nodeC.DataDirectory))
			cluster.waitForWriteSetSize(2, nodeA, nodeB)
			sequencer := cluster.findSequencer(nodeA, nodeB)
			cluster.SetLinks(cluster.Nodes, cluster.Nodes, network.Link{Delay: 5 * time.Millisecond})
			cluster.startNodes(nodeC)
			time.Sleep(delay)
			cluster.restartNodes(sequencer)
			cluster.waitForWriteSetSize(3, cluster.Nodes...)
			cluster.requireRecovery()
		})
	}
}
