package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/load"
	"navarretrust.example/tilelog/internal/testkit/throughput"
)

// This test fails if the nodes rename a metric that the report reads.
func TestThroughputReportIsComplete(t *testing.T) {
	t.Parallel()
	workload := load.DefaultOptions()
	workload.FollowWeights, workload.DrainTimeout = true, harness.RecoveryTimeout
	result, err := throughput.RunLocally(t.Context(),
		throughput.LocalOptions{Layout: throughput.Layout{ShardCount: 1, WriteSetSize: 3, HasTLS: true}, Binary: binaries[harness.Tilelog], NodeCount: 3},
		throughput.Options{Steps: []throughput.Step{{Rate: 100}}, Duration: 4 * time.Second, Workload: workload, ClientCount: 1, Directory: t.TempDir()})
	require.NoError(t, err)
	var report strings.Builder
	require.NoError(t, throughput.WriteReport(&report, []*throughput.Result{result}, 79))
	require.NotContains(t, report.String(), "not measured")
	for _, expected := range []string{"sequencer", "| receipt ", "commit_phase swap", "segments_unsealed", "Verification: PASSED"} {
		require.Contains(t, report.String(), expected)
	}
}
