package e2e

import (
	"github.com/stretchr/testify/require"
	"path/filepath"
	"testing"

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
