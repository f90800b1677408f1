package public

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func blockSubmit(ctx context.Context) (sequencer.Result, error) {
	<-ctx.Done()
	return sequencer.Result{}, ctx.Err()
}

func TestFirstHealthCheckFailsIfSequencerIsUnreachable(t *testing.T) {
	for name, submit := range map[string]func(context.Context) (sequencer.Result, error){
		"no answer": blockSubmit,
		"refused": func(context.Context) (sequencer.Result, error) {
			return sequencer.Result{}, errors.New("connection refused")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.setSubmit(submit)
			f.expectRefusal("GET", "/health", "", refusal.SequencerUnavailable)
			f.expectRefusal("GET", "/health", "", refusal.SequencerUnavailable)
			f.expectSuccess("GET", "/health/read", "")
			f.overrideSubmit.Store(nil)
			f.waitUntil("the node is healthy", func() bool {
				f.AppendLeaves(nil, nil)
				return f.submit.CheckHealth(t.Context()) == nil
			})
		})
	}
}

func TestFirstHealthCheckPassesDuringTakeover(t *testing.T) {
	var epoch atomic.Uint64
	for name, modify := range map[string]func(context.Context, *writeset.Description) error{
		"heartbeats are missing": func(_ context.Context, description *writeset.Description) error {
			description.HeartbeatAge = 500 * time.Millisecond
			return nil
		},
		"the epoch changes": func(_ context.Context, description *writeset.Description) error {
			description.Epoch = protocol.EpochCounter(epoch.Add(1))
			return nil
		},
		"the query times out": func(ctx context.Context, _ *writeset.Description) error {
			<-ctx.Done()
			return ctx.Err()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			f.setSubmit(blockSubmit)
			f.modifyDescription.Store(&modify)
			f.expectSuccess("GET", "/health", "")
		})
	}
}

func TestOnlyHealthChecksProbeTheSequencer(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.expectSuccess("GET", "/health", "")
	time.Sleep(2 * time.Second)
	if callCount := f.submitCalls.Load(); callCount != 1 {
		t.Errorf("one health check caused %d sequencer calls, expected 1", callCount)
	}
}

func TestTLSPortServesOnlyOneHealthCheckWithoutTLS(t *testing.T) {
	f, handlers := newStartingFixture(t, tlsHTTP1, nil)
	sendPlain := func(paths ...string) string {
		connection := testutil.Must(new(net.Dialer).DialContext(t.Context(), "tcp", f.address))
		defer connection.Close()
		var requests string
		for _, path := range paths {
			requests += "GET " + path + " HTTP/1.1\r\nHost: log\r\n\r\n"
		}
		testutil.Must(io.WriteString(connection, requests))
		return string(testutil.Must(io.ReadAll(connection)))
	}
	require.Contains(t, sendPlain("/health"), "503 Service Unavailable", "the node is starting")
	f.server.SetHandlers(handlers)
	responses := sendPlain("/health", "/health/read")
	require.Contains(t, responses, "200 OK")
	require.Equal(t, 1, strings.Count(responses, "HTTP/1.1 "))
	require.Contains(t, sendPlain("/health/read"), "this port requires HTTPS")
}

func TestPlainHealthCheckFailsWithAnExpiredCertificate(t *testing.T) {
	expired := &tls.Certificate{Leaf: &x509.Certificate{NotAfter: time.Now().Add(-time.Second)}}
	server := &Server{TLSConfig: &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return expired, nil }}}
	client, connection := net.Pipe()
	go func() {
		defer connection.Close()
		server.servePlainHealthCheck(connection)
	}()
	response, err := http.ReadResponse(bufio.NewReader(client), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	require.Contains(t, string(testutil.Must(io.ReadAll(response.Body))), "certificate has expired")
}

func TestWeightIsServedAsHeaderAndToAgentCheck(t *testing.T) {
	for _, protocol := range []string{plainHTTP1, tlsHTTP1, tlsHTTP2} {
		f, handlers := newStartingFixture(t, protocol, nil)
		checkAgent := func() string {
			connection := testutil.Must(new(net.Dialer).DialContext(t.Context(), "tcp", f.address))
			defer connection.Close()
			testutil.Must(io.WriteString(connection, agentRequest))
			return string(testutil.Must(io.ReadAll(connection)))
		}
		require.Equal(t, "1%\n", checkAgent(), "a starting node over %s", protocol)
		handlers.Health.GetWeight = func() int { return 37 }
		f.server.SetHandlers(handlers)
		require.Equal(t, "37%\n", checkAgent(), protocol)
		require.Zero(t, f.sumMetric("tilelog_http_refusals_total"), protocol)
		for _, path := range []string{"/health", "/health/read"} {
			require.Equal(t, "37", f.expectSuccess("GET", path, "").Header.Get("Tilelog-Weight"), "%s over %s", path, protocol)
		}
	}
}
