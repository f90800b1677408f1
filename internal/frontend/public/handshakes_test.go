package public

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// handshakeFixture serves TLS, and counts the handshakes that have computed their key exchange.
type handshakeFixture struct {
	*fixture
	exchangeCount atomic.Int64
}

// newHandshakeFixture has busy processors, and a budget that grows only by grantSteps.
func newHandshakeFixture(t *testing.T, curves ...tls.CurveID) *handshakeFixture {
	return newHandshakeFixtureWithHook(t, func(*tls.ClientHelloInfo) {}, curves...)
}

// newHandshakeFixtureWithHook calls beforeCertificate in each handshake.
func newHandshakeFixtureWithHook(t *testing.T, beforeCertificate func(*tls.ClientHelloInfo), curves ...tls.CurveID) *handshakeFixture {
	certificate := httptest.NewTLSServer(nil)
	certificate.Close()
	f := &handshakeFixture{fixture: &fixture{test: t, server: NewServer(refusal.NewWriter(nil)), metrics: prometheus.NewRegistry()}}
	f.tlsConfig = certificate.Client().Transport.(*http.Transport).TLSClientConfig
	f.server.handshakes.waitForProcessor = func() { <-t.Context().Done() }
	f.server.handshakes.processorCount = 1e-9
	f.grantSteps(0)
	f.server.SetHandlers(Handlers{})
	f.server.RegisterMetrics(f.metrics)
	f.server.TLSConfig = &tls.Config{CurvePreferences: curves, GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		beforeCertificate(hello)
		f.exchangeCount.Add(1)
		return &certificate.TLS.Certificates[0], nil
	}}
	tcp := testutil.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IP{127, 0, 0, 1}}))
	t.Cleanup(func() { _ = tcp.Close() })
	f.address = tcp.Addr().String()
	go func() { testutil.Must(0, f.server.Serve(tcp)) }()
	return f
}

// grantSteps lets stepCount waiters compute.
func (f *handshakeFixture) grantSteps(stepCount int) {
	budget := f.server.handshakes
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	budget.credit = time.Duration(stepCount) * estimatedStepDuration
	budget.grantTurns()
	budget.credit, budget.refillTime = -time.Hour, time.Now()
}

func (f *handshakeFixture) waitForWaiters(count int) {
	f.waitUntil(fmt.Sprint(count, " handshakes wait"), func() bool { return f.sumMetric("tilelog_http_waiting_handshakes") == float64(count) })
}

// startHandshake connects from 127.0.0.host. The channel receives the client's result.
func (f *handshakeFixture) startHandshake(host byte, curves ...tls.CurveID) (*tls.Conn, <-chan error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IP{127, 0, 0, host}}}
	client := tls.Client(testutil.Must(dialer.DialContext(f.test.Context(), "tcp", f.address)),
		&tls.Config{RootCAs: f.tlsConfig.RootCAs, ServerName: "127.0.0.1", CurvePreferences: curves})
	f.test.Cleanup(func() { _ = client.NetConn().Close() })
	result := make(chan error, 1)
	go func() { result <- client.HandshakeContext(f.test.Context()) }()
	return client, result
}

func TestConnectionFloodDelaysNoOtherAddress(t *testing.T) {
	const floodCount = 600
	f := newHandshakeFixture(t)
	for range floodCount {
		connection := testutil.Must((&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IP{127, 0, 0, 2}}}).DialContext(t.Context(), "tcp", f.address))
		defer connection.Close()
		testutil.Must(connection.Write([]byte{22})) // A handshake record begins.
	}
	f.waitForWaiters(floodCount)
	_, result := f.startHandshake(3)
	f.waitForWaiters(floodCount + 1)
	f.grantSteps(2)
	require.NoError(t, <-result)
}

func TestClientThatLacksConnectionsIsRefusedAtOnce(t *testing.T) {
	f := newHandshakeFixture(t)
	submitFrom := func(host byte) (submitBody func() string) {
		client, result := f.startHandshake(host)
		f.waitUntil("the handshake has ended", func() bool {
			f.grantSteps(1)
			return len(result) > 0 && f.sumMetric("tilelog_http_waiting_handshakes") == 0
		})
		responses := bufio.NewReader(client)
		return func() string {
			testutil.Must(io.WriteString(client, formatPost(2, "{}")))
			response, err := http.ReadResponse(responses, nil)
			require.NoError(t, err)
			defer response.Body.Close()
			return string(testutil.Must(io.ReadAll(response.Body)))
		}
	}
	submitLacking, submitOther := submitFrom(2), submitFrom(3)
	f.waitUntil("both connections are established", func() bool {
		f.grantSteps(1)
		f.server.pools.mutex.Lock()
		defer f.server.pools.mutex.Unlock()
		return len(f.server.pools.bySource) == 2
	})
	require.Contains(t, submitLacking(), "role_missing")
	f.startHandshake(2)
	f.waitUntil("a submission is refused", func() bool { return strings.Contains(submitLacking(), "wait for their TLS handshakes") })
	require.Contains(t, submitOther(), "role_missing")
}

