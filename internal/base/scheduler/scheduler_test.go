package scheduler

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	tileEntries    = 256
	negligibleCost = 10 * time.Microsecond
)

// model is a node with one resource, which serves receipts and other work in order of arrival.
type model struct {
	*Scheduler
	ctx   context.Context
	group sync.WaitGroup

	mutex sync.Mutex
	// busyUntil is when the resource has served all work so far.
	busyUntil time.Time
	maxDelay  time.Duration
}

// runModel calls test on a node whose log grows by growthRate entries a second.
func runModel(t *testing.T, growthRate float64, readNodeCount int, test func(*testing.T, *model)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		countTime := time.Now()
		m := &model{ctx: ctx, Scheduler: New(Options{
			CountReadNodes: func() int { return readNodeCount },
			CountNewEntries: func() uint64 {
				elapsed := time.Since(countTime)
				countTime = time.Now()
				return uint64(elapsed.Seconds() * growthRate)
			},
		})}
		defer m.group.Wait()
		defer cancel()
		test(t, m)
	})
}

// addWork returns the wait for the resource, which is then busy for duration.
func (m *model) addWork(duration time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delay := max(0, time.Until(m.busyUntil))
	m.busyUntil = time.Now().Add(delay + duration)
	m.maxDelay = max(m.maxDelay, delay)
	return delay
}

func (m *model) takeMaxDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	defer func() { m.maxDelay = 0 }()
	return m.maxDelay
}

// startPeriodic calls report every 10 ms.
func (m *model) startPeriodic(report func()) {
	m.group.Go(func() {
		for ; m.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			report()
		}
	})
}

// startClient requests tiles on connectionCount connections. Each tile takes cost of the resource.
func (m *model) startClient(class Class, connectionCount int, cost time.Duration) (entryCount *atomic.Int64) {
	entryCount = new(atomic.Int64)
	for range connectionCount {
		m.group.Go(func() {
			for m.WaitForClientTurn(m.ctx, class, entryCount, tileEntries, time.Hour) && m.ctx.Err() == nil {
				time.Sleep(m.addWork(cost) + cost)
				entryCount.Add(tileEntries)
			}
		})
	}
	return entryCount
}

// measureRates returns the rate of each counter, after 5 s for the scheduler to converge.
func measureRates(counters ...*atomic.Int64) (rates []float64) {
	const duration = 10 * time.Second
	time.Sleep(5 * time.Second)
	for _, counter := range counters {
		counter.Store(0)
	}
	time.Sleep(duration)
	for _, counter := range counters {
		rates = append(rates, float64(counter.Load())/duration.Seconds())
	}
	return rates
}

func TestIdleNodeThrottlesNothing(t *testing.T) {
	runModel(t, 0, 1, func(t *testing.T, m *model) {
		startTime := time.Now()
		for class := range classCount {
			for range 1000 {
				m.RecordSyncLatency(time.Duration(class) * time.Second)
				require.NoError(t, m.WaitForTurn(m.ctx, class, 1<<20))
			}
		}
		require.Zero(t, time.Since(startTime))
	})
}

func TestNilSchedulerThrottlesNothing(t *testing.T) {
	var s *Scheduler
	s.RecordQueueDelay(time.Second)
	s.RecordSyncLatency(time.Second)
	require.NoError(t, s.WaitForTurn(t.Context(), Repair, 1<<30))
}

func TestWorkGetsWhatReceiptsLeave(t *testing.T) {
	const tileCost = 250 * time.Microsecond
	for _, receiptShare := range []float64{0.05, 0.4, 0.8} {
		runModel(t, 3000, 5, func(t *testing.T, m *model) {
			m.startPeriodic(func() { m.RecordQueueDelay(m.addWork(time.Duration(receiptShare * float64(10*time.Millisecond)))) })
			// Unpaced, these connections would keep a queue of 250 ms.
			counter := m.startClient(Reads, 1000, tileCost)
			time.Sleep(5 * time.Second) // The node was idle at first, and started all connections.
			m.takeMaxDelay()
			rate := measureRates(counter)[0]
			require.Greater(t, rate/tileEntries*tileCost.Seconds(), 0.8*(1-receiptShare), "receipt share %v", receiptShare)
			require.Less(t, m.takeMaxDelay(), 50*time.Millisecond, "receipt share %v", receiptShare)
		})
	}
}

func TestEveryClassOutrunsTheLogWhileReceiptsAreLate(t *testing.T) {
	for _, growthRate := range []float64{100, 3000, 24_000} {
		runModel(t, growthRate, 5, func(t *testing.T, m *model) {
			m.startPeriodic(func() { m.RecordQueueDelay(time.Second) })
			var counters []*atomic.Int64
			for class := range classCount {
				counters = append(counters, m.startClient(class, 2, negligibleCost))
			}
			for class, rate := range measureRates(counters...) {
				if Class(class) != Duplicates { // The log does not depend on them.
					require.Greater(t, rate, 3.5*growthRate, Class(class))
				}
				require.Less(t, rate, max(classes[class].minimumRate, classes[class].growthMultiple*growthRate)*1.05, Class(class))
			}
		})
	}
}

