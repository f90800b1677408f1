package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
)

func TestUnverifiedSegmentIsServedByOneNodeAfterAPowerCut(t *testing.T) {
	cluster := newImportFixture(t, harness.Options{SkipCreation: true})
	survivor, path := cluster.Nodes[0], cluster.importSegment()[0]
	expected := cluster.readPath(survivor, "tile/data/000")
	cluster.killNodes(cluster.Nodes...)
	// Earlier releases wrote no verification records.
	require.NoError(t, os.Remove(filepath.Dir(path)+".verified"))
	cluster.startNodes(survivor)
	cluster.waitForAdminText("/status.json", survivor.Name, survivor)
	require.Equal(t, expected, cluster.readPath(survivor, "tile/data/000"))
}
