package public

import (
	"net"
	"net/http"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// countConnectionsAfterRefusals has a server refuse 3,000 attempts a second from the address that then connects.
func countConnectionsAfterRefusals(t *testing.T, isProxy bool, seconds, receiptsPerSecond int) (connectionCount int) {
	f := newFixture(t)
	f.expectSuccess(http.MethodPost, addPreChainPath, newPrecertificateBody())
	require.Positive(t, f.submitCalls.Load()) // This load orders the test after Serve's setup of the throttle.
	target := netip.MustParseAddrPort(f.address)
	client, startTime := &socket{peer: admission.Client(target.Addr()), isTrustedProxy: isProxy}, time.Now().Add(time.Hour)

	// Network I/O stops the fake clock, so the throttle cannot expire during the count.
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(startTime)) // The fake clock passes that of the server's goroutines.
		const refusalsPerSecond = 3000
		for i := range seconds * refusalsPerSecond {
			if f.server.recordResponse(client, admission.ShedAtSaturation); i%refusalsPerSecond < receiptsPerSecond {
				f.server.recordResponse(client, admission.Served)
			}
			time.Sleep(time.Second / refusalsPerSecond)
		}
		connectionCount = countConnections(t, target)
		time.Sleep(time.Minute) // The throttle's goroutine exits.
	})
	return connectionCount
}

func TestSaturatedNodeAcceptsEveryConnection(t *testing.T) {
	require.Equal(t, attemptCount, countConnectionsAfterRefusals(t, false, 2, 0), "the retries after a stall")
	require.Equal(t, attemptCount, countConnectionsAfterRefusals(t, false, 20, 500), "a lasting overload")
	require.Equal(t, attemptCount, countConnectionsAfterRefusals(t, true, 20, 0), "a storm through a trusted proxy")
}

// See journal/bug-overload-drops-connections.md.
func TestNodeAcceptsEveryConnectionInARetryStorm(t *testing.T) {
	connectionCount := countConnectionsAfterRefusals(t, false, 20, 100)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, attemptCount, connectionCount) })
}

// The listener accepts nothing, as when a flood outpaces it. The throttle needs 3 s to find the flood's address.
// See journal/bug-tls-flood-excludes-ca.md.
func TestConnectionFloodLeavesAcceptQueueToOtherAddresses(t *testing.T) {
	tcp := testutil.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IP{127, 0, 0, 1}}))
	defer tcp.Close()
	paced := testutil.Must(paceHandshakes(tcp))
	require.Zero(t, paced.countQueuedConnections())
	target := paced.Addr().(*net.TCPAddr).AddrPort()
	floodDialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IP{127, 0, 0, 2}}, Timeout: time.Minute}
	for range 500 {
		connection, err := floodDialer.DialContext(t.Context(), "tcp", target.String())
		require.NoError(t, err)
		defer connection.Close()
	}
	require.Eventually(t, func() bool { return paced.countQueuedConnections() == 500 }, time.Minute, time.Millisecond)
	require.Positive(t, countConnections(t, target))
	// The kernel answers concurrent SYNs beyond the queue's length, and then drops their ACKs, so the clients' count varies.
	connectionCount := paced.countQueuedConnections() - 500
	testutil.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, attemptCount, connectionCount) })
}
