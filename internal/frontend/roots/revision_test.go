package roots

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func setRevision(m *Manager, revision ConfigurationRevision) {
	m.options.ReadRevision = func() ConfigurationRevision { return revision }
}

func setPeer(m *Manager, peer topology.Node) {
	m.options.ListNodes = func() []topology.Node { return []topology.Node{peer} }
}

var submitRole = []topology.Role{topology.RoleSubmit}

func TestHighestRevisionSupersedesOlderFiles(t *testing.T) {
	lock := startLock(t)
	running, stopped := newTestManager(t, lock, "running", rootA, rootB, rootC), newTestManager(t, lock, "stopped", rootA, rootB, rootC)
	writeFile(t, stopped.options.Files.BlockedKeys[0], chaintest.EncodePEM(rootC))
	setRevision(running, 1)
	setRevision(stopped, 1)
	checkConvergence(t, []*Manager{running, stopped}, rootA, rootB)

	// The revision may be installed any number of polls after the files.
	writeFile(t, running.options.Files.Roots[0], chaintest.EncodePEM(rootA, rootC))
	checkConvergence(t, []*Manager{running}, rootA, rootB)
	setRevision(running, 2)
	checkConvergence(t, []*Manager{running}, rootA, rootC)

	restored := testutil.Must(NewManager(stopped.options))
	checkConvergence(t, []*Manager{running, restored}, rootA, rootC)
	require.Empty(t, running.ListErrors())
	require.Equal(t, []string{"merge: its files of revision 1 are ignored, because another node has revision 2"}, restored.ListErrors())
}

func TestFormerSubmitNodeIsWithdrawn(t *testing.T) {
	lock := startLock(t)
	first, second := newTestManager(t, lock, "first", rootA), newTestManager(t, lock, "second", rootB)
	for _, former := range []topology.Node{
		{Name: "second", Roles: []topology.Role{topology.RoleStorage}},
		{Name: "second", Roles: submitRole, State: topology.StateDown, Draining: true},
	} {
		setPeer(first, topology.Node{Name: "second", Roles: submitRole, State: topology.StateDown})
		checkConvergence(t, []*Manager{first, second}, rootA, rootB)
		setPeer(first, former)
		checkConvergence(t, []*Manager{first}, rootA)
	}
}

func TestEmptyLockDoesNotSynchronizeAnEmptyNode(t *testing.T) {
	lock := startLock(t)
	intact := newTestManager(t, lock, "intact", rootA, rootB)
	intact.pollSources(t.Context())
	require.Empty(t, intact.Waiting(), "a node without peers")
	startEmptyNode := func() *Manager {
		testutil.Must(lock.Delete(t.Context(), "/", clientv3.WithPrefix()))
		empty := newTestManager(t, lock, "empty", rootA)
		empty.options.PollInterval = time.Hour
		setPeer(empty, topology.Node{Name: "intact", Roles: submitRole})
		checkConvergence(t, []*Manager{empty}, rootA)
		require.False(t, empty.Store().IsSynchronized())
		return empty
	}

	empty := startEmptyNode()
	checkConvergence(t, []*Manager{intact, empty}, rootA, rootB)
	require.True(t, empty.Store().IsSynchronized())

	// Only the removal of a silent peer ends the wait.
	empty = startEmptyNode()
	empty.options.PollInterval = time.Nanosecond
	empty.pollSources(t.Context())
	require.False(t, empty.Store().IsSynchronized())
	empty.options.ListNodes = func() []topology.Node { return nil }
	empty.pollSources(t.Context())
	require.True(t, empty.Store().IsSynchronized())
}

// The running node's files come from a restored operator directory, or it runs a release without revisions.
func TestNewerFilesWithLowerRevisionApply(t *testing.T) {
	for _, revision := range []ConfigurationRevision{0, 2} {
		lock := startLock(t)
		running, stopped := newTestManager(t, lock, "running", rootA), newTestManager(t, lock, "stopped", rootA)
		setRevision(running, revision)
		setRevision(stopped, 4)
		checkConvergence(t, []*Manager{running, stopped}, rootA)
		writeFile(t, running.options.Files.Roots[0], chaintest.EncodePEM(rootA, rootB))
		checkConvergence(t, []*Manager{running}, rootA, rootB)
		writeFile(t, running.options.Files.BlockedKeys[0], chaintest.EncodePEM(rootA))
		checkConvergence(t, []*Manager{running}, rootB)
		restarted := testutil.Must(NewManager(stopped.options))
		checkConvergence(t, []*Manager{restarted, running}, rootB)

		// The restored directory's next revision keeps the same files in force, although it is still the lower one.
		if revision > 0 {
			setRevision(running, revision+1)
		}
		checkConvergence(t, []*Manager{restarted, running}, rootB)

		writeFile(t, restarted.options.Files.Roots[0], chaintest.EncodePEM(rootC))
		setRevision(restarted, 5)
		checkConvergence(t, []*Manager{restarted, running}, rootC)
	}
}

