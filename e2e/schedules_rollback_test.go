package e2e

// The TestSchedule tests run fixed sequences of faults, which journal/fault-harness.md lists.
// "Nearest form" marks one whose exact message order cannot be forced from outside.
// This file has those about stale, foreign and cloned disks.

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
)

func (cluster fixture) requireNoCheckpoint(nodes ...*harness.Node) {
	for _, node := range nodes {
		checkpoint, err := node.ReadCheckpoint(cluster.t.Context())
		require.ErrorContains(cluster.t, err, "status 503", "%s served checkpoint %q", node, checkpoint.Text)
	}
}

func TestSchedule01RestoredAndLaggingMajorityRefuses(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	nodeA, nodeB, nodeC := cluster.findRoles()
	snapshots := cluster.takeSnapshots(nodeB)
	cluster.IsolateNodes(nodeC)
	cluster.waitForWrites(nodeA, nodeB)

	cluster.killNodes(nodeB)
	cluster.restoreSnapshots(disk.BlockLevel, snapshots...)
	cluster.IsolateNodes(nodeA)
	cluster.Reconnect(nodeList{nodeB}, nodeList{nodeC})
	cluster.startNodes(nodeB)
	cluster.requireRefusals(nodeB, nodeC)
	cluster.requireNoCheckpoint(nodeB, nodeC)
	cluster.requireRecovery()
}

func TestSchedule02ResumedSequencerWithRolledBackMemberSignsNothing(t *testing.T) {
	cluster := startCluster(t, harness.Options{ExternalEtcd: true})
	nodeC, nodeA, nodeB := cluster.findRoles() // S1 runs on C.
	machineA, machineB, machineC := nodeList{nodeA, cluster.EtcdMembers[0]}, nodeList{nodeB, cluster.EtcdMembers[1]}, nodeList{nodeC, cluster.EtcdMembers[2]}
	cluster.IsolateNodes(machineC...)
	require.NoError(t, nodeC.Process().Pause())
	// The snapshots must precede the takeover.
	cluster.Partition(machineA, machineB)
	snapshots := cluster.takeSnapshots(machineB...)
	cluster.Reconnect(machineA, machineB)
	cluster.waitForWrites(nodeA, nodeB)

	cluster.killNodes(machineB...)
	cluster.restoreSnapshots(disk.BlockLevel, snapshots...)
	cluster.IsolateNodes(machineA...)
	cluster.Reconnect(machineB, machineC)
	cluster.startNodes(machineB...)
	require.NoError(t, nodeC.Process().Resume())
	cluster.requireRefusals(nodeB, nodeC)
	cluster.requireNoCheckpoint(nodeB, nodeC)

	// The etcd cluster itself has forked; the member that kept the lost writes cannot rejoin.
	// Its links stay cut, because a delayed heartbeat from it makes the restored etcd member panic.
	cluster.killNodes(cluster.EtcdMembers[0])
	cluster.Reconnect(nodeList{nodeA}, machineB)
	cluster.Reconnect(nodeList{nodeA}, machineC)
	cluster.requireService()
}

// Nearest form: the sequencer keeps the lock and resends whatever B lacks, while
// C is unreachable, so no new epoch can recover B.
func TestSchedule03RetransmissionDoesNotRecoverMember(t *testing.T) {
	cluster := startCluster(t, harness.Options{ExternalEtcd: true})
	nodeA, nodeB, nodeC := cluster.findRoles()
	snapshots := cluster.takeSnapshots(nodeB)
	cluster.waitForWrites(nodeA)
	cluster.IsolateNodes(nodeC)
	cluster.killNodes(nodeB)
	cluster.restoreSnapshots(disk.BlockLevel, snapshots...)
	cluster.startNodes(nodeB)

	cluster.requireRefusals(nodeA, nodeB)
	cluster.requireNoCheckpoint(nodeA, nodeB)
	status, err := nodeB.ReadStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, "recovering", status.GetState(nodeB))
	cluster.requireRecovery()
}

// waitUntilSealed waits until every node holds one segment and has trimmed it from its WAL.
func (cluster fixture) waitUntilSealed() {
	for _, node := range cluster.Nodes {
		for _, expected := range []string{"\ntilelog_segments_held 1\n", "\ntilelog_segments_unsealed 0\n"} {
			cluster.waitUntil(func() error {
				metrics, err := cluster.FetchBody(cluster.t.Context(), node.AdminURL+"/metrics")
				if err == nil && !strings.Contains(string(metrics), expected) {
					err = fmt.Errorf("the metrics of %s lack %q", node, expected)
				}
				return err
			})
		}
	}
}

