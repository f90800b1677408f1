package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
)

func TestNodeWithoutWitnessesServesTheCosignedCheckpoint(t *testing.T) {
	cluster := startEvidenceCluster(t)
	waitForStatusCode := func(node *harness.Node, expected int) {
		cluster.waitUntil(func() error {
			response, err := cluster.SendRequest(t.Context(), http.MethodGet, node.GetShardURL("checkpoint.witnessed"), nil)
			if err == nil && response.StatusCode != expected {
				return fmt.Errorf("status %d, expected %d", response.StatusCode, expected)
			}
			return err
		})
	}
	waitForStatusCode(cluster.Nodes[0], http.StatusNotFound)

	witness, _ := cluster.startWitness("witness.test", harness.GenerateEd25519Key)
	cluster.restartWithMirror(witness)
	deviating := cluster.Nodes[0]
	configuration, err := config.Load(deviating.GetConfigFile())
	require.NoError(t, err)
	configuration.OutsideEvidence.Witnesses = nil
	require.NoError(t, configuration.Save(deviating.GetConfigFile()))
	// The other nodes take over during the outage, and the shard does not move back.
	cluster.killNodes(deviating)
	cluster.waitForWrites(cluster.Nodes[1:]...)
	cluster.startNodes(deviating)
	cluster.waitForCurrentTree(deviating.GetShardURL("checkpoint.witnessed"), witness)

	cluster.killNodes(cluster.Nodes[1:]...)
	waitForStatusCode(deviating, http.StatusServiceUnavailable)
}
