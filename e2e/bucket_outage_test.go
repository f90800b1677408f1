package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/s3"
)

// startSynchronousCluster returns once the shard's commits wait for a bucket behind the proxy.
func startSynchronousCluster(t *testing.T) (fixture, *s3.Proxy) {
	cluster := startEvidenceCluster(t)
	mirror, proxy := cluster.startProxiedMirror(harness.Versitygw, s3.Conditions{})
	witness, _ := cluster.startWitness("witness.test", harness.GenerateEd25519Key)
	cluster.configureEvidence(config.OutsideEvidence{Mirror: mirror, Witnesses: []config.Witness{witness}})
	cluster.restartNodes(cluster.Nodes...)
	cluster.waitForAdminText("/metrics", fmt.Sprintf("tilelog_shard_synchronous{shard=%q} 1", cluster.Target.Logs[0].Name), cluster.Nodes...)
	cluster.waitUntilReady(cluster.Nodes...)
	cluster.waitForWrites(cluster.Nodes...)
	return cluster, proxy
}

func (cluster fixture) requireHealth(path string, node *harness.Node) {
	_, err := cluster.FetchBody(cluster.t.Context(), node.URL+path)
	require.NoError(cluster.t, err)
}

func TestIdleSynchronousShardIsHealthy(t *testing.T) {
	cluster, _ := startSynchronousCluster(t)
	node := cluster.Nodes[0]
	cluster.waitForCurrentTree(node.GetShardURL("checkpoint.witnessed"))
	// The loop ends only after one checkpoint has been served for most of an idle interval, and has been replaced.
	var longestLifetime time.Duration
	for previous, deadline := cluster.readCheckpoint(node), time.Now().Add(time.Minute); longestLifetime < protocol.SynchronousIdleInterval-2*time.Second; {
		require.True(t, time.Now().Before(deadline), "the idle shard signs every %s", longestLifetime)
		changeTime := time.Now()
		cluster.waitUntil(func() error {
			cluster.requireHealth("/health", node)
			cluster.requireHealth("/"+cluster.Target.Logs[0].Name+"/checkpoint.witnessed", node)
			if time.Since(changeTime) > protocol.SynchronousIdleInterval-2*time.Second {
				cluster.requireOperatorOutput("The cluster is healthy", "status")
			}
			if current := cluster.readCheckpoint(node); current.Text != previous.Text {
				previous = current
				return nil
			}
			return fmt.Errorf("the checkpoint is unchanged after %s", time.Since(changeTime))
		})
		longestLifetime = time.Since(changeTime)
	}
	cluster.requireHealth("/"+cluster.Target.Logs[0].Name+"/checkpoint.witnessed", node)
}

func TestBucketOutageStopsOnlyNewEntries(t *testing.T) {
	cluster, proxy := startSynchronousCluster(t)
	chain := cluster.issueChain()
	index := cluster.logChain(cluster.Nodes[0], chain)
	cluster.startLoad()
	proxy.SetDown(true)
	cluster.waitForAdminText("/metrics", fmt.Sprintf("tilelog_shard_awaits_mirror{shard=%q} 1", cluster.Target.Logs[0].Name), cluster.Nodes...)
	for _, node := range cluster.Nodes {
		cluster.waitUntil(func() error {
			startTime := time.Now()
			cluster.waitForRefusal(node, "sequencer_unavailable: ")
			if duration := time.Since(startTime); duration > admission.HoldTimeout/2 {
				return fmt.Errorf("%s holds a submission for %s", node, duration)
			}
			return nil
		})
	}
	cluster.waitUntil(func() error {
		for _, node := range cluster.Nodes {
			cluster.requireHealth("/health/read", node)
			cluster.requireHealth("/"+cluster.Target.Logs[0].Name+"/checkpoint", node)
		}
		if response, err := cluster.SendRequest(t.Context(), http.MethodGet, cluster.Nodes[0].URL+"/health", nil); err != nil || response.StatusCode == http.StatusOK {
			return fmt.Errorf("/health gives %v, %w", response, err)
		}
		return nil
	})
	for _, node := range cluster.Nodes {
		require.Equal(t, index, cluster.logChain(node, chain))
	}
	proxy.SetDown(false)
	cluster.requireRecovery()
}
