package e2e

import (
	"fmt"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
)

// requireTotalLossReport expects `status`, the status page and `recover` to name procedure for empty nodes whose mirror has the shard.
func (cluster fixture) requireTotalLossReport(procedure string) {
	cluster.waitUntil(func() error {
		output, _ := cluster.runOperator(time.Minute, "status")
		overview, _ := cluster.FetchBody(cluster.t.Context(), cluster.Nodes[0].AdminURL+"/overview.json")
		if !strings.Contains(output, "OUTAGE.\n\nOnly the mirror has") || !strings.Contains(output, procedure) || !strings.Contains(string(overview), procedure) {
			return fmt.Errorf("expected an outage that names %q: %s\n%s", procedure, output, overview)
		}
		require.NotContains(cluster.t, output, "shard create")
		return nil
	})
	_, err := cluster.runOperator(time.Minute, "recover")
	require.ErrorContains(cluster.t, err, procedure)
}
