package public

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// runOnEachProtocol serves handler at /test.
func runOnEachProtocol(t *testing.T, handler http.HandlerFunc, check func(*testing.T, *fixture, string)) {
	t.Parallel()
	for _, protocol := range []string{plainHTTP1, tlsHTTP1, tlsHTTP2} {
		t.Run(protocol, func(t *testing.T) {
			check(t, newProtocolFixture(t, protocol, map[string]http.Handler{"/test": handler}), protocol)
		})
	}
}

func readStatus(responses *bufio.Reader) int {
	response, err := http.ReadResponse(responses, nil)
	if err != nil {
		panic(err)
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestProtocolsGiveTheSameAnswers(t *testing.T) {
	runOnEachProtocol(t, nil, func(t *testing.T, f *fixture, protocol string) {
		receipt := f.expectSuccess("POST", addPreChainPath, newPrecertificateBody())
		require.Equal(t, protocol == tlsHTTP2, receipt.ProtoMajor == 2)
		require.Equal(t, []string{"application/json"}, receipt.Header["Content-Type"])
		require.Equal(t, []string{"*"}, receipt.Header["Access-Control-Allow-Origin"])
		f.GrowTo(ct.TileWidth)
		expected := f.BuildTile(ct.Tile{Kind: ct.HashTile, Width: ct.TileWidth})
		require.EqualValues(t, len(expected), f.expectSuccess("HEAD", "/2027h1/tile/0/000", "").ContentLength)
		require.Equal(t, string(expected), f.expectSuccess("GET", "/2027h1/tile/0/%3000", "").body)
		f.expectRefusal("POST", addChainPath, strings.Repeat(" ", 1<<20), refusal.BodyTooLarge)
		f.expectRefusal("POST", addChainPath, strings.Repeat(" ", 32<<20), refusal.BodyTooLarge)
	})
}

func TestDisconnectEndsRequestContext(t *testing.T) {
	events := make(chan struct{})
	handler := func(_ http.ResponseWriter, request *http.Request) {
		events <- struct{}{}
		events <- <-request.Context().Done()
	}
	runOnEachProtocol(t, handler, func(t *testing.T, f *fixture, _ string) {
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			<-events
			cancel()
		}()
		_, err := f.client.Do(testutil.Must(http.NewRequestWithContext(ctx, http.MethodGet, f.url+"/test", nil))) //nolint:bodyclose // It fails.
		require.ErrorIs(t, err, context.Canceled)
		<-events
	})
}

func TestShutdownWaitsForRequestsInProgress(t *testing.T) {
	events := make(chan struct{})
	handler := func(http.ResponseWriter, *http.Request) {
		events <- struct{}{}
		<-events
	}
	runOnEachProtocol(t, handler, func(t *testing.T, f *fixture, _ string) {
		idle := bufio.NewReader(f.sendRaw("OPTIONS / HTTP/1.1\r\nHost: log\r\n\r\n"))
		require.Equal(t, http.StatusNoContent, readStatus(idle))
		var requests sync.WaitGroup
		requests.Go(func() { f.expectSuccess("GET", "/test", "") })
		<-events
		result := make(chan error, 1)
		go func() { result <- f.server.Shutdown(t.Context()) }()
		_, err := idle.ReadByte()
		require.ErrorIs(t, err, io.EOF)
		time.Sleep(300 * time.Millisecond)
		require.Empty(t, result, "Shutdown returned during a request")
		events <- struct{}{}
		require.NoError(t, <-result)
		requests.Wait()
	})
}

func TestPanicGivesNoResponse(t *testing.T) {
	runOnEachProtocol(t, func(http.ResponseWriter, *http.Request) { panic("injected") }, func(t *testing.T, f *fixture, _ string) {
		_, err := f.client.Do(testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, f.url+"/test", nil))) //nolint:bodyclose // It fails.
		require.Error(t, err)
		f.expectSuccess("GET", "/2027h1/checkpoint", "")
	})
}

