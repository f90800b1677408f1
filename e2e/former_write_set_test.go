package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
)

// setWriteSetSize edits the configuration of a five-node cluster and of its operator.
func (cluster fixture) setWriteSetSize(size int) {
	require.NoError(cluster.t, cluster.EditConfigurations(func(node *config.Node) { node.WriteSetSize = size }))
	path := filepath.Join(cluster.GetBundles().OperatorDirectory(), config.OperatorFile)
	content, err := os.ReadFile(path)
	require.NoError(cluster.t, err)
	require.NoError(cluster.t, os.WriteFile(path, bytes.Replace(content, []byte("write_set_size: 5"), fmt.Append(nil, "write_set_size: ", size), 1), 0o600))
}

// requireNoFork submits a chain for up to 30 s, and fails if it gets an index that before covers.
func (cluster fixture) requireNoFork(node *harness.Node, before harness.Checkpoint) harness.Response {
	response := cluster.submitUntil(node, cluster.issueChain(), 30*time.Second)
	if index, _ := parseReceipt(response); response.StatusCode == http.StatusOK {
		require.GreaterOrEqual(cluster.t, index, before.TreeSize, "the log has forked")
	}
	return response
}

// Three nodes, the embedded lock, and one stale disk in the whole schedule.
func TestFormerPairAfterRecover(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"wipe", "copy", "wipe-mirror", "block-level"} {
		t.Run(variant, func(t *testing.T) {
			cluster := startIdleCluster(t, harness.Options{})
			n1, n2, n3 := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
			if variant == "wipe-mirror" {
				cluster.MirrorMode = config.MirrorAsynchronous // A synchronous write set does not shrink to two.
				mirror, _, _ := cluster.startMirror()
				cluster.configureEvidence(config.OutsideEvidence{Mirror: mirror})
				cluster.restartNodes(cluster.Nodes...)
				cluster.waitUntilReady(cluster.Nodes...)
			}
			cluster.appendEntries(10)
			snapshots := cluster.takeSnapshots(n1)
			cluster.killNodes(n3)
			cluster.waitForWriteSet(n1, "n1", "n2")
			cluster.waitForWrites(n1)
			cluster.killNodes(n2)
			if variant == "block-level" {
				snapshots = cluster.takeSnapshots(n1) // No head on n2 can prove a rollback to this state.
			}
			cluster.startNodes(n3)
			output, err := cluster.runOperator(time.Minute, "recover")
			require.Error(t, err, "n1 alone gave the pair a successor, of which n2 cannot know")
			require.Contains(t, output, "empty data directory")
			cluster.requireRefusals(n1, n3)

			// With n2's consent, the write set becomes n1 and n3.
			cluster.startNodes(n2)
			cluster.waitForWriteSet(n1, "n1", "n2", "n3")
			cluster.waitUntilReady(cluster.Nodes...)
			cluster.killNodes(cluster.Nodes...)
			cluster.startNodes(n1, n3)
			_, err = cluster.runOperator(time.Minute, "recover")
			require.NoError(t, err)
			cluster.waitForWriteSet(n1, "n1", "n3")
			cluster.waitUntilReady(n1, n3)
			for range 20 {
				cluster.logChain(n1, cluster.issueChain())
			}
			before := cluster.readCheckpoint(n1)

			cluster.killNodes(n1, n3)
			switch variant {
			case "copy":
				cluster.restoreSnapshots(disk.Copy, snapshots...)
			case "block-level":
				cluster.restoreSnapshots(disk.BlockLevel, snapshots...)
			default:
				require.NoError(t, disk.Wipe(n1.DataDirectory))
			}
			cluster.startNodes(n1, n2)
			cluster.requireNoFork(n2, before)
			cluster.startNodes(n3)
			require.Equal(t, http.StatusOK, cluster.requireNoFork(n2, before).StatusCode)
		})
	}
}

func TestLostMemberOfPairIsReplacedByEmptyNode(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	n1, n2, n3 := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	cluster.killNodes(n3)
	cluster.waitForWriteSet(n1, "n1", "n2")
	cluster.killNodes(n2)
	require.NoError(t, disk.Wipe(n2.DataDirectory))
	cluster.startNodes(n2, n3)
	cluster.requireRecovery()
}

// Five nodes, write_set_size 3, an external lock, and one stale disk at a time.
func TestFormerWriteSetAfterLockRestore(t *testing.T) {
	t.Parallel()
	for _, method := range []disk.RestoreMethod{disk.BlockLevel, disk.Copy} {
		t.Run(string(method), func(t *testing.T) {
			cluster := startIdleCluster(t, harness.Options{NodeCount: 5, ExternalEtcd: true, SkipCreation: true})
			n1, n2, n3 := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
			cluster.setWriteSetSize(3)
			cluster.restartNodes(cluster.Nodes...)
			cluster.waitUntilReady(cluster.Nodes...)
			_, err := cluster.runOperator(time.Minute, "shard", "create", cluster.Target.Logs[0].Name)
			require.NoError(t, err)
			cluster.waitForWriteSet(n3, "n1", "n2", "n3")
			cluster.appendEntries(10)

			// The nightly backup: etcd first, then the volumes at one instant.
			cluster.killNodes(cluster.EtcdMembers...)
			lockSnapshots := cluster.takeSnapshots(cluster.EtcdMembers...)
			cluster.killNodes(cluster.Nodes...)
			snapshots := cluster.takeSnapshots(n1, n2, n3)
			cluster.startNodes(cluster.EtcdMembers...)
			cluster.startNodes(cluster.Nodes...)
			cluster.waitUntilReady(cluster.Nodes...)

			// Two outages of over 10 s move the write set. Each node is restored alone.
			cluster.killNodes(n1)
			cluster.waitForWriteSet(n3, "n2", "n3", "n4")
			cluster.killNodes(n2)
			cluster.waitForWriteSet(n3, "n3", "n4", "n5")
			for index, node := range (nodeList{n1, n2}) {
				cluster.restoreSnapshots(method, snapshots[index])
				cluster.startNodes(node)
				_, err := cluster.runOperator(time.Minute, "node", "wait", node.Name)
				require.NoError(t, err)
			}
			cluster.appendEntries(20)
			_, err = cluster.runOperator(time.Minute, "status", "--wait", "30s")
			require.NoError(t, err)
			before := cluster.readCheckpoint(n3)

			// A power cut. etcd and one disk are restored, and every node starts.
			cluster.killNodes(cluster.Nodes...)
			cluster.killNodes(cluster.EtcdMembers...)
			cluster.restoreSnapshots(disk.Copy, lockSnapshots...)
			cluster.restoreSnapshots(method, snapshots[2])
			cluster.startNodes(cluster.EtcdMembers...)
			cluster.startNodes(cluster.Nodes...)
			require.Equal(t, http.StatusOK, cluster.requireNoFork(n3, before).StatusCode)
		})
	}
}
