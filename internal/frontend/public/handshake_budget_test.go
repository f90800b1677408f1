package public

import (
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

func TestHandshakesUseHalfOfTheProcessorsWhateverTheyCost(t *testing.T) {
	const processorCount, duration = 4, 5 * time.Second
	for _, cost := range []time.Duration{estimatedStepDuration / 2, estimatedStepDuration, 10 * estimatedStepDuration} {
		synctest.Test(t, func(t *testing.T) {
			budget, startTime := newHandshakeBudget(processorCount), time.Now()
			var stepCount atomic.Int64
			var clients sync.WaitGroup
			for range 2 * processorCount {
				clients.Go(func() {
					for time.Since(startTime) < duration {
						if queued := budget.requestTurn(newPeer(1), false); queued != nil {
							budget.waitForTurn(t.Context(), queued)
						}
						time.Sleep(cost)
						budget.chargeStep(cost)
						stepCount.Add(1)
					}
				})
			}
			clients.Wait()
			require.InEpsilon(t, processorCount/2*duration, time.Duration(stepCount.Load())*cost, 0.03, "steps of %s", cost)
		})
	}
}

func TestHandshakesWithinTheirShareNeverWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newHandshakeBudget(4)
		for range 100 {
			for range 400 {
				require.Nil(t, budget.requestTurn(newPeer(1), false))
			}
			time.Sleep(400 * estimatedStepDuration / 2)
		}
	})
}

func TestPauseWithinAHandshakeLeavesNoDebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newHandshakeBudget(1)
		require.Nil(t, budget.requestTurn(newPeer(1), false))
		budget.chargeStep(5 * time.Second)
		require.Nil(t, budget.requestTurn(newPeer(1), false))
	})
}

func TestAddressesTakeTurnsWithStartedAndThenNewestHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newHandshakeBudget(1)
		budget.addCredit(-time.Second)
		granted := make(chan string)
		for _, name := range []string{"a started", "a old", "a new", "b only"} {
			queued := budget.requestTurn(newPeer(name[0]), name == "a started")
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