func TestSchedule07SegmentSurvivesRollingRestore(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{})
	snapshots := cluster.takeSnapshots(cluster.Nodes...)
	cluster.waitForWrites(cluster.Nodes...)
	cluster.appendEntries(segmentSize + tileWidth)
	cluster.waitUntilSealed()
	for index, node := range cluster.Nodes {
		cluster.killNodes(node)
		cluster.restoreSnapshots(disk.BlockLevel, snapshots[index])
		cluster.startNodes(node)
		cluster.waitUntilReady(node)
	}
	cluster.requireRecovery()
}

func TestSchedule09CloneCannotFormSecondMajority(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	nodeA, nodeB, nodeC := cluster.findRoles()
	clone, err := nodeB.Clone()
	require.NoError(t, err)
	cluster.IsolateNodes(nodeA, clone)
	cluster.startNodes(clone)

	cluster.waitForWrites(nodeB, nodeC)
	cluster.requireRefusals(nodeA, clone)
	cluster.requireNoCheckpoint(nodeA, clone)
	cluster.requireCoveredReceipt(nodeB, nodeC, cluster.issueChain())
	cluster.requireRecovery()
}

// Nearest form: a node starts with the files of another log, whose tail and
// index are well formed and longer, but which no sequencer of this log wrote.
// The node refuses them itself, so the sequencer's own check is not reached.
func TestSchedule10ForeignTailIsNotSigned(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{})
	other, err := harness.Start(t.Context(), harness.Options{Directory: t.TempDir(), Binaries: binaries})
	require.NoError(t, err)
	foreign := newFixture(t, other)
	foreign.appendEntries(2 * tileWidth)
	foreign.killNodes(foreign.Nodes...)

	cluster.appendEntries(10)
	expected := cluster.readCheckpoint(cluster.Nodes[0])
	// After a restart of all nodes, takeover considers the tail of every member.
	cluster.killNodes(cluster.Nodes...)
	require.NoError(t, disk.Wipe(cluster.Nodes[0].DataDirectory))
	require.NoError(t, foreign.takeSnapshots(foreign.Nodes[0])[0].CopyTo(cluster.Nodes[0].DataDirectory))
	cluster.startNodes(cluster.Nodes...)
	cluster.requireRefusals(cluster.Nodes[1:]...)
	cluster.requireNoCheckpoint(cluster.Nodes[1:]...)
	require.False(t, cluster.Nodes[0].Process().IsAlive())
	require.Contains(t, cluster.FormatLogs(10), "WAL belongs to log ID")

	require.NoError(t, disk.Wipe(cluster.Nodes[0].DataDirectory))
	cluster.startNodes(cluster.Nodes[0])
	cluster.waitForCommits(cluster.Nodes[1])
	require.Equal(t, expected.RootHash, cluster.readCheckpoint(cluster.Nodes[1]).RootHash)
	cluster.requireRecovery()
}

func TestSchedule19RestoreOfAllNodesSignsNothing(t *testing.T) {
	t.Parallel()
	for _, method := range []disk.RestoreMethod{disk.RsyncDelete, disk.RsyncInPlace, disk.RsyncSkippingMarker, disk.CopyOver, disk.Tar} {
		t.Run(string(method), func(t *testing.T) {
			if _, err := exec.LookPath("rsync"); err != nil && strings.HasPrefix(string(method), "rsync") {
				t.Skip("rsync is not installed")
			}
			cluster := startIdleCluster(t, harness.Options{})
			cluster.waitForWrites(cluster.Nodes...)
			checkpointFile := filepath.Join(cluster.Directory, "checkpoint")
			require.NoError(t, os.WriteFile(checkpointFile, []byte(cluster.readCheckpoint(cluster.Nodes[0]).Text), 0o600))
			cluster.stopNodes(cluster.Nodes...)
			snapshots := cluster.takeSnapshots(cluster.Nodes...)
			cluster.startNodes(cluster.Nodes...)
			cluster.waitForWrites(cluster.Nodes...)

			cluster.stopNodes(cluster.Nodes...)
			cluster.restoreSnapshots(method, snapshots...)
			cluster.startNodes(cluster.Nodes...)
			cluster.requireRefusals(cluster.Nodes...)
			// The evidence must survive another restart.
			cluster.restartNodes(cluster.Nodes...)
			cluster.requireRefusals(cluster.Nodes...)

			output, err := cluster.runRecover("--checkpoint", checkpointFile)
			require.Error(t, err)
			require.Regexp(t, "copied|rolled back|restored", output)
			cluster.submitRefusedChains(3, cluster.Nodes...)
			cluster.requireNoCheckpoint(cluster.Nodes...)
		})
	}
}
