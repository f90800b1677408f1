package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/inject"
)

func TestOneFastClockDuringRecover(t *testing.T) {
	for _, variant := range []string{"clock-timestamps", "clock-freeze"} {
		t.Run(variant, func(t *testing.T) {
			cluster := startIdleCluster(t, harness.Options{NodeProgram: harness.FaultNode})
			n1, n2, n3 := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
			if variant == "clock-freeze" {
				require.NoError(t, cluster.EditConfigurations(func(node *config.Node) {
					node.Shards[0].FreezeAt = time.Now().AddDate(0, 7, 0).UTC().Truncate(time.Hour)
				}))
				cluster.restartNodes(cluster.Nodes...)
				cluster.waitUntilReady(cluster.Nodes...)
			}
			require.NoError(t, n1.SetFaults(inject.Faults{ClockOffset: 365 * 24 * time.Hour}))
			cluster.killNodes(n3)
			cluster.waitForWriteSet(n1, "n1", "n2")
			_, timestamp := parseReceipt(cluster.submitUntil(n2, cluster.issueChain(), 20*time.Second))
			require.WithinDuration(t, time.Now(), timestamp, time.Minute)
			cluster.killNodes(n2)
			cluster.startNodes(n3)
			output, err := cluster.runOperator(time.Minute, "recover")
			require.Error(t, err, "n1 alone recovered the pair")
			require.Contains(t, output, "empty data directory")
			cluster.startNodes(n2)
			cluster.waitUntilReady(cluster.Nodes...)
			// After a cold start, neither the fast clock nor the right one has an agreed time.
			cluster.killNodes(cluster.Nodes...)
			cluster.startNodes(n1, n3)
			_, err = cluster.runOperator(time.Minute, "recover")
			require.NoError(t, err)
			require.NoError(t, n1.SetFaults(inject.Faults{}))
			cluster.startNodes(n2)
			cluster.waitUntilReady(cluster.Nodes...)
			_, _ = cluster.runOperator(time.Minute, "status", "--wait", "10s")
			response := cluster.submitUntil(n3, cluster.issueChain(), 20*time.Second)
			require.Equal(t, http.StatusOK, response.StatusCode, "%v", response)
			_, timestamp = parseReceipt(response)
			require.WithinDuration(t, time.Now(), timestamp, time.Minute)
		})
	}
}

func TestOneSlowClockWhileANodeIsDown(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{NodeProgram: harness.FaultNode})
	sequencer, second, third := cluster.findRoles()
	require.NoError(t, second.SetFaults(inject.Faults{ClockOffset: -24 * time.Hour}))
	cluster.killNodes(third)
	time.Sleep(time.Minute)
	_, timestamp := parseReceipt(cluster.submitUntil(sequencer, cluster.issueChain(), 20*time.Second))
	require.WithinDuration(t, time.Now(), timestamp, 10*time.Second)
}
