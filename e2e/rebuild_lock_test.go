package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
)

func TestRebuildWithSurvivingExternalLockNamesTheRemedy(t *testing.T) {
	cluster, source := startIdleCluster(t, harness.Options{ExternalEtcd: true}), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(source, ct.CheckpointPath), cluster.readPath(cluster.Nodes[0], ct.CheckpointPath), 0o600))
	cluster.killNodes(cluster.Nodes...)
	for _, node := range cluster.Nodes {
		require.NoError(t, disk.Wipe(node.DataDirectory))
	}
	cluster.startNodes(cluster.Nodes...)
	_, err := cluster.runOperator(2*time.Minute, "import", "cutover", "--read-only", cluster.Target.Logs[0].Name, source)
	require.ErrorContains(t, err, "a new, empty external lock")
}
