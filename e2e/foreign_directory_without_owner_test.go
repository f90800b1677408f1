package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
)

// Earlier releases wrote no owner.json.
func TestForeignDirectoryWithoutOwnerFileIsRefused(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{NodeCount: 1})
	started, err := harness.Start(t.Context(), harness.Options{NodeCount: 1, Directory: t.TempDir(), Binaries: binaries})
	require.NoError(t, err)
	foreign, node := newFixture(t, started), cluster.Nodes[0]
	foreign.killNodes(foreign.Nodes...)
	cluster.killNodes(node)
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	require.NoError(t, os.CopyFS(node.DataDirectory, os.DirFS(foreign.Nodes[0].DataDirectory)))
	require.NoError(t, os.Remove(filepath.Join(node.DataDirectory, "owner.json")))
	walDirectory := filepath.Join(node.DataDirectory, "wal")
	require.NoError(t, os.Rename(filepath.Join(walDirectory, foreign.Target.Logs[0].Name), filepath.Join(walDirectory, "other")))

	cluster.startNodes(node)
	cluster.waitUntil(func() error {
		if status, _ := node.ReadStatus(t.Context()); node.Process().IsAlive() && !status.IsLockLeader {
			return errors.New("the node has neither exited nor started its lock")
		}
		return nil
	})
	require.False(t, node.Process().IsAlive(), "the node runs on another cluster's directory")
	require.NoFileExists(t, filepath.Join(node.DataDirectory, "owner.json"))
}
