package hedge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/hedge"
)

func TestDelayFollowsLatencyWithinBounds(t *testing.T) {
	var estimator hedge.DelayEstimator
	require.Equal(t, 50*time.Millisecond, estimator.GetDelay())
	for _, step := range []struct{ latency, expected time.Duration }{
		{100 * time.Millisecond, 400 * time.Millisecond}, {time.Minute, time.Second}, {time.Millisecond, 50 * time.Millisecond},
	} {
		for range 100 {
			estimator.RecordLatency(step.latency)
		}
		require.InDelta(t, step.expected, estimator.GetDelay(), float64(time.Millisecond))
	}
}
