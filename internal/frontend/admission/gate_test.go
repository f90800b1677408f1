package admission

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGateLetsTheNetworkOvertakeABacklog(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const backlogCount = 1000 * passesPerPoll
	var gate Gate
	var requests sync.WaitGroup
	var passedCount atomic.Int64
	for range backlogCount {
		requests.Go(func() {
			gate.Pass()
			passedCount.Add(1)
		})
	}
	YieldToNetwork()
	require.Less(t, passedCount.Load(), int64(backlogCount/2))
	requests.Wait()
	require.Zero(t, gate.GetOverloadDelay())
}

func TestGateReportsOnlyTheDelayOfAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate Gate
		measureDelay := func(delay time.Duration) time.Duration {
			gate.closeTime, gate.waiters = time.Now(), []gateWaiter{{enqueuedAt: time.Now()}}
			time.Sleep(delay)
			return gate.GetOverloadDelay()
		}
		require.Zero(t, measureDelay(maxBurstDuration/2))
		require.Equal(t, maxBurstDuration, measureDelay(maxBurstDuration))
		require.Equal(t, MinOverloadDelay, measureDelay(MinOverloadDelay))
		require.Zero(t, measureDelay(MinOverloadDelay/2))
		time.Sleep(overloadDuration)
		require.Zero(t, measureDelay(MinOverloadDelay))
	})
}
