package scenario

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// generateSamples returns 100 samples per second, alternating between two endpoints.
func generateSamples(getLatency func(index int) float64) (result samples) {
	for index := range 2000 {
		result = append(result, sample{time.Duration(index) * 10 * time.Millisecond, getLatency(index), index % 2})
	}
	return result
}

func TestPercentilesUseNearestRank(t *testing.T) {
	all := generateSamples(func(index int) float64 { return float64(200 - index) })
	second := all.selectInterval(time.Second, 2*time.Second)
	for _, percent := range []int{1, 50, 99, 100} {
		require.EqualValues(t, percent, second.computePercentile(percent))
	}
	require.True(t, math.IsNaN(all.selectInterval(time.Hour, 2*time.Hour).computePercentile(99)))
}

func TestRecoveryEndsAfterLastSlowSecond(t *testing.T) {
	all := generateSamples(func(index int) float64 {
		if second := index / 100; second == 2 || second == 5 || index%2 == 1 {
			return math.Inf(1)
		}
		return 10
	})
	require.Equal(t, "never", all.formatRecovery(2*time.Second, 20))
	require.Equal(t, "4s", all.excludeEndpoint(1).formatRecovery(2*time.Second, 20))
	require.Equal(t, "0s", all.excludeEndpoint(1).formatRecovery(6*time.Second, 20))
}
