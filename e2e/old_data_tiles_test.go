package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// countArchivedFiles returns the number of segment files of format version 2, and of all.
func (cluster fixture) countArchivedFiles() (archivedCount, totalCount int) {
	for _, node := range cluster.Nodes {
		paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "segments", "*", "*.seg"))
		for _, path := range paths {
			if content, err := os.ReadFile(path); err == nil {
				archivedCount, totalCount = archivedCount+int(content[11])-1, totalCount+1
			}
		}
	}
	return archivedCount, totalCount
}

func (cluster fixture) waitForArchivedFiles(expected int) {
	cluster.waitUntil(func() error {
		if archivedCount, totalCount := cluster.countArchivedFiles(); archivedCount != expected || totalCount != 3 {
			return fmt.Errorf("%d of %d segment files are archived, expected %d of 3", archivedCount, totalCount, expected)
		}
		return nil
	})
}

func (cluster fixture) waitForStatusText(expected string) {
	cluster.waitUntil(func() error {
		if output, _ := cluster.runOperator(harness.RecoveryTimeout, "status"); !strings.Contains(strings.Join(strings.Fields(output), " "), expected) {
			return fmt.Errorf("the status lacks %q", expected)
		}
		return nil
	})
}

func (cluster fixture) waitForDamageMetric(isDamaged bool) {
	pattern := regexp.MustCompile(`(?m)^tilelog_archive_damaged_tiles{.*} [1-9]`)
	cluster.waitUntil(func() error {
		var metrics []byte
		for _, node := range cluster.Nodes {
			metrics = append(metrics, testutil.Must(cluster.FetchBody(cluster.t.Context(), node.AdminURL+"/metrics"))...)
		}
		if pattern.Match(metrics) != isDamaged {
			return fmt.Errorf("expected the metrics to report damage: %t", isDamaged)
		}
		return nil
	})
}

