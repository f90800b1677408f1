package dedup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
)

func TestLagLimitFollowsTheRateOfTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log logState
		size := ct.TreeSize(1e9)
		// growLog returns the lag limit at the end of duration.
		growLog := func(entriesPerSecond int, duration time.Duration) (lagLimit int) {
			const step = 10 * time.Millisecond
			for range duration / step {
				time.Sleep(step)
				size += ct.TreeSize(entriesPerSecond / int(time.Second/step))
				lagLimit = int(size - log.computeMinWatermark(size))
			}
			return lagLimit
		}
		require.Equal(t, minLagLimit, growLog(3000, 100*time.Millisecond), "the first size counted as growth")
		require.InEpsilon(t, 30_000, growLog(100_000, time.Second), 0.15)
		require.Greater(t, growLog(0, 500*time.Millisecond), 20_000, "a short pause ended the measurement")
		require.Equal(t, maxLagLimit, growLog(1_000_000, time.Second))
		require.Equal(t, minLagLimit, growLog(3000, 10*time.Second))
	})
}
