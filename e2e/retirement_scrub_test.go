package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
)

func TestRetirementWaitsForATileThatTheMirrorHasLost(t *testing.T) {
	cluster := startEvidenceCluster(t)
	mirror, shardURL, _ := cluster.startMirror()
	const lostPath = "tile/data/000"
	var refusesTile atomic.Bool
	cluster.interceptMirror(&mirror, func(request *http.Request) int {
		if strings.HasSuffix(request.URL.Path, lostPath) && refusesTile.Load() {
			return http.StatusForbidden
		}
		return http.StatusOK
	})
	cluster.configureEvidence(config.OutsideEvidence{Mirror: mirror})
	cluster.restartNodes(cluster.Nodes...)
	cluster.waitUntilReady(cluster.Nodes...)
	cluster.appendEntries(tileWidth + 1)
	shard := cluster.Target.Logs[0].Name
	_, err := cluster.runOperator(harness.RecoveryTimeout, "shard", "freeze", shard, "--confirm", shard)
	require.NoError(t, err)
	cluster.waitForCurrentTree(shardURL + "checkpoint")

	refusesTile.Store(true)
	require.NoError(t, os.Remove(filepath.Join(cluster.Directory, "s3-data", "mirror", "logs", shard, lostPath)))
	output, err := cluster.runOperator(3*time.Second, "shard", "retire", shard, "--confirm", shard)
	require.Error(t, err, output)

	refusesTile.Store(false)
	_, err = cluster.runOperator(2*time.Minute, "shard", "retire", shard, "--confirm", shard)
	require.NoError(t, err)
	_, err = cluster.FetchBody(t.Context(), shardURL+lostPath)
	require.NoError(t, err)
}