func TestHTTP1Framing(t *testing.T) {
	f, body := newFixture(t), newPrecertificateBody()
	const preflight = "OPTIONS / HTTP/1.1\r\nHost: log\r\n\r\n"
	formatPadded := func(length int) string {
		const prefix = "GET /2027h1/checkpoint HTTP/1.1\r\nHost: log\r\nPadding: "
		return prefix + strings.Repeat("x", length-len(prefix)-4) + "\r\n\r\n"
	}
	post := "POST " + addPreChainPath + " HTTP/1.1\r\nHost: log\r\n"
	for _, test := range []struct {
		text     string
		expected []int
	}{
		{formatPost(len(body), body) + preflight, []int{200, 204}},
		{post + fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(body), body) + preflight, []int{200, 204}},
		{post + fmt.Sprintf("Expect: 100-continue\r\nContent-Length: %d\r\n\r\n%s", len(body), body), []int{100, 200}},
		{post + fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\nDigest: x\r\n\r\n", len(body), body) + preflight, []int{200, 204}},
		{post + "Transfer-Encoding: chunked\r\n\r\nzz\r\n", []int{400}},
		{post + "Content-Length: 1\r\nContent-Length: 2\r\n\r\n", []int{400}},
		{post + "Expect: 100-continue\r\nContent-Length: 524289\r\n\r\n", []int{413}},
		// An unread body is not a request.
		{strings.Replace(formatPost(len(preflight), preflight), "2027", "1999", 1) + formatPadded(100), []int{404, 200}},
		{fmt.Sprintf("GET /2027h1/checkpoint HTTP/1.1\r\nHost: log\r\nContent-Length: %d\r\n\r\n", len(preflight)) + preflight + formatPadded(100), []int{200, 200}},
		{fmt.Sprintf("OPTIONS / HTTP/1.1\r\nHost: log\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(preflight), preflight) + formatPadded(100), []int{204, 200}},
		{formatPadded(usualHeaderBytes) + formatPadded(usualHeaderBytes+1) + preflight, []int{200, 200, 204}},
		{"GET /health/read HTTP/1.0\r\nConnection: keep-alive\r\n\r\n" + preflight, []int{200, 204}},
		// HAProxy's checks have no Host.
		{"GET /health/read HTTP/1.0\r\n\r\n", []int{200}},
		{"GET http://log/2027h1/checkpoint HTTP/1.1\r\nHost: log\r\n\r\n", []int{200}},
		{"GET /%zz HTTP/1.1\r\nHost: log\r\n\r\n", []int{400}},
		{"not HTTP\r\n\r\n", []int{400}},
		{formatPadded(maxHeaderBytes), []int{200}},
		{formatPadded(maxHeaderBytes + 1), []int{431}},
	} {
		responses := bufio.NewReader(f.sendRaw(test.text))
		for _, expected := range test.expected {
			require.Equal(t, expected, readStatus(responses), "%.120q", test.text)
		}
	}
}

func TestHTTP1HandlerReceivesForwardedHops(t *testing.T) {
	t.Parallel()
	f := newProtocolFixture(t, plainHTTP1, map[string]http.Handler{"/test": http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		fmt.Fprint(response, request.Header["X-Forwarded-For"], " ", string(testutil.Must(io.ReadAll(request.Body))))
	})})
	connection := f.sendRaw("POST /test HTTP/1.1\r\nHost: log\r\nx-forwarded-for: a, b\r\nX-Forwarded-For: c\r\n" +
		"Connection: close\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n")
	responses := bufio.NewReader(connection)
	require.Equal(t, http.StatusContinue, readStatus(responses))
	testutil.Must(io.WriteString(connection, "x"))
	require.Contains(t, string(testutil.Must(io.ReadAll(responses))), "[a, b c] x")
}

func TestPlainRequestToTLSPortIsExplained(t *testing.T) {
	f := newProtocolFixture(t, tlsHTTP1, nil)
	f.url = "http://" + f.address
	actual := f.sendRequest("GET", "/2027h1/checkpoint", "")
	require.Equal(t, http.StatusBadRequest, actual.StatusCode)
	require.Contains(t, actual.body, "HTTPS")
}

func TestContinueIsSentAfterThePreviousWriteDeadline(t *testing.T) {
	sockets := make(chan net.Conn, 1)
	f := newProtocolFixture(t, plainHTTP1, map[string]http.Handler{"/test": http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		sockets <- response.(*http1Response).connection
	})})
	connection := f.sendRaw("GET /test HTTP/1.1\r\nHost: log\r\n\r\n")
	responses := bufio.NewReader(connection)
	require.Equal(t, http.StatusOK, readStatus(responses))
	require.NoError(t, (<-sockets).SetWriteDeadline(time.Now()))
	testutil.Must(io.WriteString(connection, "POST /test HTTP/1.1\r\nHost: log\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n"))
	require.Equal(t, http.StatusContinue, readStatus(responses))
}

func TestStalledClientsShareAStringBody(t *testing.T) {
	body := strings.Repeat("x", 32<<20)
	f := newProtocolFixture(t, plainHTTP1, map[string]http.Handler{"/test": http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, body)
	})})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range 4 {
		testutil.Must(f.sendRaw("GET /test HTTP/1.1\r\nHost: log\r\n\r\n").Read(make([]byte, 1)))
	}
	runtime.ReadMemStats(&after)
	require.Less(t, int(after.TotalAlloc-before.TotalAlloc), len(body))
	require.Len(t, f.expectSuccess("GET", "/test", "").body, len(body))
}

// failingListener fails once, as if the process had no free file descriptor.
type failingListener struct {
	net.Listener
	hasFailed bool
}

func (l *failingListener) Accept() (net.Conn, error) {
	if l.hasFailed {
		return nil, net.ErrClosed
	}
	l.hasFailed = true
	return nil, syscall.EMFILE
}

func TestAcceptErrorDoesNotStopTheServer(t *testing.T) {
	require.NoError(t, NewServer(nil).Serve(new(failingListener)))
}

func TestIdleConnectionsDoNotRetainLargeHeaders(t *testing.T) {
	const connectionCount, maxConnectionBytes = 100, 40 << 10
	measureHeap := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // The second collection empties each sync.Pool.
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	f := newFixture(t)
	text := "OPTIONS /" + strings.Repeat("x", 8000) + " HTTP/1.1\r\nHost: log\r\n" + strings.Repeat("a:b\r\n", 1600) + "\r\n"
	before := measureHeap()
	for range connectionCount {
		require.Equal(t, http.StatusNoContent, readStatus(bufio.NewReader(f.sendRaw(text))))
	}
	require.Less(t, (measureHeap()-before)/connectionCount, maxConnectionBytes)
}
