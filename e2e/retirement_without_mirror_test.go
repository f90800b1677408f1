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
func (cluster fixture) startMirrorWithoutTiles() (_ config.OutsideEvidence, shardURL string) {
	mirror, shardURL, _ := cluster.startMirror()
	cluster.interceptMirror(&mirror, func(request *http.Request) int {
		if strings.Contains(request.URL.Path, "/tile/") {
			return http.StatusForbidden
		}
		return http.StatusOK
	})
	return config.OutsideEvidence{Mirror: mirror}, shardURL
}

// waitUntilAllNodesAreReady allows two minutes, because these tests assert no recovery time.
func (cluster fixture) waitUntilAllNodesAreReady() {
	testutil.WaitUntil(cluster.t, 2*time.Minute, "every node is ready", func() bool { return harness.WaitUntilReady(cluster.t.Context(), cluster.Nodes...) == nil })
}

func (cluster fixture) repeatShardCommand(name string) {
	shard := cluster.Target.Logs[0].Name
	cluster.waitUntil(func() error {
		_, err := cluster.runOperator(harness.RecoveryTimeout, "shard", name, shard, "--confirm", shard)
		return err
	})
}

// If the node with the mirror becomes the sequencer, the command waits for that mirror instead.
func TestRetirementFailsIfOnlyAnotherNodeHasTheMirror(t *testing.T) {
	cluster := startEvidenceCluster(t)
	cluster.logChain(cluster.Nodes[0], cluster.issueChain())
	cluster.repeatShardCommand("freeze")
	_, standby, _ := cluster.findRoles()
	configuration := testutil.Must(config.Load(standby.GetConfigFile()))
	configuration.OutsideEvidence, _ = cluster.startMirrorWithoutTiles()
	require.NoError(t, configuration.Save(standby.GetConfigFile()))
	cluster.restartNodes(standby)
	cluster.waitUntilAllNodesAreReady()

	shard := cluster.Target.Logs[0].Name
	cluster.waitForOperatorOutput("mirror", "shard", "retire", shard, "--confirm", shard)
}

// See journal/bug-retire-trusts-sequencer-without-mirror.md.
func TestRetirementWaitsForATemporarilyRemovedMirror(t *testing.T) {
	cluster := startEvidenceCluster(t)
	evidence, shardURL := cluster.startMirrorWithoutTiles()
	cluster.configureEvidence(evidence)
	cluster.restartNodes(cluster.Nodes...)
	cluster.waitUntilAllNodesAreReady()
	cluster.waitForWrites(cluster.Nodes...)
	cluster.repeatShardCommand("freeze")
	cluster.configureEvidence(config.OutsideEvidence{IsNone: true})
	cluster.restartNodes(cluster.Nodes...)
	cluster.waitUntilAllNodesAreReady()

	cluster.repeatShardCommand("retire")
	_, err := cluster.FetchBody(t.Context(), shardURL+"tile/data/000.p/1")
	testutil.ExpectFailure(t, func(t require.TestingT) {
		require.NoError(t, err, "the shard is retired, and the mirror lacks its entries")
	})
}
