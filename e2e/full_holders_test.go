package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/inject"
)

// See journal/bug-full-disks-hide-segments.md.
func TestNodeWithoutACopyReadsFromHoldersWithFullDisks(t *testing.T) {
	cluster := newImportFixture(t, harness.Options{SkipCreation: true, NodeProgram: harness.FaultNode})
	paths := cluster.importSegment()
	for _, node := range cluster.Nodes {
		require.NoError(t, node.SetFaults(inject.Faults{Disk: inject.NoSpace}))
	}
	cluster.waitForStatus(cluster.Nodes, "a wait for the disk", func(status harness.Status) bool { return strings.Contains(status.Text, "a working disk") })
	cluster.killNodes(cluster.Nodes...)
	require.NoError(t, os.Remove(paths[0]))
	cluster.startNodes(cluster.Nodes...)
	cluster.waitForAdminText("/status.json", "a working disk", cluster.Nodes...)
	cluster.readPath(cluster.Nodes[1], "tile/data/000")
	cluster.expectUnreadablePath(cluster.Nodes[0], "tile/data/000")
}
