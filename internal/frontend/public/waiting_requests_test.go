package public

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestRequestsThatWaitedThroughAStallCostNoWork(t *testing.T) {
	t.Parallel()
	const request = "POST /test HTTP/1.1\r\nHost: log\r\nContent-Length: 2\r\n\r\n{}"
	var callCount atomic.Int64
	f := newProtocolFixture(t, plainHTTP1, map[string]http.Handler{"/test": http.HandlerFunc(func(http.ResponseWriter, *http.Request) { callCount.Add(1) })})
	stalled := testutil.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IP{127, 0, 0, 1}}))
	defer stalled.Close()
	f.address = stalled.Addr().String()
	abandoned, waiting := f.sendRaw(request).(*net.TCPConn), f.sendRaw(request)
	require.NoError(t, abandoned.CloseWrite())
	time.Sleep(admission.HoldTimeout + 100*time.Millisecond)
	for range 2 {
		f.server.startConnection(newSocket(testutil.Must(stalled.AcceptTCP())))
	}

	require.Empty(t, testutil.Must(io.ReadAll(abandoned)))
	responses := bufio.NewReader(waiting)
	response, err := http.ReadResponse(responses, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	require.Contains(t, string(testutil.Must(io.ReadAll(response.Body))), "queue_delay")
	require.Zero(t, callCount.Load())

	testutil.Must(io.WriteString(waiting, request))
	require.Equal(t, http.StatusOK, readStatus(responses), "the connection survives its refusal")
}

// The client's side of each connection is in the same heap.
func TestWaitingConnectionFitsItsEstimate(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector, which runs the short tests, enlarges stacks")
	}
	const connectionCount = 500
	measureMemory := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // The second collection empties each sync.Pool.
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc + statistics.StackInuse)
	}
	var waitingCount atomic.Int64
	f := newProtocolFixture(t, plainHTTP1, map[string]http.Handler{"/test": http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		waitingCount.Add(1)
		<-t.Context().Done()
	})})
	before := measureMemory()
	for range connectionCount {
		f.sendRaw("POST /test HTTP/1.1\r\nHost: log\r\nContent-Length: 4000\r\n\r\n" + strings.Repeat("x", 4000))
	}
	f.waitUntil("all requests wait", func() bool { return waitingCount.Load() == connectionCount })
	require.Less(t, (measureMemory()-before)/connectionCount, connectionBytes)
}
