package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
)

// Only the members' WALs have the segment roots. See journal/bug-halted-shard-decays.md.
func TestHaltedShardKeepsItsSegmentRootsOnOneMember(t *testing.T) {
	cluster := newImportFixture(t, harness.Options{SkipCreation: true})
	cluster.importSegment()
	cluster.readPath(cluster.Nodes[0], "tile/2/000.p/1")
	cluster.killNodes(cluster.Nodes...)
	for _, node := range cluster.Nodes[1:] {
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "wal")))
	}
	cluster.startNodes(cluster.Nodes...)
	cluster.waitForAdminText("/status.json", "shard is halted", cluster.Nodes[0])
	cluster.expectUnreadablePath(cluster.Nodes[0], "tile/2/000.p/1")
}
