package diagnosis

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/traffic"
)

func TestRateLimitedRequestsAreRefusals(t *testing.T) {
	cluster := newHealthyCluster()
	limited := traffic.Report{
		PerSecond: traffic.Counts{Requests: 100},
		Errors:    []traffic.ErrorRate{{Status: refusal.RateLimit.Status, Cause: refusal.RateLimit.Cause, PerSecond: 91, Samples: []traffic.Sample{{}}}},
	}
	cluster.Nodes[0].Submissions, cluster.Nodes[0].Reads = limited, limited
	report := cluster.BuildReport()
	require.Equal(t, Degraded, report.Health)
	require.Len(t, report.Findings, 2)
	require.Equal(t, "91% of recent submissions were refused, most often with rate_limit.", report.Findings[0].Cause)
	require.Equal(t, "91% of recent reads were refused, most often with rate_limit.", report.Findings[1].Cause)
	require.Empty(t, ListProblems(report.Findings), "a client must not be able to block a procedure")
}
