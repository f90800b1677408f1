package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/operator/dev"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
)

// runRecover runs `tilelog recover` for all shards.
func (cluster fixture) runRecover(arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(cluster.t.Context(), 2*harness.RecoveryTimeout)
	defer cancel()
	output, err := cluster.RunCommand(ctx, append([]string{"recover", "--operator", cluster.GetBundles().OperatorDirectory()}, arguments...)...)
	cluster.logStep("recover: %s", output)
	return output, err
}

// snapshotEtcd saves all external etcd members at one instant.
func (cluster fixture) snapshotEtcd() []*disk.Snapshot {
	cluster.killNodes(cluster.EtcdMembers...)
	snapshots := cluster.takeSnapshots(cluster.EtcdMembers...)
	cluster.startNodes(cluster.EtcdMembers...)
	cluster.waitForWrites(cluster.Nodes...)
	return snapshots
}

func TestExternalEtcdOutageRefusesWritesAndServesReads(t *testing.T) {
	cluster := startCluster(t, harness.Options{ExternalEtcd: true})
	leafIndex := cluster.logChain(cluster.Nodes[0], cluster.issueChain())
	cluster.killNodes(cluster.EtcdMembers...)
	cluster.requireRefusals(cluster.Nodes...)
	for _, node := range cluster.Nodes {
		treeSize := cluster.readCheckpoint(node).TreeSize
		require.Greater(t, treeSize, leafIndex)
		require.NotEmpty(t, cluster.readEdgeTiles(node, treeSize))
	}
	cluster.startNodes(cluster.EtcdMembers...)
	cluster.requireRecovery()
}

func TestExternalEtcdRestoredFromSnapshotIsRolledForward(t *testing.T) {
	t.Parallel()
	for name, restartCount := range map[string]int{"nodes keep running": 0, "nodes restart": 3} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, harness.Options{ExternalEtcd: true})
			snapshots := cluster.snapshotEtcd()
			cluster.killNodes(cluster.EtcdMembers...)
			cluster.restartNodes(cluster.Nodes[:restartCount]...)
			cluster.restoreSnapshots(disk.Copy, snapshots...)
			cluster.startNodes(cluster.EtcdMembers...)
			cluster.requireRecovery()
			require.Regexp(t, "(?i)lock.*roll(ed )?back", cluster.FormatLogs(1000))
		})
	}
}

func TestExternalEtcdWipedNeedsRecover(t *testing.T) {
	cluster := startCluster(t, harness.Options{ExternalEtcd: true})
	cluster.killNodes(cluster.EtcdMembers...)
	for _, member := range cluster.EtcdMembers {
		require.NoError(t, disk.Wipe(member.DataDirectory))
	}
	cluster.startNodes(cluster.EtcdMembers...)
	cluster.requireRefusals(cluster.Nodes...)
	// Storage knows the log ID, so creation has no effect.
	ctx, cancel := context.WithTimeout(t.Context(), harness.RecoveryTimeout)
	defer cancel()
	require.NoError(t, dev.CreateShards(ctx, cluster.GetBundles(), "n1"))
	cluster.submitRefusedChains(3, cluster.Nodes...)

	_, err := cluster.runRecover()
	require.NoError(t, err)
	cluster.requireRecovery()
}

func TestMachineLostDuringColdStartNeedsRecover(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	lost, second, third := cluster.findRoles()
	cluster.killNodes(cluster.Nodes...)
	cluster.startNodes(second, third)
	cluster.requireRefusals(second, third)

	_, err := cluster.runRecover()
	require.NoError(t, err)
	cluster.waitForWrites(second, third)
	require.NoError(t, disk.Wipe(lost.DataDirectory))
	cluster.startNodes(lost)
	cluster.requireRecovery()
}

func TestReadyWhileTheLockHasNoRecord(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{ExternalEtcd: true})
	cluster.appendEntries(20)
	cluster.killNodes(cluster.EtcdMembers...)
	for _, member := range cluster.EtcdMembers {
		require.NoError(t, disk.Wipe(member.DataDirectory))
	}
	cluster.startNodes(cluster.EtcdMembers...)
	time.Sleep(5 * time.Second)
	node := cluster.Nodes[0]
	cluster.killNodes(node)
	require.NoError(t, disk.Wipe(node.DataDirectory))
	cluster.startNodes(node)
	output, err := cluster.runOperator(20*time.Second, "node", "wait", node.Name)
	require.Error(t, err, "the empty member is ready")
	require.Contains(t, output, "tilelog recover")

	_, err = cluster.runRecover()
	require.NoError(t, err)
	cluster.waitUntilReady(node)
	require.GreaterOrEqual(t, cluster.logChain(node, cluster.issueChain()), int64(20))
}
