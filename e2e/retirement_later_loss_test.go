package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// The tile is lost once no node has the shard, so no listing can replace it. See journal/bug-retire-deletes-tiles-that-mirror-lost.md.
func TestSecondRunOfRetireKeepsATileThatTheMirrorHasLost(t *testing.T) {
	installServers(t)
	cluster := startIdleCluster(t, harness.Options{ShardCount: 2})
	shardURL, _ := cluster.restartWithMirror()
	cluster.logChain(cluster.Nodes[0], cluster.issueChain())
	shard := cluster.Target.Logs[0].Name
	runShardCommand := func(name string) error {
		_, err := cluster.runOperator(2*time.Minute, "shard", name, shard, "--confirm", shard)
		return err
	}
	require.NoError(t, runShardCommand("freeze"))
	require.NoError(t, runShardCommand("retire"))

	directory := cluster.GetBundles().OperatorDirectory()
	operatorFile := filepath.Join(directory, config.OperatorFile)
	formerFiles := map[string][]byte{operatorFile: testutil.Must(os.ReadFile(operatorFile))}
	for _, node := range cluster.Nodes {
		formerFiles[node.GetConfigFile()] = testutil.Must(os.ReadFile(node.GetConfigFile()))
	}
	removeShard := func() {
		cluster.killNodes(cluster.Nodes...)
		require.NoError(t, cluster.EditConfigurations(removeFirstShard))
		var configuration config.Operator
		testutil.Must(config.DecodeFile(operatorFile, &configuration))
		configuration.RetiredShards, configuration.Shards = configuration.Shards[:1], configuration.Shards[1:]
		require.NoError(t, configuration.Save(directory))
		cluster.startNodes(cluster.Nodes...)
		cluster.waitUntilReady(cluster.Nodes...)
	}
	removeShard()
	const lostPath = "tile/data/000.p/1"
	require.NoError(t, os.Remove(filepath.Join(cluster.Directory, "s3-data", "mirror", "logs", shard, lostPath)))

	walDirectory := filepath.Join(cluster.Nodes[0].DataDirectory, "wal", shard)
	require.ErrorContains(t, runShardCommand("retire"), lostPath+": not found")
	require.DirExists(t, walDirectory)

	// The repair that the error describes.
	cluster.killNodes(cluster.Nodes...)
	for file, content := range formerFiles {
		require.NoError(t, os.WriteFile(file, content, 0o600))
	}
	cluster.startNodes(cluster.Nodes...)
	cluster.waitUntilReady(cluster.Nodes...)
	require.NoError(t, runShardCommand("retire"))
	testutil.Must(cluster.FetchBody(t.Context(), shardURL+lostPath))
	removeShard()
	cluster.waitUntil(func() error { return runShardCommand("retire") })
	require.NoDirExists(t, walDirectory)
}

// A listing would show only the names of the objects.
func TestRetirementWaitsForATileThatTheMirrorHasAltered(t *testing.T) {
	installServers(t)
	cluster := startIdleCluster(t, harness.Options{ShardCount: 2})
	shardURL, _ := cluster.restartWithMirror()
	cluster.logChain(cluster.Nodes[0], cluster.issueChain())
	shard := cluster.Target.Logs[0].Name
	_, err := cluster.runOperator(2*time.Minute, "shard", "freeze", shard, "--confirm", shard)
	require.NoError(t, err)
	cluster.waitForCurrentTree(shardURL + "checkpoint")

	path := filepath.Join(cluster.Directory, "s3-data", "mirror", "logs", shard, "tile/data/000.p/1")
	entries := testutil.Must(segment.DecompressTile(testutil.Must(os.ReadFile(path))))
	altered := bytes.Clone(entries)
	altered[len(altered)/2] ^= 1
	require.NoError(t, os.WriteFile(path, segment.CompressTile(altered), 0o600))
	_, err = cluster.runOperator(2*time.Minute, "shard", "retire", shard, "--confirm", shard)
	require.NoError(t, err)
	require.Equal(t, entries, testutil.Must(segment.DecompressTile(testutil.Must(os.ReadFile(path)))))
}