func TestAbandonedHandshakeCostsNoKeyExchange(t *testing.T) {
	f := newHandshakeFixture(t)
	client, _ := f.startHandshake(1)
	f.waitForWaiters(1)
	require.NoError(t, client.NetConn().Close())
	f.grantSteps(1)
	f.waitUntil("the connection is closed", func() bool { return f.sumMetric("tilelog_http_connections") == 0 })
	require.Zero(t, f.exchangeCount.Load())
}

func TestHandshakeThatGetsNoTurnIsReported(t *testing.T) {
	f := newHandshakeFixture(t)
	client, _ := f.startHandshake(1)
	f.waitForWaiters(1)
	require.NoError(t, client.NetConn().Close())
	f.waitUntil("the drop is counted", func() bool { return f.sumMetric("tilelog_http_dropped_connections_total") == 1 })
	f.waitForWaiters(0)
}

// See journal/bug-hello-retry-bypasses-handshake-slots.md.
func TestKeyExchangeWaitsForATurnAfterAHelloRetryRequest(t *testing.T) {
	f := newHandshakeFixture(t, tls.CurveP384)
	client, result := f.startHandshake(1, tls.CurveP256, tls.CurveP384)
	f.waitForWaiters(1)
	f.grantSteps(1)
	f.waitForWaiters(1)
	require.Zero(t, f.exchangeCount.Load())
	for len(result) == 0 { // The second hello may arrive apart from the record that precedes it.
		f.grantSteps(1)
		time.Sleep(time.Millisecond)
	}
	require.NoError(t, <-result)
	require.True(t, client.ConnectionState().HelloRetryRequest)
}

func TestClientsOfOneTCPProxyHaveTheirOwnQueues(t *testing.T) {
	f := newHandshakeFixture(t)
	proxy := testutil.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IP{127, 0, 0, 1}}))
	defer proxy.Close()
	for _, address := range []string{"192.0.2.1:1", "192.0.2.1:2", "192.0.2.2:1"} {
		client := newSocket(testutil.Must(net.DialTCP("tcp", nil, proxy.Addr().(*net.TCPAddr))))
		defer client.Close()
		client.remoteAddress = address // A PROXY protocol header does this.
		require.NoError(t, client.SetReadDeadline(time.Now().Add(time.Hour)))
		go func() {
			_ = (&handshake{budget: f.server.handshakes, drops: f.server.drops, client: client}).beginStep()
		}() // It fails once the test ends.
	}
	f.waitForWaiters(3)
	f.server.handshakes.mutex.Lock()
	defer f.server.handshakes.mutex.Unlock()
	require.Len(t, f.server.handshakes.queues, 2)
}

func TestKeyExchangeIsX25519UnlessTheClientLacksIt(t *testing.T) {
	f := newProtocolFixture(t, tlsHTTP1, nil)
	for expected, curves := range map[tls.CurveID][]tls.CurveID{tls.X25519: nil, tls.X25519MLKEM768: {tls.X25519MLKEM768}, tls.CurveP256: {tls.CurveP256}} {
		dialer := tls.Dialer{Config: &tls.Config{RootCAs: f.tlsConfig.RootCAs, CurvePreferences: curves}}
		client := testutil.Must(dialer.DialContext(t.Context(), "tcp", f.address)).(*tls.Conn)
		defer client.Close()
		require.Equal(t, expected, client.ConnectionState().CurveID)
		require.False(t, client.ConnectionState().HelloRetryRequest)
	}
}

func TestSessionIsResumed(t *testing.T) {
	f := newProtocolFixture(t, tlsHTTP1, nil)
	f.client.Transport.(*http.Transport).TLSClientConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	for _, expected := range []bool{false, true} {
		require.Equal(t, expected, f.expectSuccess("GET", "/2027h1/checkpoint", "").TLS.DidResume)
		f.client.CloseIdleConnections()
	}
}

// writeOnlyConnection abandons a handshake once the server's answer begins, and stays open.
type writeOnlyConnection struct{ net.Conn }

func (c writeOnlyConnection) Read(buffer []byte) (int, error) {
	if _, err := c.Conn.Read(buffer); err != nil {
		return 0, err
	}
	return 0, context.Canceled
}

func TestStalledAndFailedHandshakesBlockNoOtherClient(t *testing.T) {
	f := newProtocolFixture(t, tlsHTTP1, nil)
	for range runtime.GOMAXPROCS(0) + 1 {
		for _, protocol := range []string{tlsHTTP1, "unsupported"} {
			connection := testutil.Must(new(net.Dialer).DialContext(t.Context(), "tcp", f.address))
			defer connection.Close()
			client := tls.Client(writeOnlyConnection{connection}, &tls.Config{ServerName: "127.0.0.1", NextProtos: []string{protocol}})
			require.ErrorIs(t, client.HandshakeContext(t.Context()), context.Canceled)
		}
	}
	f.expectSuccess("GET", "/2027h1/checkpoint", "")
}
