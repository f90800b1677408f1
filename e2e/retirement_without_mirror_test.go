package e2e

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// startMirrorWithoutTiles starts a mirror that refuses every request for a tile.
func (cluster fixture) startMirrorWithoutTiles() config.OutsideEvidence {
	mirror, _, _ := cluster.startMirror()
	cluster.interceptMirror(&mirror, func(request *http.Request) int {
		if strings.Contains(request.URL.Path, "/tile/") {
			return http.StatusForbidden
		}
		return http.StatusOK
	})
	return config.OutsideEvidence{Mirror: mirror}
}

// waitUntilAllNodesAreReady allows two minutes, because these tests assert no recovery time.
func (cluster fixture) waitUntilAllNodesAreReady() {
	testutil.WaitUntil(cluster.t, 2*time.Minute, "every node is ready", func() bool { return harness.WaitUntilReady(cluster.t.Context(), cluster.Nodes...) == nil })
}

func (cluster fixture) repeatShardCommand(name string, flags ...string) {
	shard := cluster.Target.Logs[0].Name
	cluster.waitUntil(func() error {
		_, err := cluster.runOperator(harness.RecoveryTimeout, append([]string{"shard", name, shard, "--confirm", shard}, flags...)...)
		return err
	})
}

func runInEachMirrorMode(t *testing.T, test func(*testing.T, fixture)) {
	installServers(t)
	t.Parallel()
	for _, mode := range []config.MirrorMode{config.MirrorAsynchronous, config.MirrorSynchronous} {
		t.Run(string(mode), func(t *testing.T) {
			cluster := startEvidenceCluster(t)
			cluster.MirrorMode = mode
			test(t, cluster)
		})
	}
}

// If the node with the mirror becomes the sequencer, the command waits for that mirror instead.
func TestRetirementFailsIfOnlyAnotherNodeHasTheMirror(t *testing.T) {
	runInEachMirrorMode(t, testRetirementBesideADeviatingMirror)
}

func testRetirementBesideADeviatingMirror(t *testing.T, cluster fixture) {
	cluster.logChain(cluster.Nodes[0], cluster.issueChain())
	cluster.repeatShardCommand("freeze")
	_, standby, _ := cluster.findRoles()
	configuration := testutil.Must(config.Load(standby.GetConfigFile()))
	configuration.OutsideEvidence = cluster.startMirrorWithoutTiles()
	require.NoError(t, configuration.Save(standby.GetConfigFile()))
	cluster.restartNodes(standby)
	cluster.waitUntilAllNodesAreReady()

	shard := cluster.Target.Logs[0].Name
	cluster.waitForOperatorOutput("mirror", "shard", "retire", shard, "--confirm", shard)
}

func TestRetirementFailsIfTheMirrorWasRemoved(t *testing.T) {
	runInEachMirrorMode(t, testRetirementAfterTheRemovalOfTheMirror)
}

func testRetirementAfterTheRemovalOfTheMirror(t *testing.T, cluster fixture) {
	evidence := cluster.startMirrorWithoutTiles()
	cluster.configureEvidence(evidence)
	cluster.restartNodes(cluster.Nodes...)
	cluster.waitUntilAllNodesAreReady()
	cluster.waitForWrites(cluster.Nodes...)
	isSynchronous := cluster.MirrorMode == config.MirrorSynchronous
	if isSynchronous {
		cluster.waitForStatusAndJSON(` synchronous\b`, `"mirror_mode":"synchronous"`)
	}
	cluster.repeatShardCommand("freeze")
	cluster.configureEvidence(config.OutsideEvidence{IsNone: true})
	cluster.restartNodes(cluster.Nodes...)
	shard := cluster.Target.Logs[0].Name
	if isSynchronous {
		// The shard has no sequencer until it is detached.
		cluster.waitForOperatorOutput("tilelog mirror detach", "status")
		_, err := cluster.runOperator(3*time.Second, "shard", "retire", shard, "--confirm", shard, "--without-mirror")
		require.Error(t, err)
		cluster.waitUntil(func() error {
			_, err := cluster.runOperator(harness.RecoveryTimeout, "mirror", "detach", "--yes")
			return err
		})
	}
	cluster.waitUntilAllNodesAreReady()

	cluster.waitForOperatorOutput("has had a mirror", "shard", "retire", shard, "--confirm", shard)
	require.NotContains(t, testutil.Must(cluster.runOperator(harness.RecoveryTimeout, "shard", "list")), "retired")
	cluster.repeatShardCommand("retire", "--without-mirror")
}
