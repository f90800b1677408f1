package read

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"
	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/storage/segment"
)

type deferredWriter struct {
	http.ResponseWriter
	exchange    *fasthttp.RequestCtx
	isEncrypted bool
}

type unlimitedSocket struct{ *net.TCPConn }

func (unlimitedSocket) ObserveProgress()  {}
func (unlimitedSocket) StartBatch([]byte) {}
func (unlimitedSocket) SendBatch() error  { return nil }

func (w deferredWriter) GetSocket() (Socket, bool) {
	return unlimitedSocket{w.exchange.Conn().(*net.TCPConn)}, w.isEncrypted
}

func (w deferredWriter) DeferBody(body io.ReadCloser, length int, isHeaderFlushed bool) {
	w.exchange.Response.ImmediateHeaderFlush = isHeaderFlushed
	w.exchange.SetBodyStream(body, length)
}

func TestExtentIsSentCompletely(t *testing.T) {
	class := newBudgets(nil, 0).recent
	handler := &Handler{batchMemory: semaphore.NewWeighted(batchMemoryBytes)}
	const offset, rangeStart = 12345, 77
	// The largest extent exceeds the socket buffer, so sendfile takes only a part.
	content := make([]byte, 16<<20)
	_, _ = rand.Read(content)
	path := filepath.Join(t.TempDir(), "segment")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	for _, isEncrypted := range []bool{false, true} {
		file, err := os.Open(path)
		require.NoError(t, err)
		descriptor, err := file.SyscallConn()
		require.NoError(t, err)
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		go func() {
			_ = fasthttp.Serve(listener, func(exchange *fasthttp.RequestCtx) {
				length, _ := strconv.Atoi(string(exchange.URI().QueryString()))
				extent := segment.Extent{Content: content[offset:][:length], File: descriptor, Offset: offset}
				_ = class.memory.Acquire(t.Context(), budgetBytes)
				body := &download{resource: resource{budget: class}, handler: handler, position: position{reservedBytes: budgetBytes}}
				body.setPage(extent, true)
				body.pageOffset = rangeStart
				response := deferredWriter{httptest.NewRecorder(), exchange, isEncrypted}
				sendDownload(response, &transfer{download: body, sentBytes: prometheus.NewCounter(prometheus.CounterOpts{Name: "sent"})})
			})
		}()
		for i, length := range []int{8192, rangeStart + chunkBytes + 1, 170_000, 15 << 20, 170_000} {
			if i == 4 {
				require.NoError(t, file.Close())
			}
			response, err := http.Get("http://" + listener.Addr().String() + "/?" + strconv.Itoa(length))
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.True(t, bytes.Equal(content[offset:][rangeStart:length], body), "isEncrypted %t: response %d of %d bytes differs", isEncrypted, i, length)
			require.NoError(t, class.memory.Acquire(t.Context(), budgetBytes))
			class.memory.Release(budgetBytes)
		}
	}
}
