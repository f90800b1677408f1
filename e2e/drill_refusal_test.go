package e2e

import (
	"os"
	"path"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
)

// lossFixture is a cluster with a mirror, whose bucket is a directory.
type lossFixture struct {
	fixture
	mirror          config.Mirror
	shard, shardURL string
}

func startLossCluster(t *testing.T, cluster fixture, witnesses ...config.Witness) lossFixture {
	mirror, shardURL, _ := cluster.startMirror()
	cluster.configureEvidence(config.OutsideEvidence{Witnesses: witnesses, Mirror: mirror})
	cluster.restartNodes(cluster.Nodes...)
	cluster.waitUntilReady(cluster.Nodes...)
	if mirror.Mode != config.MirrorAsynchronous {
		require.NoError(t, cluster.WaitUntilSynchronous(t.Context()))
	}
	return lossFixture{cluster, mirror, cluster.Target.Logs[0].Name, shardURL}
}

func (cluster lossFixture) getBucketPath(objectPath string) string {
	return filepath.Join(cluster.Directory, "s3-data", cluster.mirror.Bucket, cluster.mirror.Prefix, cluster.shard, objectPath)
}

func (cluster lossFixture) startEmptyNodes() {
	for _, node := range cluster.Nodes {
		require.NoError(cluster.t, disk.Wipe(node.DataDirectory))
	}
	cluster.startNodes(cluster.Nodes...)
	cluster.waitUntilReady(cluster.Nodes...)
}

func (cluster lossFixture) recoverFromMirror(arguments ...string) (string, error) {
	return cluster.runOperator(2*time.Minute, append([]string{"recover", "--from-mirror", "--yes"}, arguments...)...)
}

func (cluster lossFixture) requireRefusedRecovery(expected string, arguments ...string) {
	_, err := cluster.recoverFromMirror(arguments...)
	require.ErrorContains(cluster.t, err, expected)
	cluster.submitRefusedChains(len(cluster.Nodes), cluster.Nodes...)
}

func (cluster lossFixture) requireReadOnlyRebuild(expectedSize int64) {
	output, err := cluster.runOperator(3*time.Minute, "import", "cutover", "--read-only", "--min-checkpoint-age=1s", cluster.shard,
		"s3://"+path.Join(cluster.mirror.Bucket, cluster.mirror.Prefix, cluster.shard),
		"--s3-endpoint", cluster.mirror.Endpoint, "--s3-region", cluster.mirror.Region, "--s3-credentials-file", cluster.mirror.CredentialsFile)
	require.NoError(cluster.t, err)
	require.Contains(cluster.t, output, "receipts that it lacks is unknown")
	require.Equal(cluster.t, expectedSize, cluster.readCheckpoint(cluster.Nodes[0]).TreeSize)
}

// The bucket's volume returns to a snapshot, which leaves no trace in it.
func TestRebuildRefusesABucketThatLacksASignedTree(t *testing.T) {
	base := startEvidenceCluster(t)
	witness, _ := base.startWitness("witness.test", harness.GenerateEd25519Key)
	cluster := startLossCluster(t, base, witness)
	cluster.appendEntries(5)
	cluster.waitForCurrentTree(cluster.shardURL + "checkpoint")
	cluster.killNodes(cluster.Nodes...)
	snapshot, err := disk.TakeSnapshot(cluster.getBucketPath(""))
	require.NoError(t, err)
	cluster.startNodes(cluster.Nodes...)
	cluster.appendEntries(1)
	cluster.waitForCurrentTree(cluster.Nodes[0].GetShardURL("checkpoint.witnessed"), witness)
	checkpointFile := cluster.writeTemporaryFile(cluster.readCheckpoint(cluster.Nodes[0]).Text)
	cluster.killNodes(cluster.Nodes...)
	require.NoError(t, snapshot.Restore(disk.Copy))

	cluster.startEmptyNodes()
	cluster.requireRefusedRecovery("a witness or the bucket's checkpoint knows a committed tree of size 6", "--trust-copy")

	cluster.killNodes(cluster.Nodes...)
	cluster.configureEvidence(config.OutsideEvidence{Mirror: cluster.mirror})
	cluster.startEmptyNodes()
	cluster.requireRefusedRecovery("knows a committed tree of size 6", "--checkpoint", checkpointFile)
	cluster.requireRefusedRecovery("their number is unknown")
	cluster.requireReadOnlyRebuild(5)
}

func TestRebuildRefusesAnAsynchronousShard(t *testing.T) {
	cluster := startLossCluster(t, startAsynchronousEvidenceCluster(t))
	cluster.appendEntries(5)
	cluster.waitForCurrentTree(cluster.shardURL + "checkpoint")
	cluster.killNodes(cluster.Nodes...)
	cluster.startEmptyNodes()
	cluster.requireRefusedRecovery("does not show that the shard's commits waited for it")
	cluster.requireReadOnlyRebuild(5)
}

func TestRebuildFromACopyOfTheBucketNeedsTrustCopy(t *testing.T) {
	cluster := startLossCluster(t, startEvidenceCluster(t))
	cluster.appendEntries(5)
	cluster.waitForWrites(cluster.Nodes...)
	cluster.killNodes(cluster.Nodes...)
	original := cluster.getBucketPath("")
	cluster.mirror.Prefix = "copy"
	require.NoError(t, os.Rename(filepath.Dir(original), filepath.Dir(cluster.getBucketPath(""))))
	cluster.configureEvidence(config.OutsideEvidence{Mirror: cluster.mirror})
	cluster.startEmptyNodes()
	cluster.requireRefusedRecovery("add --trust-copy")
	_, err := cluster.recoverFromMirror("--trust-copy")
	require.NoError(t, err)
	cluster.restartNodes(cluster.Nodes...)
	cluster.requireService()
}

func TestInterruptedRebuildIsRepeated(t *testing.T) {
	cluster := startLossCluster(t, startEvidenceCluster(t))
	cluster.appendEntries(tileWidth + 5)
	cluster.waitForCurrentTree(cluster.shardURL + "checkpoint")
	cluster.waitForWrites(cluster.Nodes...)
	cluster.killNodes(cluster.Nodes...)
	tilePath := cluster.getBucketPath("tile/data/000")
	require.NoError(t, os.Rename(tilePath, tilePath+".moved"))
	cluster.startEmptyNodes()

	// The sequencer has claimed the ring and fenced the members when the nodes fail.
	output, err := cluster.runOperator(8*time.Second, "recover", "--from-mirror", "--yes")
	require.Error(t, err)
	require.Contains(t, output, "tile/data/000: the object is absent")
	cluster.restartNodes(cluster.Nodes...)

	require.NoError(t, os.Rename(tilePath+".moved", tilePath))
	for range 2 {
		_, err = cluster.recoverFromMirror()
		require.NoError(t, err)
	}
	cluster.requireService()
}
