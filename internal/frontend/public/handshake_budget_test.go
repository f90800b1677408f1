package public

import (
	"maps"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

func newPeer(host byte) admission.Client {
	return admission.Client(netip.AddrFrom4([4]byte{192, 0, 2, host}))
}

func newTestBudget(processorCount int) *handshakeBudget {
	budget := newHandshakeBudget(processorCount)
	budget.setPassShares = func(dropCause, passShares) {}
	return budget
}

// runHandshakes returns the processors that an unlimited demand for steps of cost gets, if other work delays each turn by roundDuration.
func runHandshakes(t *testing.T, processorCount int, cost, roundDuration time.Duration) (usedCount float64) {
	const duration = 20 * time.Second
	synctest.Test(t, func(t *testing.T) {
		budget, startTime := newTestBudget(processorCount), time.Now()
		budget.waitForProcessor = func() { time.Sleep(roundDuration) }
		var stepCount atomic.Int64
		var clients sync.WaitGroup
		for range 200 {
			clients.Go(func() {
				for time.Since(startTime) < duration {
					queued := budget.requestTurn(newPeer(1), false, false)
					if queued != nil {
						budget.waitForTurn(t.Context(), queued)
					}
					if time.Sleep(cost); queued == nil || queued.isCharged {
						budget.chargeStep(cost)
					}
					stepCount.Add(1)
				}
			})
		}
		clients.Wait()
		usedCount = float64(stepCount.Load()) * cost.Seconds() / time.Since(startTime).Seconds()
	})
	return usedCount
}

func TestHandshakesGetTheirShareOfBusyProcessorsWhateverTheyCost(t *testing.T) {
	const processorCount = 8
	for _, cost := range []time.Duration{estimatedStepDuration, 10 * estimatedStepDuration} {
		require.InEpsilon(t, handshakeProcessorShare*processorCount, runHandshakes(t, processorCount, cost, handshakeBurst/2), 0.15, "steps of %s", cost)
	}
}

func TestHandshakesGetAnIdleProcessor(t *testing.T) {
	require.GreaterOrEqual(t, runHandshakes(t, 1, time.Millisecond, time.Millisecond), 0.99)
}

func TestPauseWithinAHandshakeLeavesNoDebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newTestBudget(4)
		require.Nil(t, budget.requestTurn(newPeer(1), false, false))
		budget.chargeStep(5 * time.Second)
		require.Nil(t, budget.requestTurn(newPeer(1), false, false))
	})
}

func TestAddressesTakeTurnsWithStartedAndThenNewestHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newTestBudget(1)
		budget.waitForProcessor = func() { time.Sleep(time.Millisecond) }
		budget.credit, budget.refillTime = -time.Second, time.Now()
		granted := make(chan string)
		for _, name := range []string{"a started", "a old", "a new", "b only"} {
			queued := budget.requestTurn(newPeer(name[0]), name == "a started", false)
			go func() {
				budget.waitForTurn(t.Context(), queued)
				granted <- name
			}()
		}
		for _, expected := range []string{"a started", "b only", "a new", "a old"} {
			require.Equal(t, expected, <-granted)
		}
		require.Empty(t, budget.queues)
	})
}

func TestOnlyABacklogOfOverASecondStopsNewConnections(t *testing.T) {
	const burstCount = 300
	for roundDuration, expected := range map[time.Duration]passShares{time.Millisecond: {}, 10 * time.Millisecond: {newPeer(1): 0}} {
		synctest.Test(t, func(t *testing.T) {
			budget, throttled, latest := newTestBudget(1), passShares{}, passShares{}
			budget.waitForProcessor = func() { time.Sleep(roundDuration) }
			budget.setPassShares = func(_ dropCause, shares passShares) {
				maps.Copy(throttled, shares)
				latest = shares
			}
			budget.credit, budget.refillTime = -time.Hour, time.Now()
			for range burstCount {
				budget.requestTurn(newPeer(1), false, false)
			}
			for range minBacklogCount {
				budget.requestTurn(newPeer(2), false, false)
			}
			for range burstCount / 4 {
				budget.requestTurn(newPeer(3), false, true)
			}
			time.Sleep(time.Minute)
			require.Zero(t, budget.countWaiters())
			budget.mutex.Lock()
			defer budget.mutex.Unlock()
			require.Equal(t, expected, throttled, "a turn every %s", roundDuration)
			require.Empty(t, latest)
		})
	}
}
