package admission

import (
	"errors"
	"maps"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// throttleFixture must be used in a synctest bubble.
type throttleFixture struct {
	Throttle
	shares    map[Client]float64
	filterErr error
}

func newThrottleFixture() *throttleFixture {
	f := &throttleFixture{}
	f.SetPassShares = func(shares map[Client]float64) error {
		f.shares = maps.Clone(shares)
		return f.filterErr
	}
	return f
}

func (f *throttleFixture) getShares() map[Client]float64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.shares
}

func newPeer(index int) Client { return Client(netip.AddrFrom4([4]byte{192, 0, 2, byte(index)})) }

func (f *throttleFixture) refuseRequests(peer Client, isProxy bool, shedding Shedding, count int) {
	for range count {
		f.RecordResponse(peer, isProxy, shedding)
	}
}

func advanceClock(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

// startStorm activates processorStorm, and leaves no peer throttled.
func (f *throttleFixture) startStorm() {
	for range triggerPeriodCount {
		f.RecordResponse(newPeer(255), false, ShedAtSaturation)
		advanceClock(triggerPeriod)
	}
}

func TestThrottleAffectsOnlyPeersThatAreOftenRefusedAtSaturation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, flooder, authority, proxy := newThrottleFixture(), newPeer(1), newPeer(2), newPeer(3)
		f.startStorm()
		for _, shedding := range []Shedding{NotShed, ShedByPriority} {
			f.refuseRequests(flooder, false, shedding, 1000)
		}
		advanceClock(throttleInterval)
		require.Empty(t, f.getShares())

		f.refuseRequests(authority, false, ShedAtSaturation, maxClientWaste)
		f.refuseRequests(proxy, true, ShedAtSaturation, maxProxyWaste-1)
		f.refuseRequests(flooder, false, ShedByPriority, 8*maxClientWaste)
		advanceClock(throttleInterval)
		require.Equal(t, map[Client]float64{flooder: 1.0 / 8}, f.getShares())

		require.True(t, f.RecordResponse(flooder, false, ShedAtSaturation))
		require.False(t, f.RecordResponse(flooder, false, NotShed))
		require.False(t, f.RecordResponse(authority, false, ShedAtSaturation))
		for range 2*maxClientWaste - 1 {
			f.RecordConnection(flooder, false, 0)
			f.RecordConnection(authority, false, 0)
		}
		advanceClock(throttleInterval)
		require.Equal(t, map[Client]float64{flooder: 1.0 / 16}, f.getShares())

		advanceClock(throttleInterval)
		require.False(t, f.RecordResponse(flooder, false, ShedByPriority), "the saturation has ended")
		advanceClock(time.Second)
		require.Empty(t, f.getShares())
	})
}

func TestThrottleLimitsItsPeersAndClosesNothingWithoutAFilter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newThrottleFixture()
		f.startStorm()
		for i := range 2 * MaxThrottledPeers {
			f.refuseRequests(newPeer(i), i%2 == 0, ShedAtSaturation, 2*maxProxyWaste)
		}
		advanceClock(throttleInterval)
		require.Len(t, f.getShares(), MaxThrottledPeers)

		f.mutex.Lock()
		f.filterErr = errors.New("no descriptor is free")
		f.mutex.Unlock()
		advanceClock(throttleInterval)
		for peer := range f.getShares() {
			require.False(t, f.RecordResponse(peer, false, ShedAtSaturation))
		}
		advanceClock(throttleInterval)
	})
}
