package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
)

func (cluster fixture) requireOperatorOutput(expected string, arguments ...string) {
	output, err := cluster.runOperator(time.Minute, arguments...)
	require.NoError(cluster.t, err)
	require.Contains(cluster.t, output, expected)
}

// requireSuspension expects that every node refuses new entries at once, and does all of its other work.
func (cluster fixture) requireSuspension(loggedChain [][]byte, loggedIndex int64) {
	t := cluster.t
	for _, node := range cluster.Nodes {
		require.Equal(t, loggedIndex, cluster.logChain(node, loggedChain))
		cluster.waitUntil(func() error {
			_, err := cluster.FetchBody(t.Context(), node.URL+"/health")
			return err
		})
		cluster.waitForRefusal(node, "shard_suspended: ")
	}
	output, err := cluster.runOperator(time.Minute, "status", "--wait", "30s")
	require.NoError(t, err)
	require.Contains(t, output, "An operator has suspended shard")
	require.Regexp(t, cluster.Target.Logs[0].Name+` +suspended `, output)
}

// waitForRefusal submits new chains, none of which may get a receipt, until one gets a retryable refusal that starts with cause.
func (cluster fixture) waitForRefusal(node *harness.Node, cause string) {
	cluster.waitUntil(func() error {
		response, err := node.SubmitChain(cluster.t.Context(), cluster.issueChain())
		require.NoError(cluster.t, err)
		require.Equal(cluster.t, http.StatusServiceUnavailable, response.StatusCode, "%v", response)
		require.NotEmpty(cluster.t, response.Header.Get("Retry-After"))
		if !strings.HasPrefix(string(response.Body), cause) {
			return fmt.Errorf("%s answered %v, expected the cause %q", node, response, cause)
		}
		return nil
	})
}

func TestSuspensionOutlastsAFailoverAndAPowerCut(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	shard, chain := cluster.Target.Logs[0].Name, cluster.issueChain()
	index := cluster.logChain(cluster.Nodes[0], chain)
	for range 2 {
		cluster.requireOperatorOutput("is suspended with", "shard", "suspend", shard)
	}
	suspendedSize := cluster.readCheckpoint(cluster.Nodes[0]).TreeSize
	cluster.requireSuspension(chain, index)

	sequencer := cluster.findSequencer(cluster.Nodes...)
	cluster.killNodes(sequencer)
	cluster.startNodes(sequencer)
	cluster.waitUntilReady(cluster.Nodes...)
	cluster.killNodes(cluster.Nodes...)
	cluster.startNodes(cluster.Nodes...)
	cluster.waitUntilReady(cluster.Nodes...)
	cluster.requireSuspension(chain, index)
	require.Equal(t, suspendedSize, cluster.readCheckpoint(cluster.Nodes[0]).TreeSize)

	cluster.requireOperatorOutput("accepts submissions", "shard", "resume", shard)
	cluster.requireRecovery()

	cluster.requireOperatorOutput("is frozen", "shard", "freeze", shard, "--confirm", shard)
	output, err := cluster.runOperator(time.Minute, "shard", "resume", shard)
	require.Error(t, err)
	require.Contains(t, output, "it is frozen")
}
