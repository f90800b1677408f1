package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
)

func TestDirectoryOfClusterWithOtherShardNamesIsRefused(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{NodeCount: 1})
	started, err := harness.Start(t.Context(), harness.Options{NodeCount: 1, Directory: t.TempDir(), Binaries: binaries})
	require.NoError(t, err)
	foreign, node := newFixture(t, started), cluster.Nodes[0]
	foreign.killNodes(foreign.Nodes...)
	cluster.killNodes(node)
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	require.NoError(t, os.CopyFS(node.DataDirectory, os.DirFS(foreign.Nodes[0].DataDirectory)))
	walDirectory := filepath.Join(node.DataDirectory, "wal")
	require.NoError(t, os.Rename(filepath.Join(walDirectory, foreign.Target.Logs[0].Name), filepath.Join(walDirectory, "other")))

	cluster.startNodes(node)
	cluster.waitUntil(func() error {
		if node.Process().IsAlive() {
			return errors.New("the node runs on another cluster's directory")
		}
		return nil
	})
	require.Contains(t, cluster.FormatLogs(10), "WAL belongs to log ID")
}
