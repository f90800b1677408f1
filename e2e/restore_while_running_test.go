package e2e

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
)

// The operator copies the backups into all data directories first, and restarts the nodes afterwards.
func TestRestoreBeforeRestartHalts(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{})
	cluster.appendEntries(5)
	snapshots := cluster.takeSnapshots(cluster.Nodes...)
	cluster.appendEntries(5)
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Process().Pause())
	}
	for _, node := range cluster.Nodes {
		require.NoError(t, os.Rename(node.DataDirectory, node.DataDirectory+".previous"))
		require.NoError(t, os.Mkdir(node.DataDirectory, 0o700))
	}
	cluster.restoreSnapshots(disk.Copy, snapshots...)
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Process().Resume())
	}
	cluster.waitForStatus(cluster.Nodes, "a request for a restart", func(status harness.Status) bool {
		return strings.Contains(status.Text, "replaced while the node was running")
	})
	cluster.stopNodes(cluster.Nodes...)
	cluster.startNodes(cluster.Nodes...)
	cluster.waitUntil(func() error {
		for _, node := range cluster.Nodes {
			if status, _ := node.ReadStatus(t.Context()); strings.Contains(status.Text, "shard is halted") {
				return nil
			}
		}
		return errors.New("no node reports a halt")
	})
	cluster.submitRefusedChains(3, cluster.Nodes...)
}
