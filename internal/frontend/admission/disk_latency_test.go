package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDiskLatencyAddsCreditsOnlyWhileItIsSlow(t *testing.T) {
	for diskLatency, expectedSize := range map[time.Duration]int{
		normalDiskLatency: minWindowSize, 150 * time.Millisecond: minWindowSize + 400, time.Hour: minWindowSize + 1000,
	} {
		synctest.Test(t, func(t *testing.T) {
			window, size := newWindowAtDistance(0), 0
			window.GetDiskLatency = func() time.Duration { return diskLatency }
			for window.AcquireCredit(t.Context(), 0, Client{}) == nil {
				size++
			}
			require.Equal(t, expectedSize, size, "disk latency %v", diskLatency)
		})
	}
}
