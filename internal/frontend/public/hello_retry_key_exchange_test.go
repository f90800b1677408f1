package public

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// GetCertificate is the first callback after the key exchange. See journal/bug-hello-retry-bypasses-handshake-slots.md.
func TestKeyExchangeRunsInASlotAfterAHelloRetryRequest(t *testing.T) {
	f := newProtocolFixture(t, tlsHTTP1, nil)
	exchangesKeysInSlot := func(curve tls.CurveID, expectsRetry bool) (hasSlot bool) {
		listener := testutil.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IP{127, 0, 0, 1}}))
		defer listener.Close()
		clientConfig := f.tlsConfig.Clone()
		clientConfig.ServerName, clientConfig.CurvePreferences = "127.0.0.1", []tls.CurveID{tls.X25519, tls.CurveP384}
		client := tls.Client(testutil.Must(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))), clientConfig)
		defer client.Close()
		go func() { _ = client.HandshakeContext(t.Context()) }() // The server's handshake reports a failure.

		accepted := newSocket(testutil.Must(listener.AcceptTCP()))
		defer accepted.Close()
		limited := limitHandshakes(&tls.Config{
			CurvePreferences: []tls.CurveID{curve},
			GetCertificate:   func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &f.server.TLSConfig.Certificates[0], nil },
		}, admission.NewQueue(1, time.Minute))
		getCertificate := limited.GetCertificate
		limited.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			hasSlot = accepted.handshakeQueue.Load() != nil
			return getCertificate(hello)
		}
		server := tls.Server(accepted, limited)
		require.NoError(t, server.HandshakeContext(t.Context()))
		require.Equal(t, expectsRetry, server.ConnectionState().HelloRetryRequest)
		return hasSlot
	}
	require.True(t, exchangesKeysInSlot(tls.X25519, false))
	hasSlot := exchangesKeysInSlot(tls.CurveP384, true)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.True(t, hasSlot) })
}