func TestMonitorsShareTheFloorEqually(t *testing.T) {
	const growthRate, nodeCount = 24_000, 5
	for monitorCount, minMultiple := range map[int]float64{40: 1.5, 400: 0.15} {
		runModel(t, growthRate, nodeCount, func(t *testing.T, m *model) {
			m.startPeriodic(func() { m.RecordQueueDelay(time.Second) })
			counters := []*atomic.Int64{m.startClient(Reads, 500, negligibleCost)}
			for range monitorCount - 1 {
				counters = append(counters, m.startClient(Reads, 1, negligibleCost))
			}
			for _, rate := range measureRates(counters...) {
				require.GreaterOrEqual(t, nodeCount*rate, minMultiple*growthRate, "%d monitors", monitorCount)
			}
		})
	}
}

// See journal/large-shard-goals.md.
func TestMonitorsKeepUpOnFewNodesOfALargeCluster(t *testing.T) {
	const growthRate = 24_000
	for _, test := range []struct{ readNodeCount, processorCount, expectedMonitorCount int }{
		{69, 8, 8}, {1000, 1, 1}, {69, 64, 8}, {5, 1, 8}, {2, 64, 20},
	} {
		runModel(t, growthRate, test.readNodeCount, func(t *testing.T, m *model) {
			m.options.ProcessorCount = test.processorCount
			m.startPeriodic(func() { m.RecordQueueDelay(time.Second) })
			var counters []*atomic.Int64
			for range test.expectedMonitorCount {
				counters = append(counters, m.startClient(Reads, 1, negligibleCost))
			}
			for _, rate := range measureRates(counters...) {
				require.InEpsilon(t, 1.5*1.25*growthRate, rate, 0.05, "%+v", test)
			}
		})
	}
}

func TestTimeoutsCostAClientNoTurns(t *testing.T) {
	runModel(t, 3000, 5, func(t *testing.T, m *model) {
		m.startPeriodic(func() { m.RecordQueueDelay(time.Second) })
		m.startClient(Reads, 10, negligibleCost)
		for range 1000 {
			m.WaitForClientTurn(m.ctx, Reads, "client", tileEntries, time.Microsecond)
		}
		require.True(t, m.WaitForClientTurn(m.ctx, Reads, "client", tileEntries, 100*time.Millisecond))
	})
}

func TestOnlyTheQueueOfADiskSlowsWork(t *testing.T) {
	const tileCost = time.Millisecond
	runModel(t, 3000, 5, func(t *testing.T, m *model) {
		var syncLatency atomic.Int64
		syncLatency.Store(int64(150 * time.Millisecond))
		m.startPeriodic(func() { m.RecordSyncLatency(time.Duration(syncLatency.Load())) })
		counter := m.startClient(Repair, 2, tileCost)
		require.Greater(t, measureRates(counter)[0], 0.9*tileEntries/tileCost.Seconds(), "a slow disk")
		syncLatency.Store(int64(400 * time.Millisecond))
		require.InEpsilon(t, classes[Repair].minimumRate, measureRates(counter)[0], 0.05, "a queue")
	})
}

func TestRareSamplesOfALongDelayKeepWorkAtItsFloor(t *testing.T) {
	runModel(t, 3000, 5, func(t *testing.T, m *model) {
		m.startPeriodic(func() {
			m.RecordQueueDelay(time.Second)
			time.Sleep(time.Second)
		})
		require.InEpsilon(t, classes[Repair].minimumRate, measureRates(m.startClient(Repair, 2, negligibleCost))[0], 0.05)
	})
}

func TestDistantSitesTolerateALongerDelay(t *testing.T) {
	const tileCost = time.Millisecond
	runModel(t, 3000, 5, func(t *testing.T, m *model) {
		m.options.GetRoundTrip = func() time.Duration { return 30 * time.Millisecond }
		m.startPeriodic(func() { m.RecordQueueDelay(3 * targetDelay) })
		require.Greater(t, measureRates(m.startClient(Repair, 2, tileCost))[0], 0.9*tileEntries/tileCost.Seconds())
	})
}

func TestUnusedSpeedDoesNotPermitABurst(t *testing.T) {
	runModel(t, 3000, 5, func(t *testing.T, m *model) {
		m.startPeriodic(func() { m.RecordQueueDelay(0) })
		for range 10_000 {
			require.NoError(t, m.WaitForTurn(m.ctx, Reads, tileEntries))
		}
		time.Sleep(time.Minute)
		counter := m.startClient(Reads, 1000, negligibleCost)
		time.Sleep(controlInterval)
		require.Less(t, counter.Load(), int64(2*45_000*controlInterval.Seconds()))
	})
}

func TestProcessorMeterSeesRunnableGoroutines(t *testing.T) {
	measure := NewProcessorMeter()
	measure()
	var group sync.WaitGroup
	for range 100 * runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for startTime := time.Now(); time.Since(startTime) < time.Millisecond; {
				continue
			}
		})
	}
	group.Wait()
	require.Greater(t, measure(), targetDelay)
}
