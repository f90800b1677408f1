package e2e

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/metadata"
)

// See journal/bug-mirror-lacks-metadata.md.
func TestMirrorHasTheMetadataOfTheNodes(t *testing.T) {
	cluster := startEvidenceCluster(t)
	mirror, shardURL, _ := cluster.startMirror()
	cluster.configureEvidence(config.OutsideEvidence{Mirror: mirror})
	cluster.restartNodes(cluster.Nodes...)
	cluster.logChain(cluster.Nodes[0], cluster.issueChain())
	waitForStatus := func(status metadata.Status) {
		cluster.waitUntil(func() error {
			mirrored, err := cluster.FetchBody(t.Context(), shardURL+metadata.LogPath)
			served := cluster.readPath(cluster.Nodes[0], metadata.LogPath)
			if err == nil && (!bytes.Equal(mirrored, served) || !bytes.Contains(mirrored, fmt.Appendf(nil, `"status": %q`, status))) {
				return fmt.Errorf("the mirror has %s, expected the status %s and %s", mirrored, status, served)
			}
			return err
		})
	}
	waitForStatus(metadata.Active)
	shard := cluster.Target.Logs[0].Name
	_, err := cluster.runOperator(time.Minute, "shard", "freeze", shard, "--confirm", shard)
	require.NoError(t, err)
	waitForStatus(metadata.ReadOnly)
}