func TestReplacedFilesDoNotApplyAgain(t *testing.T) {
	// 0 is a node that was stopped before the upgrade from a release without revisions.
	for _, oldRevision := range []ConfigurationRevision{0, 1} {
		lock := startLock(t)
		options := newOptions(t, lock, "updated", rootA, rootB)
		oldOptions := newOptions(t, lock, "restored", rootA, rootB)
		oldOptions.Files.BlockedKeys = options.Files.BlockedKeys
		checkConvergence(t, []*Manager{startNodeWithRevision(options, 1), startNodeWithRevision(oldOptions, oldRevision)}, rootA, rootB)

		// The files change while the node is stopped, and its data directory is emptied.
		writeFile(t, options.Files.Roots[0], chaintest.EncodePEM(rootA))
		require.NoError(t, os.Remove(options.StatePath))
		updated := startNodeWithRevision(options, 2)
		checkConvergence(t, []*Manager{updated}, rootA)

		// The other host is updated, and then restored with its former bundle.
		newerOptions := oldOptions
		newerOptions.Files = options.Files
		checkConvergence(t, []*Manager{updated, startNodeWithRevision(newerOptions, 2)}, rootA)
		checkConvergence(t, []*Manager{updated, startNodeWithRevision(oldOptions, oldRevision)}, rootA)
	}
}

// A rollout that replaces every shard waits for the first node before it changes the others.
func TestNodeWithoutACommonKeyDoesNotWaitForItsPeers(t *testing.T) {
	lock := startLock(t)
	newTestManager(t, lock, "outdated", rootA).pollSources(t.Context())
	options := newOptions(t, lock, "updated", rootB)
	options.Signers, options.PollInterval = options.Signers[:1], time.Nanosecond
	updated := testutil.Must(NewManager(options))
	setPeer(updated, topology.Node{Name: "outdated", Roles: submitRole})
	checkConvergence(t, []*Manager{updated}, rootB)
	require.Empty(t, updated.Waiting())
}

func startNodeWithRevision(options Options, revision ConfigurationRevision) *Manager {
	options.ReadRevision = func() ConfigurationRevision { return revision }
	return testutil.Must(NewManager(options))
}

// An `apply` installed revision 2 only on a stopped node, which the next run skipped.
func TestUnpublishedOlderRevisionDoesNotApply(t *testing.T) {
	lock := startLock(t)
	options, skippedOptions := newOptions(t, lock, "updated", rootA), newOptions(t, lock, "skipped", rootA)
	skippedOptions.Files.BlockedKeys = options.Files.BlockedKeys
	checkConvergence(t, []*Manager{startNodeWithRevision(options, 1), startNodeWithRevision(skippedOptions, 1)}, rootA)
	writeFile(t, skippedOptions.Files.Roots[0], chaintest.EncodePEM(rootA, rootB))
	updated := startNodeWithRevision(options, 3)
	checkConvergence(t, []*Manager{updated}, rootA)
	checkConvergence(t, []*Manager{updated, startNodeWithRevision(skippedOptions, 2)}, rootA)
}

func TestChangesAfterARestoreApplyBelowTheHighestRevision(t *testing.T) {
	lock := startLock(t)
	options := newOptions(t, lock, "running", rootA)
	checkConvergence(t, []*Manager{startNodeWithRevision(options, 9), startNodeWithRevision(newOptions(t, lock, "stopped", rootA), 9)}, rootA)
	for i, added := range []*chaintest.Certificate{rootB, rootC} {
		writeFile(t, options.Files.Roots[0], chaintest.EncodePEM(rootA, added))
		checkConvergence(t, []*Manager{startNodeWithRevision(options, ConfigurationRevision(2+i))}, rootA, added)
	}
}

// The earlier release united all files, and left no record of their order: the other node may as well have
// added the root by an edit on its host. `tilelog apply` therefore raises the ambiguous revision.
func TestRootDeletedBeforeTheUpgradeIsRefusedBesideADeadNode(t *testing.T) {
	lock := startLock(t)
	options := newOptions(t, lock, "upgraded", rootA)
	checkConvergence(t, []*Manager{startNodeWithRevision(options, 0), newTestManager(t, lock, "dead", rootA, rootB)}, rootA, rootB)
	upgraded := startNodeWithRevision(options, 2)
	upgraded.pollSources(t.Context())
	require.Equal(t, ConfigurationRevision(2), upgraded.GetAmbiguousRevision())
	require.Equal(t, []string{"merge: the files of node dead also apply, although its revision 0 is lower, because their order is unknown"}, upgraded.ListErrors())
	setRevision(upgraded, 3)
	checkConvergence(t, []*Manager{upgraded}, rootA)
	require.Zero(t, upgraded.GetAmbiguousRevision())
}
