package e2e

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/archive"
	"navarretrust.example/tilelog/internal/testkit/harness"
)

func TestSegmentsAndIndexAreRestoredFromTheBucket(t *testing.T) {
	installServers(t)
	cluster := startIdleCluster(t, harness.Options{NodeCount: 4, SkipCreation: true})
	require.NoError(t, cluster.ImportSyntheticLogs(t.Context(), 2))
	shard := cluster.Target.Logs[0].Name
	mirror, shardURL, _ := cluster.startMirror()
	// One refused data tile keeps segment 0 from being rebuilt, and from being the source of its keys.
	var isRepairBlocked atomic.Bool
	cluster.interceptMirror(&mirror, func(request *http.Request) int {
		if isRepairBlocked.Load() && strings.HasSuffix(request.URL.Path, "tile/data/000") {
			return http.StatusForbidden
		}
		return http.StatusOK
	})
	cluster.configureEvidence(config.OutsideEvidence{Mirror: mirror})
	cluster.restartNodes(cluster.Nodes...)
	cluster.waitUntilReady(cluster.Nodes...)
	cluster.appendEntries(10)
	cluster.waitForCurrentTree(shardURL + "checkpoint")
	waitForObjects := func() {
		for index := range ct.SegmentIndex(2) {
			cluster.waitUntil(func() error {
				_, err := cluster.FetchBody(t.Context(), shardURL+archive.FormatObjectPath(index))
				return err
			})
		}
	}
	waitForObjects()
	expected := map[string][]byte{}
	for _, path := range []string{
		"tile/data/007", "tile/data/009.p/17", "tile/data/300", "tile/0/007", "tile/0/008.p/3", "tile/1/000", "tile/names/011",
		"ct/v1/get-entries?start=300&end=310", "ct/v1/get-sth-consistency?first=1000&second=70000",
	} {
		expected[path] = cluster.readPath(cluster.Nodes[0], path)
	}

	cluster.logStep("all nodes lose their segments, all but one their index, and the bucket loses the keys of segment 1")
	cluster.stopNodes(cluster.Nodes...)
	for _, node := range cluster.Nodes {
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "segments")))
		if node != cluster.Nodes[0] {
			require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "dedup")))
		}
	}
	require.NoError(t, os.Remove(filepath.Join(cluster.Directory, "s3-data", "mirror", "logs", shard, archive.FormatObjectPath(1))))
	isRepairBlocked.Store(true)
	cluster.startNodes(cluster.Nodes...)
	cluster.waitForWrites(cluster.Nodes...)
	for _, node := range cluster.Nodes {
		for path, content := range expected {
			require.True(t, bytes.Equal(content, cluster.readPath(node, path)), "%s on %s", path, node)
		}
		for _, index := range []ct.LeafIndex{1024, segmentSize + 512} {
			cluster.waitUntil(func() error { return cluster.ResubmitImportedEntry(t.Context(), node, index) })
		}
	}
	cluster.waitForStatus(cluster.Nodes, "all nodes to be serving, and none ready", func(status harness.Status) bool {
		for _, node := range status.Nodes {
			if node.State != "serving" {
				return false
			}
		}
		return true
	})
	cluster.waitForStatusText("rebuild them from the mirror")

	cluster.logStep("the repair finishes")
	isRepairBlocked.Store(false)
	cluster.requireService()
	waitForObjects()
	require.NoError(t, cluster.VerifyStorage(t.Context()))
	metrics, err := cluster.FetchBody(t.Context(), cluster.Nodes[0].AdminURL+"/metrics")
	require.NoError(t, err)
	require.Contains(t, string(metrics), "\ntilelog_dedup_discarded_stores_total 0\n", "the old index is reused")
}
