package public

import (
	"context"
	"net/http"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func runThrottleTest(t *testing.T, check func(*testing.T, *throttle)) {
	synctest.Test(t, func(t *testing.T) {
		tested := &throttle{setPassShares: func(dropCause, passShares) {}}
		check(t, tested)
		time.Sleep(20 * time.Second)
		require.Empty(t, getPassShares(tested), "the throttle outlasts its cause")
	})
}

func getPassShares(tested *throttle) passShares {
	tested.mutex.Lock()
	defer tested.mutex.Unlock()
	shares := passShares{}
	for client, peer := range tested.peers {
		if peer.passShare < 1 {
			shares[client] = peer.passShare
		}
	}
	return shares
}

// refuseRequests takes one throttleInterval, and returns how many of the connections are closed.
func refuseRequests(tested *throttle, peer admission.Client, count, lossCount int) (closedCount int) {
	for index := range count {
		if tested.recordFailure(peer, index < lossCount) {
			closedCount++
		}
	}
	time.Sleep(throttleInterval)
	synctest.Wait()
	return closedCount
}

func TestRefusalsWithoutLastingLossAreNotThrottled(t *testing.T) {
	runThrottleTest(t, func(t *testing.T, tested *throttle) {
		for name, phase := range map[string]struct{ intervalCount, refusalCount, lossCount int }{
			"a storm": {100, 5000, 0}, "a burst's loss": {4, 5000, 5000}, "a little loss": {100, 5000, 100}, "a lossy client with few refusals": {100, 5, 5},
		} {
			for range phase.intervalCount {
				require.Zero(t, refuseRequests(tested, newPeer(1), phase.refusalCount, phase.lossCount), name)
				require.Empty(t, getPassShares(tested), name)
			}
			time.Sleep(time.Minute)
		}
	})
}

// In this model, a backlog of retries exceeds a link's capacity, and nothing commits until the throttle drops enough
// of them. No request is late, and few show their loss. See journal/bug-retries-fill-slow-links.md.
func TestRetriesThatFillALinkWithoutLateRequestsAreThrottled(t *testing.T) {
	const offeredCount, linkCount, intervalCount = 500, 125, 120
	runThrottleTest(t, func(t *testing.T, tested *throttle) {
		freeCount := 0
		for range intervalCount {
			share, isThrottled := getPassShares(tested)[newPeer(1)]
			require.NotContains(t, getPassShares(tested), newPeer(2))
			tested.recordFailure(newPeer(2), true)
			if sentCount := int(share * offeredCount); isThrottled && sentCount < linkCount {
				freeCount++
				refuseRequests(tested, newPeer(1), sentCount, 0)
			} else {
				refuseRequests(tested, newPeer(1), linkCount, linkCount/5)
			}
		}
		require.Greater(t, freeCount, intervalCount*2/3)
	})
}

// See journal/bug-overload-drops-connections.md.
func TestNodeAcceptsEveryConnectionInARetryStorm(t *testing.T) {
	t.Parallel()
	f, body := newFixture(t), newPrecertificateBody()
	f.server.RefuseSubmissions(refusal.QueueDelay.Errorf("overloaded"))
	for startTime := time.Now(); time.Since(startTime) < 16*throttleInterval; {
		actual := f.sendRequest(http.MethodPost, addPreChainPath, body)
		require.Equal(t, http.StatusServiceUnavailable, actual.StatusCode)
		require.False(t, actual.Close)
	}
	require.Equal(t, attemptCount, countConnections(t, netip.MustParseAddrPort(f.address)))
	require.Zero(t, f.sumMetric("tilelog_http_dropped_connections_total"))
}

func TestAddressThatFillsALinkLosesItsRefusedConnections(t *testing.T) {
	t.Parallel()
	for protocol, isThrottled := range map[string]func(reply, time.Duration) bool{
		plainHTTP1: func(actual reply, _ time.Duration) bool { return actual.Close },
		tlsHTTP2:   func(_ reply, latency time.Duration) bool { return latency >= admission.HoldTimeout },
	} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			f, body := newProtocolFixture(t, protocol, nil), newPrecertificateBody()
			f.expectSuccess(http.MethodPost, addPreChainPath, body) // The requests below reuse its connection.
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go func() {
				for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
					f.server.throttle.recordFailure(admission.Client(netip.MustParseAddr("127.0.0.1")), true)
				}
			}()
			f.waitUntil("the address is throttled", func() bool { return f.sumMetric("tilelog_http_address_throttlings_total") > 0 })
			require.False(t, f.expectSuccess(http.MethodPost, addPreChainPath, body).Close, "a served connection stays open")

			f.server.RefuseSubmissions(refusal.QueueDelay.Errorf("overloaded"))
			testutil.WaitUntil(t, time.Minute, "a refusal is throttled", func() bool {
				startTime := time.Now()
				actual := f.sendRequest(http.MethodPost, addPreChainPath, body)
				require.Equal(t, http.StatusServiceUnavailable, actual.StatusCode)
				return isThrottled(actual, time.Since(startTime))
			})
			require.Positive(t, f.sumMetric("tilelog_http_dropped_connections_total"))
		})
	}
}
