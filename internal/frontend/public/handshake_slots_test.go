package public

import (
	"context"
	"crypto"
	"crypto/tls"
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/acme"

	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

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

// startHandshakes connects one client more than a quarter of the processors to a new server, and returns that quarter.
func startHandshakes(t *testing.T, config *tls.Config, protocol string) (handshakeLimit int64) {
	server := NewServer(refusal.NewWriter(prometheus.NewRegistry()))
	server.TLSConfig = config
	tcp := testutil.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IP{127, 0, 0, 1}}))
	t.Cleanup(func() { _ = tcp.Close() })
	go func() { testutil.Must(0, server.Serve(tcp)) }()

	handshakeLimit = int64(runtime.GOMAXPROCS(0)+3) / 4
	for range handshakeLimit + 1 {
		connection := testutil.Must(new(net.Dialer).DialContext(t.Context(), "tcp", tcp.Addr().String()))
		t.Cleanup(func() { _ = connection.Close() })
		client := tls.Client(connection, &tls.Config{ServerName: "127.0.0.1", NextProtos: []string{protocol}})
		go func() { _ = client.HandshakeContext(t.Context()) }() // The end of the test cancels it.
	}
	return handshakeLimit
}

func TestHandshakesUseAQuarterOfTheProcessors(t *testing.T) {
	t.Parallel()
	f := newProtocolFixture(t, tlsHTTP1, nil)
	certificate := f.server.TLSConfig.Certificates[0]
	signer := &blockingSigner{Signer: certificate.PrivateKey.(crypto.Signer), released: t.Context().Done()}
	certificate.PrivateKey = signer
	handshakeLimit := startHandshakes(t, &tls.Config{Certificates: []tls.Certificate{certificate}}, tlsHTTP1)
	f.waitUntil("a handshake reaches its signature", func() bool { return signer.callCount.Load() > 0 })
	// The wait for a slot ends after readTimeout, and that handshake must not sign either.
	require.Never(t, func() bool { return signer.callCount.Load() > handshakeLimit }, 4*readTimeout, time.Millisecond)
}

func TestHandshakeThatWaitsForAnACMEChallengeHoldsNoSlot(t *testing.T) {
	var waitingCount atomic.Int64
	handshakeLimit := startHandshakes(t, &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		waitingCount.Add(1)
		<-t.Context().Done()
		return nil, context.Canceled
	}}, acme.ALPNProto)
	require.Eventually(t, func() bool { return waitingCount.Load() > handshakeLimit }, time.Minute, time.Millisecond)
}

func TestClientsOfOneTCPProxyGetHandshakesInTurn(t *testing.T) {
	proxy := testutil.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IP{127, 0, 0, 1}}))
	defer proxy.Close()
	queue := admission.NewQueue(0, time.Hour)
	config := limitHandshakes(&tls.Config{}, queue)
	addresses, admitted := []string{"192.0.2.1:1", "192.0.2.1:2", "192.0.2.1:3", "192.0.2.2:1"}, make(chan string, 4)
	for index, address := range addresses {
		client := newSocket(testutil.Must(net.DialTCP("tcp", nil, proxy.Addr().(*net.TCPAddr))))
		defer client.Close()
		client.remoteAddress = address // A PROXY protocol header does this.
		go func() {
			_, _ = config.GetConfigForClient(&tls.ClientHelloInfo{Conn: client}) // It fails only once the test has ended.
			admitted <- address
		}()
		require.Eventually(t, func() bool { return queue.CountWaiters() == index+1 }, time.Minute, time.Millisecond)
	}
	for _, expected := range []string{addresses[0], addresses[3], addresses[1], addresses[2]} {
		queue.Release()
		require.Equal(t, expected, <-admitted)
	}
}
