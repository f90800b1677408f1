package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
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
