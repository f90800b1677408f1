package public

import (
	"crypto"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// See journal/bug-overload-drops-connections.md.
func TestSaturatedNodeAcceptsEveryConnection(t *testing.T) {
	for name, isProxy := range map[string]bool{"shared address": false, "trusted proxy": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.expectSuccess(http.MethodPost, addPreChainPath, newPrecertificateBody())
			require.Positive(t, f.submitCalls.Load()) // This load orders the test after Serve's setup of the throttle.
			target := netip.MustParseAddrPort(f.address)
			require.Equal(t, attemptCount, countConnections(t, target))

			// Network I/O stops the fake clock, so the throttle cannot expire during the count.
			synctest.Test(t, func(t *testing.T) {
				for range 3000 {
					f.server.throttle.RecordResponse(admission.Client(target.Addr()), isProxy, admission.ShedAtSaturation)
					time.Sleep(time.Second / 3000)
				}
				connectionCount := countConnections(t, target)
				time.Sleep(time.Minute) // The throttle's goroutine exits.
				testutil.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, attemptCount, connectionCount) })
			})
		})
	}
}

// The listener accepts nothing, as when a flood outpaces it. See journal/bug-tls-flood-excludes-ca.md.
func TestConnectionFloodLeavesAcceptQueueToOtherAddresses(t *testing.T) {
	tcp := testutil.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IP{127, 0, 0, 1}}))
	defer tcp.Close()
	target := testutil.Must(paceHandshakes(tcp)).Addr().(*net.TCPAddr).AddrPort()
	floodDialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IP{127, 0, 0, 2}}, Timeout: time.Minute}
	for range 500 {
		connection, err := floodDialer.DialContext(t.Context(), "tcp", target.String())
		require.NoError(t, err)
		defer connection.Close()
	}
	connectionCount := countConnections(t, target)
	require.Positive(t, connectionCount)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, attemptCount, connectionCount) })
}

// blockingSigner holds each handshake in its signature, which is CPU work, until released is closed.
type blockingSigner struct {
	crypto.Signer
	released  <-chan struct{}
	callCount atomic.Int64
}

func (s *blockingSigner) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	s.callCount.Add(1)
	<-s.released
	return s.Signer.Sign(random, digest, options)
}

// See journal/bug-tls-flood-excludes-ca.md.
func TestHandshakesUseAQuarterOfTheProcessors(t *testing.T) {
	f := newProtocolFixture(t, tlsHTTP1, nil)
	certificate := f.server.TLSConfig.Certificates[0]
	signer := &blockingSigner{Signer: certificate.PrivateKey.(crypto.Signer), released: t.Context().Done()}
	certificate.PrivateKey = signer
	server := NewServer(refusal.NewWriter(prometheus.NewRegistry()))
	server.TLSConfig = &tls.Config{Certificates: []tls.Certificate{certificate}}
	tcp := testutil.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IP{127, 0, 0, 1}}))
	defer tcp.Close()
	go func() { testutil.Must(0, server.Serve(tcp)) }()

	handshakeLimit := int64(runtime.GOMAXPROCS(0)+3) / 4
	for range handshakeLimit + 1 {
		connection := testutil.Must(new(net.Dialer).DialContext(t.Context(), "tcp", tcp.Addr().String()))
		defer connection.Close()
		client := tls.Client(connection, &tls.Config{RootCAs: f.tlsConfig.RootCAs, ServerName: "127.0.0.1"})
		go func() { _ = client.HandshakeContext(t.Context()) }() // The end of the test cancels it.
	}
	f.waitUntil("a handshake reaches its signature", func() bool { return signer.callCount.Load() > 0 })
	testutil.ExpectFailure(t, func(t require.TestingT) {
		require.Never(t, func() bool { return signer.callCount.Load() > handshakeLimit }, 20*time.Second, time.Millisecond)
	})
}
