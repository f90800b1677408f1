package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMirrorWithMissingTileIsRepaired(t *testing.T) {
	cluster := startEvidenceCluster(t)
	shardURL, _ := cluster.restartWithMirror()
	cluster.appendEntries(tileWidth + 1)
	cluster.waitForCurrentTree(shardURL + "checkpoint")
	cluster.killNodes(cluster.Nodes...)
	paths := []string{"tile/data/000", "tile/1/000.p/1"}
	for _, path := range paths {
		require.NoError(t, os.Remove(filepath.Join(cluster.Directory, "s3-data", "mirror", "logs", cluster.Target.Logs[0].Name, path)))
	}

	cluster.startNodes(cluster.Nodes...)
	cluster.waitUntilReady(cluster.Nodes...)
	for _, path := range paths {
		cluster.waitUntil(func() error {
			_, err := cluster.FetchBody(t.Context(), shardURL+path)
			return err
		})
	}
}
