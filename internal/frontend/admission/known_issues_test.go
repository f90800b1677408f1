package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// In this model, a backlog of retries exceeds a link's capacity, and nothing commits until the throttle drops
// enough of them. See journal/bug-retries-fill-slow-links.md.
func TestRetriesThatFillALinkWithoutLateRequestsAreThrottled(t *testing.T) {
	const offeredRate, linkRate, recoverySeconds = 2000, 500, 30
	countFreeSeconds := func(lateRate int) (count int) {
		runThrottleTest(t, func(_ *testing.T, f *throttleFixture) {
			for range recoverySeconds {
				f.refuseRequests(newPeer(1), false, ArrivedLate, lateRate)
				f.refuseRequests(newPeer(1), false, ShedInOutage, linkRate)
				advanceClock(2 * throttleInterval)
				if share, isThrottled := f.getShares()[newPeer(1)]; isThrottled && share*offeredRate < linkRate {
					count++
				}
				advanceClock(triggerPeriod - 2*throttleInterval)
			}
		})
		return count
	}
	require.Positive(t, countFreeSeconds(10))
	freeSeconds := countFreeSeconds(1)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.Positive(t, freeSeconds) })
}
