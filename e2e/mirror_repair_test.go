package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
)

func TestMirrorWithMissingIssuerIsRepaired(t *testing.T) {
	cluster := startEvidenceCluster(t)
	shardURL, _ := cluster.restartWithMirror()
	chain := cluster.issueChain()
	cluster.logChain(cluster.Nodes[0], chain)
	cluster.waitForCurrentTree(shardURL + "checkpoint")
	cluster.killNodes(cluster.Nodes...)
	issuerPath := ct.NewIssuer(chain[1]).Fingerprint.Path()
	require.NoError(t, os.Remove(filepath.Join(cluster.Directory, "s3-data", "mirror", "logs", cluster.Target.Logs[0].Name, issuerPath)))

	cluster.startNodes(cluster.Nodes...)
	cluster.waitUntil(func() error {
		_, err := cluster.FetchBody(t.Context(), shardURL+issuerPath)
		return err
	})
}
