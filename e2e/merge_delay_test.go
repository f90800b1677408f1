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
)

// See journal/bug-mirror-lag-limits.md.
func TestNoReceiptWhileTheMonitoredMirrorExceedsTheMergeDelay(t *testing.T) {
	installServers(t)
	t.Parallel()
	// A synchronous shard commits for as long as its ring is writable.
	for mode, refusedSuffix := range map[config.MirrorMode]string{config.MirrorAsynchronous: "", config.MirrorSynchronous: "/checkpoint"} {
		t.Run(string(mode), func(t *testing.T) { testMergeDelay(t, mode, refusedSuffix) })
	}
}

func testMergeDelay(t *testing.T, mode config.MirrorMode, refusedSuffix string) {
	cluster := startEvidenceCluster(t)
	cluster.MirrorMode = mode
	mirror, shardURL, _ := cluster.startMirror()
	var isMirrorDown atomic.Bool
	cluster.interceptMirror(&mirror, func(request *http.Request) int {
		if isMirrorDown.Load() && request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, refusedSuffix) {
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
	endTime := time.Now().Add(time.Duration(announced.MergeDelaySeconds) * time.Second)
	cluster.logChain(cluster.Nodes[0], cluster.issueChain())
	time.Sleep(time.Until(endTime))
	cluster.waitForRefusal(cluster.Nodes[0], "mirror_stale: ")
	sequencer := cluster.findSequencer(cluster.Nodes...)
	cluster.killNodes(sequencer)
	survivor := cluster.Exclude(sequencer)[0]
	cluster.waitForRefusal(survivor, "mirror_stale: ")

	isMirrorDown.Store(false)
	cluster.logChain(survivor, cluster.issueChain())
}

// The first receipts of a shard would otherwise stay invisible for as long as the bucket refuses checkpoints.
func TestEmptyShardIssuesNoReceiptBeforeTheMonitoredMirrorHasACheckpoint(t *testing.T) {
	cluster := startEvidenceCluster(t)
	mirror, shardURL, _ := cluster.startMirror()
	var acceptsCheckpoints atomic.Bool
	cluster.interceptMirror(&mirror, func(request *http.Request) int {
		if !acceptsCheckpoints.Load() && request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, "/checkpoint") {
			return http.StatusForbidden
		}
		return http.StatusOK
	})
	require.NoError(t, cluster.EditConfigurations(func(node *config.Node) {
		node.OutsideEvidence.Mirror = mirror
		node.Metadata.MonitoringURL = strings.TrimSuffix(shardURL, cluster.Target.Logs[0].Name+"/")
	}))
	cluster.restartNodes(cluster.Nodes...)
	cluster.waitForStatusAndJSON(` synchronous\b`, `"mirror_mode":"synchronous"`)
	cluster.waitForRefusal(cluster.Nodes[0], "mirror_stale: ")

	acceptsCheckpoints.Store(true)
	cluster.logChain(cluster.Nodes[0], cluster.issueChain())
}
