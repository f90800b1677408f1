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

	cluster.killNodes(cluster.Nodes...)
	require.NoError(t, cluster.EditConfigurations(removeFirstShard))
	directory := cluster.GetBundles().OperatorDirectory()
	var configuration config.Operator
	testutil.Must(config.DecodeFile(filepath.Join(directory, config.OperatorFile), &configuration))
	configuration.RetiredShards, configuration.Shards = configuration.Shards[:1], configuration.Shards[1:]
	require.NoError(t, configuration.Save(directory))
	cluster.startNodes(cluster.Nodes...)
	cluster.waitUntilReady(cluster.Nodes...)
	const lostPath = "tile/data/000.p/1"
	require.NoError(t, os.Remove(filepath.Join(cluster.Directory, "s3-data", "mirror", "logs", shard, lostPath)))

	cluster.waitUntil(func() error { return runShardCommand("retire") })
	_, mirrorErr := cluster.FetchBody(t.Context(), shardURL+lostPath)
	_, walErr := os.Stat(filepath.Join(cluster.Nodes[0].DataDirectory, "wal", shard))
	testutil.ExpectFailure(t, func(t require.TestingT) {
		require.True(t, mirrorErr == nil || walErr == nil, "no copy remains: %v; %v", mirrorErr, walErr)
	})
}

// The listing before a retirement compares only the names of the objects.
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
	entries[len(entries)/2] ^= 1
	altered := segment.CompressTile(entries)
	require.NoError(t, os.WriteFile(path, altered, 0o600))
	_, retireErr := cluster.runOperator(2*time.Minute, "shard", "retire", shard, "--confirm", shard)
	isRepaired := !bytes.Equal(altered, testutil.Must(os.ReadFile(path)))
	testutil.ExpectFailure(t, func(t require.TestingT) {
		require.True(t, retireErr != nil || isRepaired, "the shard is retired, and the mirror has an altered tile")
	})
}
