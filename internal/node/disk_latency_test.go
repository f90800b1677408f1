package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDiskLatencyFollowsOnlyLastingChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncDuration, syncCount atomic.Int64
		meter := diskLatencyMeter{syncDisk: func() error {
			syncCount.Add(1)
			time.Sleep(time.Duration(syncDuration.Load()))
			return nil
		}}
		takeSample := func(duration time.Duration) time.Duration {
			syncDuration.Store(int64(duration))
			for range 3 {
				meter.getLatency()
			}
			time.Sleep(time.Minute)
			return time.Duration(meter.latency.Load())
		}
		const slow, fast = 150 * time.Millisecond, time.Millisecond
		require.Zero(t, takeSample(time.Second))
		require.Zero(t, takeSample(slow))
		require.Equal(t, slow, takeSample(slow))
		require.Equal(t, fast, takeSample(fast))
		require.Equal(t, fast, takeSample(time.Second))
		require.EqualValues(t, 5, syncCount.Load(), "concurrent calls share a sample, and an idle meter takes none")
	})
}
