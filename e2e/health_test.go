package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/harness"
)

func TestHealthFailsOnlyOnTheNodeThatCannotReachTheSequencer(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	sequencer, disconnected, other := cluster.findRoles()
	isHealthy := func(node *harness.Node) bool {
		response, err := cluster.SendRequest(t.Context(), http.MethodGet, node.URL+"/health", nil)
		return err == nil && response.StatusCode == http.StatusOK
	}
	cluster.Partition(nodeList{sequencer}, nodeList{disconnected})
	// The shard may instead move to the node that reaches both.
	require.Eventually(t, func() bool {
		if !isHealthy(disconnected) {
			return true
		}
		response, err := disconnected.SubmitChain(t.Context(), cluster.issueChain())
		return err == nil && response.StatusCode == http.StatusOK
	}, harness.RecoveryTimeout, 100*time.Millisecond, "%s is healthy but returns no receipts", disconnected)
	require.True(t, isHealthy(other))

	cluster.HealNetwork()
	require.Eventually(t, func() bool { return isHealthy(disconnected) }, harness.RecoveryTimeout, 100*time.Millisecond)
	cluster.requireRecovery()
}
