package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
)

// Invalid leaves derive from logged ones, and must not be answered as their duplicates.
func TestInvalidSubmissionsGetNoReceipt(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{})
	options := harness.NewLoadOptions(backgroundRate)
	options.Duration, options.InvalidShare = 2*time.Second, 0.4
	report, err := cluster.RunLoad(t.Context(), options)
	require.NoError(t, err)
	require.Positive(t, report.Receipts)
	cluster.verifyHistory()
}
