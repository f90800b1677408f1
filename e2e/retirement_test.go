package e2e

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
)

func TestRetirementWaitsForTheMirror(t *testing.T) {
	cluster := startEvidenceCluster(t)
	mirror, shardURL, _ := cluster.startMirror()
	var acceptsTiles atomic.Bool
	cluster.interceptMirror(&mirror, func(request *http.Request) int {
		if strings.Contains(request.URL.Path, "/tile/") && !acceptsTiles.Load() {
			return http.StatusForbidden
		}
		return http.StatusOK
	})
	cluster.configureEvidence(config.OutsideEvidence{Mirror: mirror})
	cluster.restartNodes(cluster.Nodes...)
	cluster.waitUntilReady(cluster.Nodes...)
	cluster.waitForWrites(cluster.Nodes...)
	shard := cluster.Target.Logs[0].Name
	_, err := cluster.runOperator(harness.RecoveryTimeout, "shard", "freeze", shard, "--confirm", shard)
	require.NoError(t, err)

	output, err := cluster.runOperator(5*time.Second, "shard", "retire", shard, "--confirm", shard)
	require.Error(t, err, output)
	output, err = cluster.runOperator(harness.RecoveryTimeout, "shard", "list")
	require.NoError(t, err)
	require.Contains(t, output, "frozen")

	acceptsTiles.Store(true)
	_, err = cluster.runOperator(harness.RecoveryTimeout, "shard", "retire", shard, "--confirm", shard)
	require.NoError(t, err)
	cluster.waitForCurrentTree(shardURL + "checkpoint")
}
