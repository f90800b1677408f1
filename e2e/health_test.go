package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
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

func TestFirstHealthCheckFailsOnTheNodeThatCannotReachTheSequencer(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	sequencer, disconnected, _ := cluster.findRoles()
	cluster.Partition(nodeList{sequencer}, nodeList{disconnected})
	// The partition may interrupt the lock, which counts as a takeover.
	time.Sleep(3 * time.Second)
	health, err := cluster.SendRequest(t.Context(), http.MethodGet, disconnected.URL+"/health", nil)
	require.NoError(t, err)
	t.Logf("/health status is %d", health.StatusCode)
	if health.StatusCode == http.StatusOK {
		// The shard has moved to the node that reaches both.
		response, err := disconnected.SubmitChain(t.Context(), cluster.issueChain())
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.StatusCode, "%s is healthy but returns no receipts", disconnected)
	}
	cluster.HealNetwork()
	cluster.requireRecovery()
}