func TestOldDataTilesOnlyInTheBucket(t *testing.T) {
	installServers(t)
	cluster := startIdleCluster(t, harness.Options{NodeCount: 4, SkipCreation: true})
	require.NoError(t, cluster.ImportSyntheticLogs(t.Context(), 1))
	shard := cluster.Target.Logs[0].Name
	cluster.MirrorMode = config.MirrorAsynchronous // Submissions continue while the bucket is down.
	mirror, shardURL, _ := cluster.startMirror()
	var isBucketDown atomic.Bool
	cluster.interceptMirror(&mirror, func(*http.Request) int {
		if isBucketDown.Load() {
			return http.StatusForbidden
		}
		return http.StatusOK
	})
	getObjectFile := func(path string) string {
		return filepath.Join(cluster.Directory, "s3-data", "mirror", "logs", shard, path)
	}
	configureCopies := func(copyCount int, nodes ...*harness.Node) {
		require.NoError(t, cluster.EditConfigurations(func(node *config.Node) {
			node.OutsideEvidence.Mirror, node.OldDataTiles = mirror, config.OldDataTiles{LocalCopies: &copyCount, MinNewerEntries: 10}
		}))
		cluster.restartNodes(nodes...)
		cluster.waitUntilReady(cluster.Nodes...)
	}
	expected := map[string][]byte{}
	for _, path := range []string{"tile/data/000", "tile/data/007", "tile/data/255", "tile/data/009.p/17", "tile/0/007", "ct/v1/get-entries?start=300&end=310"} {
		expected[path] = cluster.readPath(cluster.Nodes[0], path)
	}
	requireTiles := func() {
		for _, node := range cluster.Nodes {
			for path, content := range expected {
				require.True(t, bytes.Equal(content, cluster.readPath(node, path)), "%s on %s", path, node)
			}
		}
	}
	requireUnavailable := func(path string) {
		for _, node := range cluster.Nodes {
			response, err := cluster.SendRequest(t.Context(), http.MethodGet, node.GetShardURL(path), nil)
			require.NoError(t, err)
			require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, "%s on %s", path, node)
			require.NotContains(t, string(response.Body), "mirror/logs")
		}
	}

	cluster.logStep("one node has not started with the setting")
	configureCopies(3, cluster.Nodes...)
	cluster.appendEntries(10)
	cluster.waitForCurrentTree(shardURL + "checkpoint")
	for _, node := range cluster.Nodes[:3] {
		configureCopies(0, node)
	}
	cluster.waitForStatusText("node n4 has not started with the same old_data_tiles")
	cluster.waitForArchivedFiles(0)

	cluster.logStep("the bucket's tile has another chain, which no leaf hash covers")
	const alteredPath = "tile/data/100"
	original := testutil.Must(os.ReadFile(getObjectFile(alteredPath)))
	entries := testutil.Must(segment.DecompressTile(original))
	entries[len(entries)-1] ^= 1
	altered := segment.CompressTile(entries)
	require.NoError(t, os.WriteFile(getObjectFile(alteredPath), altered, 0o600))
	configureCopies(0, cluster.Nodes[3])
	cluster.waitForStatusText("the data tiles of segment 0 are kept: the bucket's data tile is missing or damaged: " + alteredPath)
	cluster.waitForArchivedFiles(0)
	require.NoError(t, os.WriteFile(getObjectFile(alteredPath), original, 0o600))
	cluster.waitForArchivedFiles(3)
	requireTiles()

	cluster.logStep("a holder is emptied, and submissions continue, while the bucket is down")
	isBucketDown.Store(true)
	requireUnavailable("tile/data/050")
	cluster.waitForStatusText("cannot read tile/data/")
	for _, node := range cluster.Nodes {
		if paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "segments", "*", "*.seg")); len(paths) > 0 {
			cluster.killNodes(node)
			require.NoError(t, os.RemoveAll(node.DataDirectory))
			cluster.startNodes(node)
			break
		}
	}
	cluster.waitUntilReady(cluster.Nodes...)
	cluster.waitForArchivedFiles(3)
	for _, node := range cluster.Nodes {
		cluster.waitUntil(func() error { return cluster.ResubmitImportedEntry(t.Context(), node, 1024) })
	}
	cluster.appendEntries(5)
	isBucketDown.Store(false)
	_, err := cluster.runOperator(harness.RecoveryTimeout, "fsck", shard)
	require.NoError(t, err)

	cluster.logStep("the bucket loses one tile and alters another")
	const lostPath = "tile/data/101"
	lost := testutil.Must(os.ReadFile(getObjectFile(lostPath)))
	require.NoError(t, os.Remove(getObjectFile(lostPath)))
	require.NoError(t, os.WriteFile(getObjectFile(alteredPath), altered, 0o600))
	cluster.restartNodes(cluster.Nodes[3])
	cluster.waitUntilReady(cluster.Nodes...)
	requireUnavailable(lostPath)
	requireUnavailable(alteredPath)
	cluster.waitForDamageMetric(true)
	cluster.waitForStatusText("2 data tiles of shard " + shard + ", of which the first is " + alteredPath)
	output, err := cluster.runOperator(harness.RecoveryTimeout, "fsck", shard)
	require.Error(t, err)
	require.Contains(t, output, lostPath)
	require.Contains(t, output, alteredPath)
	_, err = cluster.runOperator(harness.RecoveryTimeout, "shard", "freeze", shard, "--confirm", shard)
	require.NoError(t, err)
	_, err = cluster.runOperator(3*time.Second, "shard", "retire", shard, "--confirm", shard)
	require.Error(t, err)
	require.NoError(t, os.WriteFile(getObjectFile(lostPath), lost, 0o600))
	require.NoError(t, os.WriteFile(getObjectFile(alteredPath), original, 0o600))
	cluster.waitForDamageMetric(false)

	cluster.logStep("the setting rises")
	configureCopies(3, cluster.Nodes...)
	archivedCount, _ := cluster.countArchivedFiles()
	require.Zero(t, archivedCount, "a node is ready without its data tiles")
	isBucketDown.Store(true)
	requireTiles()
	_, err = cluster.runOperator(harness.RecoveryTimeout, "fsck", shard)
	require.NoError(t, err)
}
