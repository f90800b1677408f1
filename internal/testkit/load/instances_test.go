package load

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/history"
)

func TestInstanceKeepsOnlyItsOwnIdleConnections(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	prefix := f.addEndpoint(f.log.ServeHTTP).URL
	r, err := newRun(f.options)
	require.NoError(t, err)
	connections := r.newClient(t.Context(), 2).getPool(prefix)
	// countOpened uses concurrency connections at once, and returns how many of them were new.
	countOpened := func(instance, concurrency int) int {
		before := r.connectionCount.Load()
		acquired := make([]*connection, concurrency)
		for i := range acquired {
			acquired[i], err = connections.acquireConnection(instance, time.Now().Add(time.Minute))
			require.NoError(t, err)
		}
		for _, released := range acquired {
			connections.releaseConnection(instance, released)
		}
		return int(r.connectionCount.Load() - before)
	}
	require.Equal(t, 110, countOpened(0, 110))
	require.Equal(t, 1, countOpened(1, 1))
	require.Equal(t, 10, countOpened(0, 110))
}

func TestAbandonedSubmissionClosesItsConnection(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	// Only the closing of a connection ends its request, and so lets the run and the server stop.
	f.addEndpoint(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			serveNothing(writer, request)
		}
	})
	f.options.Instances, f.options.AbandonAfter = 3, 100*time.Millisecond
	f.options.RetryTimeout, f.options.AttemptTimeout, f.options.DrainTimeout = time.Hour, time.Hour, time.Hour
	report := f.runLoad()
	require.Positive(t, report.Submissions)
	require.Equal(t, report.Submissions, report.Unanswered)
	require.Equal(t, report.Submissions, report.TransportErrors, "expected one attempt each")
}

func TestHandshakeOutlastsItsRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	server, mayContinue := httptest.NewUnstartedServer(f.log), make(chan struct{})
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		<-mayContinue
		return nil, nil
	}}
	server.StartTLS()
	f.addServer(server)
	defer close(mayContinue)
	f.options.TLS = server.Client().Transport.(*http.Transport).TLSClientConfig
	r, err := newRun(f.options)
	require.NoError(t, err)
	connections := r.newClient(t.Context(), 1).getPool(server.URL)
	dial := connections.dial
	connections.dial = func(time.Time) (*connection, error) { return dial(time.Time{}) }
	_, err = connections.acquireConnection(0, time.Now())
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	mayContinue <- struct{}{}
	var first *connection
	require.Eventually(t, func() bool { first = connections.takeNewest(0); return first != nil }, time.Minute, time.Millisecond)
	// The next handshake stays blocked, so only a released connection can serve the request.
	go func() {
		for r.connectionCount.Load() < 2 {
			time.Sleep(time.Millisecond)
		}
		connections.releaseConnection(0, first)
	}()
	acquired, err := connections.acquireConnection(0, time.Now().Add(time.Minute))
	require.NoError(t, err)
	require.Same(t, first, acquired)
}

func TestInstanceSharesOneBackoff(t *testing.T) {
	var shared backoff
	// requireDelay fails a new submission at second.
	requireDelay := func(expectedSeconds, second int, failed history.Event) {
		t.Helper()
		failed.End = time.Duration(second) * time.Second
		policy := retryPolicy{endpointCount: 3, sharedBackoff: &shared}
		require.Equal(t, time.Duration(expectedSeconds)*time.Second, policy.planRetry(&failed).Truncate(time.Second))
	}
	reset := history.Event{Detail: "connection reset by peer"}
	refuse := func(seconds int) history.Event {
		return history.Event{Status: http.StatusServiceUnavailable, RetryAfter: strconv.Itoa(seconds)}
	}
	requireDelay(0, 0, history.Event{Detail: "dial tcp: connection refused"})
	requireDelay(1, 0, reset)
	requireDelay(2, 1, reset)
	requireDelay(4, 3, reset)
	requireDelay(3, 4, reset)
	requireDelay(3, 4, refuse(1))
	requireDelay(9, 4, refuse(9))
	requireDelay(1, 20, refuse(1))
	shared.recordReceipt()
	shared.recordReceipt()
	requireDelay(2, 30, reset)
	for second := 1000; second < 9000; second += 1000 {
		shared.recordFailure(&history.Event{End: time.Duration(second) * time.Second})
	}
	requireDelay(128, 9000, reset)
}

func TestHTTP2CarriesAllTraffic(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor != 2 {
			writer.WriteHeader(http.StatusHTTPVersionNotSupported)
			return
		}
		f.log.ServeHTTP(writer, request)
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	f.addServer(server)
	f.options.HTTP2, f.options.Instances, f.options.TLS = true, 2, server.Client().Transport.(*http.Transport).TLSClientConfig
	f.limitLeaves(20)
	report := f.runLoad()
	require.GreaterOrEqual(t, report.Receipts, int64(20))
	require.Equal(t, report.Submissions, report.Receipts)
	// The checker speaks HTTP/1.1.
	f.options.Target.Logs[0].Endpoints = nil
	f.addEndpoint(f.log.ServeHTTP)
	result, err := history.Verify(t.Context(), history.VerifyOptions{RecordFiles: []string{f.options.RecordFile}, Logs: f.options.Target.Logs})
	require.NoError(t, err)
	require.NoError(t, result.Err())
}

func TestRampUpSendsHalfAsMuch(t *testing.T) {
	for steadySeconds, expected := range map[float64]float64{0: 0, 0.5: 2, 2: 4, 3: 5} {
		require.InDelta(t, expected, applyRampUp(steadySeconds, 4), 1e-9)
		require.InDelta(t, steadySeconds, applyRampUp(steadySeconds, 0), 0)
	}
}
