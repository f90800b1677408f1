package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/metadata"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// See journal/bug-mirror-lag-limits.md.
func TestNoReceiptWhileTheMonitoredMirrorExceedsTheMergeDelay(t *testing.T) {
	cluster := startEvidenceCluster(t)
	mirror, shardURL, _ := cluster.startMirror()
	var isMirrorDown atomic.Bool
	cluster.interceptMirror(&mirror, func(request *http.Request) int {
		if isMirrorDown.Load() && request.Method == http.MethodPut {
			return http.StatusServiceUnavailable
		}
		return http.StatusOK
	})
	require.NoError(t, cluster.EditConfigurations(func(node *config.Node) {
		node.OutsideEvidence.Mirror = mirror
		node.Metadata.MonitoringURL = strings.TrimSuffix(shardURL, cluster.Target.Logs[0].Name+"/")
	}))
	cluster.restartNodes(cluster.Nodes...)
	cluster.logChain(cluster.Nodes[0], cluster.issueChain())
	cluster.waitForCurrentTree(shardURL + "checkpoint")
	var announced struct {
		MergeDelaySeconds int `json:"mmd_seconds"`
	}
	cluster.waitUntil(func() error {
		body, err := cluster.FetchBody(t.Context(), shardURL+metadata.LogPath)
		if err != nil {
			return fmt.Errorf("read the metadata: %w", err)
		}
		return json.Unmarshal(body, &announced)
	})
	require.Positive(t, announced.MergeDelaySeconds)

	isMirrorDown.Store(true)
	time.Sleep(time.Duration(announced.MergeDelaySeconds+2) * time.Second)
	response := cluster.submitUntil(cluster.Nodes[0], cluster.issueChain(), harness.RecoveryTimeout)
	require.Contains(t, []int{http.StatusOK, http.StatusServiceUnavailable}, response.StatusCode)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, http.StatusServiceUnavailable, response.StatusCode) })
}
