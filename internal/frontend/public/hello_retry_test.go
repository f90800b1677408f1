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

func TestHandshakeSignsInASlotAfterAHelloRetryRequest(t *testing.T) {
	f := newProtocolFixture(t, tlsHTTP1, nil)
	listener := testutil.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IP{127, 0, 0, 1}}))
	defer listener.Close()
	clientConfig := f.tlsConfig.Clone()
	clientConfig.ServerName = "127.0.0.1"
	client := tls.Client(testutil.Must(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))), clientConfig)
	defer client.Close()
	go func() { _ = client.HandshakeContext(t.Context()) }() // The server's handshake reports a failure.

	accepted, hasSlot := newSocket(testutil.Must(listener.AcceptTCP())), false
	defer accepted.Close()
	server := tls.Server(accepted, limitHandshakes(&tls.Config{
		CurvePreferences: []tls.CurveID{tls.CurveP384}, // The client's first hello has no such key share.
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			hasSlot = accepted.handshakeQueue.Load() != nil
			return &f.server.TLSConfig.Certificates[0], nil
		},
	}, admission.NewQueue(1, time.Minute)))
	require.NoError(t, server.HandshakeContext(t.Context()))
	require.True(t, server.ConnectionState().HelloRetryRequest)
	require.True(t, hasSlot)
	require.Nil(t, accepted.handshakeQueue.Load())
}
