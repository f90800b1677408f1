package submit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

func TestOnlyAFloodOfOldDuplicatesWaitsAndOnlyForCongestion(t *testing.T) {
	var pacer duplicatePacer
	require.Zero(t, pacer.planDelay(0, time.Hour))
	require.Zero(t, pacer.planDelay(time.Second, admission.HoldTimeout+time.Second), "a retry after a failover")
	for range 2 * maxExemptionCount {
		pacer.recordNewEntry()
	}
	for range maxExemptionCount {
		require.Zero(t, pacer.planDelay(time.Second, time.Hour))
	}
	require.Equal(t, 160*time.Millisecond, pacer.planDelay(10*time.Millisecond, time.Hour))
	require.Equal(t, maxDuplicateDelay, pacer.planDelay(time.Second, time.Hour))
}
