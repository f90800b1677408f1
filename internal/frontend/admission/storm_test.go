package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// rates has the responses per second to one peer.
type rates map[Shedding]int

// countThrottledSeconds must be called in a synctest bubble. It samples the peer's share after each second.
func (f *throttleFixture) countThrottledSeconds(seconds int, recordSecond func()) (count int) {
	for range seconds {
		recordSecond()
		advanceClock(2 * throttleInterval)
		if _, isThrottled := f.getShares()[newPeer(1)]; isThrottled {
			count++
		}
		advanceClock(time.Second - 2*throttleInterval)
	}
	return count
}

func (f *throttleFixture) sendResponses(seconds int, responses rates) (throttledSeconds int) {
	return f.countThrottledSeconds(seconds, func() {
		for shedding := NotShed; shedding <= ArrivedLate; shedding++ {
			f.refuseRequests(newPeer(1), false, shedding, responses[shedding])
		}
	})
}

func runThrottleTest(t *testing.T, test func(*testing.T, *throttleFixture)) {
	synctest.Test(t, func(t *testing.T) {
		defer advanceClock(time.Minute) // The throttle's goroutine exits.
		test(t, newThrottleFixture())
	})
}

func TestOnlyALastingStormIsThrottled(t *testing.T) {
	for name, test := range map[string]struct {
		responses                rates
		seconds, expectedSeconds int
	}{
		"five times the capacity": {rates{Served: 1000, ShedAtSaturation: 4000}, 60, 0},
		"a flood of duplicates":   {rates{Served: 10, ShedByPriority: 4000}, 60, 0},
		"an outage":               {rates{ShedInOutage: 4000}, 60, 0},
		"one halted shard":        {rates{Served: 10, ShedInOutage: 4000}, 60, 0},
		"a few late bodies":       {rates{ShedInOutage: 300, ArrivedLate: 1}, 60, 0},
		"a brief storm":           {rates{Served: 10, ShedAtSaturation: 4000}, triggerPeriodCount, 0},
		"a lasting storm":         {rates{Served: 10, ShedAtSaturation: 4000}, 60, 60 - triggerPeriodCount},
	} {
		t.Run(name, func(t *testing.T) {
			runThrottleTest(t, func(t *testing.T, f *throttleFixture) {
				require.Equal(t, test.expectedSeconds, f.sendResponses(test.seconds, test.responses))
			})
		})
	}
}

func TestRetriesThatFillALinkAreThrottledWithoutACommit(t *testing.T) {
	runThrottleTest(t, func(t *testing.T, f *throttleFixture) {
		f.sendResponses(1, rates{ArrivedLate: 1})
		require.Equal(t, 20-triggerPeriodCount, f.sendResponses(20, rates{ShedInOutage: 500, ArrivedLate: 20}))
		f.sendResponses(25, rates{ShedInOutage: 500})
		require.Zero(t, f.sendResponses(60, rates{ShedInOutage: 500}), "the link is free again")
	})
}

func TestLateRequestsOfOnePeerThrottleNoOtherInAnOutage(t *testing.T) {
	runThrottleTest(t, func(t *testing.T, f *throttleFixture) {
		require.Zero(t, f.countThrottledSeconds(60, func() {
			f.refuseRequests(newPeer(1), false, ShedInOutage, 500)
			f.refuseRequests(newPeer(2), false, ArrivedLate, 500)
			f.refuseRequests(newPeer(2), false, ShedInOutage, 500)
		}))
	})
}

func TestStormSpansPeriodsWithoutCommitsButAnOutageEndsIt(t *testing.T) {
	runThrottleTest(t, func(t *testing.T, f *throttleFixture) {
		for range triggerPeriodCount {
			f.sendResponses(1, rates{Served: 5, ShedAtSaturation: 20, ShedInOutage: 500})
			f.sendResponses(1, rates{Served: 1, ShedInOutage: 500})
		}
		require.Equal(t, 5, f.sendResponses(5, rates{ShedInOutage: 500}))
		f.sendResponses(int(triggerDuration/time.Second), rates{ShedInOutage: 500})
		require.Zero(t, f.sendResponses(60, rates{ShedInOutage: 500}))
	})
}

func TestOnlyTheAddressThatKeepsTheAcceptQueueLongIsThrottled(t *testing.T) {
	for queueLength, expectedSeconds := range map[int]int{longAcceptQueue: 0, longAcceptQueue + 1: 20 - triggerPeriodCount} {
		runThrottleTest(t, func(t *testing.T, f *throttleFixture) {
			require.Equal(t, expectedSeconds, f.countThrottledSeconds(20, func() {
				require.NotContains(t, f.getShares(), newPeer(2))
				for range 500 {
					f.RecordConnection(newPeer(1), false, queueLength)
				}
				f.RecordConnection(newPeer(2), false, queueLength)
			}))
		})
	}
}

func TestLateRequestsThrottleNeitherAHealthyNodeNorAProxy(t *testing.T) {
	runThrottleTest(t, func(t *testing.T, f *throttleFixture) {
		require.Zero(t, f.sendResponses(60, rates{ArrivedLate: 2000}))
		require.Zero(t, f.countThrottledSeconds(60, func() {
			f.refuseRequests(newPeer(1), true, ArrivedLate, 2000)
			f.refuseRequests(newPeer(1), true, ShedInOutage, 2000)
		}))
	})
}
