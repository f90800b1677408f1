package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestUnverifiedSegmentIsServedByOneNodeAfterAPowerCut(t *testing.T) {
	cluster := newImportFixture(t, harness.Options{SkipCreation: true})
	survivor, path := cluster.Nodes[0], cluster.importSegment()[0]
	cluster.killNodes(cluster.Nodes...)
	// The new change time invalidates the segment's verification record.
	require.NoError(t, os.Chown(path, os.Getuid(), -1))
	cluster.startNodes(survivor)
	cluster.waitForAdminText("/status.json", survivor.Name, survivor)
	cluster.expectUnreadablePath(survivor, "tile/data/000")
}

func TestStatusProtectsTheOnlyIntactDisk(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{})
	emptied, intact := cluster.Nodes[:2], cluster.Nodes[2]
	cluster.logChain(intact, cluster.issueChain())
	cluster.killNodes(cluster.Nodes...)
	for _, node := range emptied {
		require.NoError(t, disk.Wipe(node.DataDirectory))
	}
	cluster.startNodes(emptied...)
	cluster.waitForAdminText("/status.json", "shard is not created", emptied...)
	output, err := cluster.runOperator(time.Minute, "status")
	require.Error(t, err)
	require.Contains(t, output, "node "+intact.Name+" does not answer")
	testutil.ExpectFailure(t, func(t require.TestingT) { require.Regexp(t, `(?i)erase\s+no\s+disk`, output) })
}
