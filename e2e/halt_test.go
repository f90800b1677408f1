package e2e

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
)

// rollBackAllNodes leaves the nodes stopped, and returns a checkpoint that their disks lack.
func (cluster fixture) rollBackAllNodes() harness.Checkpoint {
	cluster.waitForWrites(cluster.Nodes...)
	cluster.killNodes(cluster.Nodes...)
	older := cluster.takeSnapshots(cluster.Nodes...)
	cluster.startNodes(cluster.Nodes...)
	cluster.waitForWrites(cluster.Nodes...)
	lost := cluster.readCheckpoint(cluster.Nodes[0])
	cluster.killNodes(cluster.Nodes...)
	cluster.restoreSnapshots(disk.BlockLevel, older...)
	return lost
}

func (cluster fixture) waitForAdminText(path, expected string, nodes ...*harness.Node) {
	for _, node := range nodes {
		cluster.waitUntil(func() error {
			if body, _ := cluster.FetchBody(cluster.t.Context(), node.AdminURL+path); !strings.Contains(string(body), expected) {
				return fmt.Errorf("%s of %s lacks %q", path, node, expected)
			}
			return nil
		})
	}
}

// requireDurableHalt expects a halt that outlasts its source, a cold start and any one disk.
func (cluster fixture) requireDurableHalt(reason string) {
	cluster.waitForAdminText("/status.json", reason, cluster.Nodes...)
	cluster.configureEvidence(config.OutsideEvidence{IsNone: true})
	for _, wiped := range cluster.Nodes {
		cluster.killNodes(cluster.Nodes...)
		require.NoError(cluster.t, disk.Wipe(wiped.DataDirectory))
		cluster.startNodes(cluster.Nodes...)
		cluster.requireNoSignatures(reason)
	}
}

func TestWitnessHaltsOnlyWithTheLogsSignature(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{})
	lost := cluster.rollBackAllNodes()
	origin, _, _ := strings.Cut(lost.Text, "\n")
	var served atomic.Pointer[string]
	served.Store(new(strings.Replace(lost.Text, fmt.Sprintf("\n%d\n", lost.TreeSize), "\n1000\n", 1)))
	routes := http.NewServeMux()
	routes.HandleFunc("POST /add-checkpoint", func(writer http.ResponseWriter, _ *http.Request) { http.Error(writer, "1000", http.StatusConflict) })
	routes.HandleFunc(fmt.Sprintf("GET /%x/checkpoint", sha256.Sum256([]byte(origin))), func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, *served.Load())
	})
	witness := httptest.NewServer(routes)
	defer witness.Close()
	_, verifierKey, err := harness.GenerateEd25519Key("witness.test")
	require.NoError(t, err)

	// The witness is added after the cold start, so the fork gets signed.
	cluster.startNodes(cluster.Nodes...)
	cluster.waitUntilReady(cluster.Nodes...)
	cluster.configureEvidence(config.OutsideEvidence{Witnesses: []config.Witness{{URL: witness.URL, VerifierKey: verifierKey}}})
	for index, node := range cluster.Nodes {
		if index > 0 {
			_, err := cluster.RunCommand(t.Context(), "status", "--operator", cluster.GetBundles().OperatorDirectory())
			require.ErrorContains(t, err, node.Name+" has 0 sources of outside evidence, expected 1")
		}
		cluster.restartNodes(node)
		cluster.waitUntilReady(cluster.Nodes...)
	}
	cluster.waitForAdminText("/metrics", "\ntilelog_evidence_conflict{", cluster.findSequencer(cluster.Nodes...))
	cluster.waitForWrites(cluster.Nodes...)

	served.Store(&lost.Text)
	cluster.requireDurableHalt("the log has forked")
}

func TestSuppliedProofOfAForkHalts(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{})
	lost := cluster.writeTemporaryFile(cluster.rollBackAllNodes().Text)
	cluster.startNodes(cluster.Nodes...)
	cluster.waitForWrites(cluster.Nodes...)
	_, err := cluster.runRecover("--dry-run", "--checkpoint", lost)
	require.ErrorContains(t, err, "does not extend the supplied checkpoint")
	cluster.waitForWrites(cluster.Nodes...)

	// The newer checkpoint must not hide the older one.
	newer := cluster.writeTemporaryFile(cluster.readCheckpoint(cluster.Nodes[0]).Text)
	output, err := cluster.runRecover("--checkpoint", lost, "--checkpoint", newer)
	require.ErrorContains(t, err, "does not extend the supplied checkpoint")
	require.Contains(t, output, "is permanently halted")
	cluster.submitRefusedChains(3, cluster.Nodes...)
	cluster.requireDurableHalt("the log has forked")
}

func TestSuppliedProofOfARollbackOutlastsRestarts(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{})
	lost := cluster.writeTemporaryFile(cluster.rollBackAllNodes().Text)
	cluster.startNodes(cluster.Nodes[:2]...)
	const reason = "ahead of every tail"
	_, err := cluster.runRecover("--checkpoint", lost)
	require.ErrorContains(t, err, reason)

	cluster.killNodes(cluster.Nodes[:2]...)
	cluster.startNodes(cluster.Nodes...)
	cluster.requireNoSignatures(reason)
}

func TestRecoverRefusesASurvivorThatWasRolledBackAtBlockLevel(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	absent, restored, lagging := cluster.findRoles()
	cluster.killNodes(restored)
	snapshots := cluster.takeSnapshots(restored)
	cluster.startNodes(restored)
	cluster.waitUntilReady(cluster.Nodes...)
	cluster.waitForWrites(cluster.Nodes...)

	// After the restore, only absent holds the last receipts.
	cluster.killNodes(lagging)
	cluster.waitForWrites(absent, restored)
	cluster.killNodes(absent, restored)
	cluster.restoreSnapshots(disk.BlockLevel, snapshots...)
	cluster.startNodes(restored, lagging)
	output, err := cluster.runRecover()
	require.ErrorContains(t, err, "shard is halted")
	require.Regexp(t, restored.Name+` has \d+ entries from epoch \d+ \(rolled back\)`, output)
	cluster.submitRefusedChains(2, restored, lagging)

	cluster.startNodes(absent)
	cluster.requireRecovery()
}

func TestMonitorComparesWithItsEarlierRunsByDefault(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{})
	runMonitor := func() error {
		cluster.startNodes(cluster.Nodes...)
		cluster.waitForWrites(cluster.Nodes...)
		defer cluster.killNodes(cluster.Nodes...)
		_, err := cluster.RunCommand(t.Context(), "monitor", "--once", "--url", cluster.Nodes[0].URL)
		return err
	}
	cluster.killNodes(cluster.Nodes...)
	older := cluster.takeSnapshots(cluster.Nodes...)
	require.NoError(t, runMonitor())
	cluster.restoreSnapshots(disk.BlockLevel, older...)
	require.ErrorContains(t, runMonitor(), "conflicting checkpoints")
}
