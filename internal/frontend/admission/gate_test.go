package admission

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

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
	require.Zero(t, gate.GetDelay())
}
