package cluster

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStartsFollowTheLocksLatencyAndSignersDoNotWaitForOthers(t *testing.T) {
	for latency, expectedInterval := range map[time.Duration]time.Duration{0: divideByCores(minTableInterval), time.Second: tableLatencyFactor * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			const expectedCount = 10
			pacer, startTime := newTablePacer(func() { time.Sleep(latency) }), time.Now()
			var admittedCount atomic.Int64
			var callers sync.WaitGroup
			for range 3 * expectedCount {
				callers.Go(func() {
					if pacer.waitForTurn(t.Context(), false, expectedCount*expectedInterval-expectedInterval/2) == nil {
						admittedCount.Add(1)
					}
				})
			}
			synctest.Wait()
			require.NoError(t, pacer.waitForTurn(t.Context(), true, time.Hour))
			require.Zero(t, time.Since(startTime))
			callers.Wait()
			require.EqualValues(t, expectedCount, admittedCount.Load())
			time.Sleep(expectedInterval)
		})
	}
}
