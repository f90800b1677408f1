package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/marker"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/inject"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// startWithUnreadableJournal starts stopped nodes, whose existing journal files cannot be read.
func (cluster fixture) startWithUnreadableJournal(nodes ...*harness.Node) {
	for _, node := range nodes {
		paths := testutil.Must(filepath.Glob(filepath.Join(node.DataDirectory, "wal", "_journal", "*.wal")))
		require.NotEmpty(cluster.t, paths)
		require.NoError(cluster.t, node.SetFaults(inject.Faults{UnreadablePaths: paths}))
	}
	cluster.startNodes(nodes...)
}

func TestUnreadableJournalIsReplacedOnlyBesideAMajority(t *testing.T) {
	cluster := startCluster(t, harness.Options{NodeProgram: harness.FaultNode})
	listDamaged := func(node *harness.Node) []string {
		return testutil.Must(filepath.Glob(filepath.Join(node.DataDirectory, "wal", "*.damaged")))
	}
	first, second, _ := cluster.findRoles()

	cluster.killNodes(first, second)
	cluster.startWithUnreadableJournal(first, second)
	cluster.waitForLogMessage("the files are kept", first)
	cluster.waitForLogMessage("the files are kept", second)
	require.Empty(t, append(listDamaged(first), listDamaged(second)...))

	require.NoError(t, first.SetFaults(inject.Faults{}))
	require.NoError(t, second.SetFaults(inject.Faults{}))
	cluster.requireRecovery()

	cluster.killNodes(first)
	cluster.startWithUnreadableJournal(first)
	cluster.requireRecovery()
	require.Len(t, listDamaged(first), 1)
}

// startWithUnreadableMarker starts stopped nodes, and returns a function that makes their markers readable.
func (cluster fixture) startWithUnreadableMarker(nodes ...*harness.Node) (restoreMarkers func()) {
	var paths []string
	for _, node := range nodes {
		path := filepath.Join(node.DataDirectory, marker.FileName)
		require.NoError(cluster.t, os.Rename(path, path+".intact"))
		// Offset 0 of a process's memory is unmapped, so reading it gives EIO.
		require.NoError(cluster.t, os.Symlink("/proc/self/mem", path))
		paths = append(paths, path)
	}
	cluster.startNodes(nodes...)
	return func() {
		for _, path := range paths {
			require.NoError(cluster.t, os.Rename(path+".intact", path))
		}
	}
}

func TestUnreadableMarkerIsReplacedOnlyBesideAMajority(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	first, second, _ := cluster.findRoles()

	cluster.killNodes(first, second)
	restoreMarkers := cluster.startWithUnreadableMarker(first, second)
	cluster.waitForLogMessage("the file is kept", first)
	cluster.waitForLogMessage("the file is kept", second)
	restoreMarkers()
	cluster.requireRecovery()

	cluster.killNodes(first)
	cluster.startWithUnreadableMarker(first)
	cluster.waitForLogMessage("replacing the copy marker", first)
	cluster.requireRecovery()
}
