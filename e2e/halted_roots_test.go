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
	cluster := newImportFixture(t, harness.Options{SkipCreation: true, ExternalEtcd: true})
	cluster.importSegment()
	cluster.readPath(cluster.Nodes[0], "tile/2/000.p/1")
	cluster.rollBackAllNodes()
	for _, node := range cluster.Nodes[1:] {
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "wal")))
	}
	cluster.startNodes(cluster.Nodes...)
	cluster.requireNoSignatures("shard is halted")
	cluster.expectUnreadablePath(cluster.Nodes[0], "tile/2/000.p/1")
}
