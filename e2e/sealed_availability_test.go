package e2e

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/inject"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// importSegment creates the shard with one sealed segment, and returns the path of each node's copy.
func (cluster *importFixture) importSegment() (paths []string) {
	cluster.requireOutput("took over", "import cutover", listStoppedSourceArguments(cluster.writeTesseraCT(segmentSize+1, segmentSize+1))...)
	cluster.waitUntilReady(cluster.Nodes...)
	for _, node := range cluster.Nodes {
		pattern := filepath.Join(node.DataDirectory, "segments/*/*.seg")
		testutil.WaitUntil(cluster.t, time.Minute, node.Name+" has a copy", func() bool { return len(testutil.Must(filepath.Glob(pattern))) == 1 })
		paths = append(paths, testutil.Must(filepath.Glob(pattern))...)
		cluster.readPath(node, "tile/data/000")
	}
	return paths
}

// expectPersistentFailure marks the promise that check succeeds within seconds as an expected failure.
func (cluster fixture) expectPersistentFailure(check func(context.Context) error) {
	ctx, cancel := context.WithTimeout(cluster.t.Context(), 5*time.Second)
	defer cancel()
	testutil.ExpectFailure(cluster.t, func(t require.TestingT) {
		require.NoError(t, harness.WaitUntil(ctx, func() error { return check(ctx) }))
	})
}

func (cluster fixture) expectUnreadablePath(node *harness.Node, path string) {
	cluster.expectPersistentFailure(func(ctx context.Context) error {
		_, err := cluster.FetchBody(ctx, node.GetShardURL(path))
		return err
	})
}

func TestNodeIsReadyBesideAPermanentlyHaltedShard(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{})
	lost := cluster.writeTemporaryFile(cluster.rollBackAllNodes().Text)
	cluster.startNodes(cluster.Nodes...)
	cluster.waitForWrites(cluster.Nodes...)
	output, _ := cluster.runRecover("--checkpoint", lost)
	require.Contains(t, output, "is permanently halted")
	cluster.waitForAdminText("/status.json", "the log has forked", cluster.Nodes...)
	cluster.killNodes(cluster.Nodes...)
	cluster.startNodes(cluster.Nodes...)
	cluster.requireNoSignatures("the log has forked")
	cluster.waitUntilReady(cluster.Nodes...)
}

// The lock's tree is ahead of every tail, so no member has a checkpoint that covers the segment.
func TestSegmentOfAHaltedShardIsRepaired(t *testing.T) {
	cluster := newImportFixture(t, harness.Options{SkipCreation: true, ExternalEtcd: true})
	paths := cluster.importSegment()
	cluster.rollBackAllNodes()
	require.NoError(t, os.Remove(paths[0]))
	cluster.startNodes(cluster.Nodes...)
	cluster.requireNoSignatures("shard is halted")
	cluster.waitUntil(func() error {
		_, err := os.Stat(paths[0])
		return err
	})
	cluster.readPath(cluster.Nodes[1], "tile/2/000.p/1")
}

func TestUnsealedTileIsServedByOneNodeAfterAPowerCut(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{})
	survivor := cluster.Nodes[0]
	cluster.logChain(survivor, cluster.issueChain())
	cluster.readPath(survivor, "tile/data/000.p/1")
	cluster.killNodes(cluster.Nodes...)
	cluster.startNodes(survivor)
	cluster.waitForAdminText("/status.json", survivor.Name, survivor)
	cluster.expectUnreadablePath(survivor, "tile/data/000.p/1")
}

func TestSegmentIsServedWhileAllItsHoldersHaveFullDisks(t *testing.T) {
	cluster := newImportFixture(t, harness.Options{SkipCreation: true, NodeProgram: harness.FaultNode})
	cluster.importSegment()
	expected := cluster.readPath(cluster.Nodes[0], "tile/data/000")
	for _, node := range cluster.Nodes {
		require.NoError(t, node.SetFaults(inject.Faults{Disk: inject.NoSpace}))
	}
	cluster.waitForStatus(cluster.Nodes, "a wait for the disk", func(status harness.Status) bool { return strings.Contains(status.Text, "a working disk") })
	cluster.killNodes(cluster.Nodes...)
	cluster.startNodes(cluster.Nodes...)
	cluster.waitForAdminText("/status.json", "a working disk", cluster.Nodes...)
	for _, node := range cluster.Nodes {
		require.Equal(t, expected, cluster.readPath(node, "tile/data/000"))
	}
}
