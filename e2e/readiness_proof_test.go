package e2e

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
)

// editConfiguration changes the node's file, and returns a function that reverts the change.
func (cluster fixture) editConfiguration(node *harness.Node, edit func(*config.Node)) (revert func()) {
	original, err := os.ReadFile(node.GetConfigFile())
	require.NoError(cluster.t, err)
	configuration, err := config.Load(node.GetConfigFile())
	require.NoError(cluster.t, err)
	edit(configuration)
	require.NoError(cluster.t, configuration.Save(node.GetConfigFile()))
	return func() { require.NoError(cluster.t, os.WriteFile(node.GetConfigFile(), original, 0o600)) }
}

func removeFirstShard(configuration *config.Node) { configuration.Shards = configuration.Shards[1:] }

// requireNotReady checks the node's own state for 3 s from when it has opened its data directory.
func (cluster fixture) requireNotReady(node *harness.Node) {
	cluster.waitForStatus(nodeList{node}, "a boot ID", func(status harness.Status) bool { return status.BootID != "" })
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		status, _ := node.ReadStatus(cluster.t.Context())
		require.NotEqual(cluster.t, "ready", status.GetState(node), status.Text)
	}
}

func (cluster fixture) createShardAt(index int) {
	_, err := cluster.runOperator(time.Minute, "shard", "create", cluster.Target.Logs[index].Name)
	require.NoError(cluster.t, err)
}

// After a power cut, a member returns with the disk and the file from before a shard was added.
func TestRestoredMachineIsNotReadyInAnyBootOrder(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{NodeCount: 5, ShardCount: 2, ExternalEtcd: true, SkipCreation: true})
	restored, members, others := cluster.Nodes[0], cluster.Nodes[1:3], cluster.Nodes[3:]
	cluster.setWriteSetSize(3)
	cluster.restartNodes(cluster.Nodes...)
	cluster.waitUntilReady(cluster.Nodes...)
	cluster.createShardAt(1)
	snapshots := cluster.takeSnapshots(restored)
	cluster.createShardAt(0)
	cluster.waitForWriteSet(restored, "n1", "n2", "n3")
	cluster.appendEntries(10)

	revertConfiguration := cluster.editConfiguration(restored, removeFirstShard)
	for _, bootOrder := range [][2]nodeList{{others, members}, {members, others}} {
		cluster.killNodes(cluster.Nodes...)
		cluster.restoreSnapshots(disk.BlockLevel, snapshots...)
		cluster.startNodes(restored)
		for _, group := range bootOrder {
			cluster.startNodes(group...)
			cluster.waitForStatus(nodeList{restored}, "the missing shard to be named", func(status harness.Status) bool {
				require.NotEqual(t, "ready", status.GetState(restored), status.Text)
				return strings.Contains(status.Text, "which its configuration lacks")
			})
		}
	}
	revertConfiguration()
	cluster.restartNodes(restored)
	cluster.requireRecovery()
}

// After a power cut, the lock predates the shard, one member's file lacks it, and another member is empty.
func TestEmptyMemberIsNotReadyBesideOldConfiguration(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{ShardCount: 2, ExternalEtcd: true, SkipCreation: true})
	outdated, emptied, late := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	cluster.killNodes(cluster.EtcdMembers...)
	lockSnapshots := cluster.takeSnapshots(cluster.EtcdMembers...)
	cluster.startNodes(cluster.EtcdMembers...)
	cluster.createShardAt(0)
	cluster.appendEntries(10)

	cluster.killNodes(cluster.Nodes...)
	cluster.killNodes(cluster.EtcdMembers...)
	cluster.restoreSnapshots(disk.Copy, lockSnapshots...)
	revertConfiguration := cluster.editConfiguration(outdated, removeFirstShard)
	require.NoError(t, disk.Wipe(emptied.DataDirectory))
	cluster.startNodes(cluster.EtcdMembers...)
	cluster.startNodes(outdated, emptied)
	cluster.waitForStatus(nodeList{outdated, emptied}, "the node to read the lock", func(status harness.Status) bool {
		return status.BootID != "" && !strings.Contains(status.Text, "the lock, to ")
	})
	cluster.requireNotReady(emptied)
	// In its second boot, the journal no longer lists the shard.
	cluster.restartNodes(outdated)
	cluster.requireNotReady(emptied)
	cluster.startNodes(late)
	cluster.requireNotReady(emptied)

	revertConfiguration()
	cluster.restartNodes(outdated)
	cluster.waitForStatus(nodeList{outdated}, "a boot ID", func(status harness.Status) bool { return status.BootID != "" })
	cluster.waitUntil(func() error {
		_, err := cluster.runOperator(time.Minute, "recover", cluster.Target.Logs[0].Name)
		return err
	})
	cluster.requireRecovery()
}

// A rolling restart that adds a shard must not wait for stopped nodes.
func TestUncreatedShardDelaysOnlyReadiness(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{NodeCount: 5, ExternalEtcd: true, SkipCreation: true})
	running := cluster.Nodes[:3]
	cluster.setWriteSetSize(3)
	cluster.killNodes(cluster.Nodes...)
	cluster.startNodes(running...)
	for _, node := range running {
		cluster.waitForStatus(nodeList{node}, "the state serving", func(status harness.Status) bool { return status.GetState(node) == "serving" })
	}
	cluster.requireNotReady(running[0])
	cluster.startNodes(cluster.Nodes[3])
	cluster.waitUntilReady(cluster.Nodes[:4]...)
}
