package public

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestWriteOutlastsItsDeadlineWhileTheClientReads(t *testing.T) {
	tcp := testutil.Must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer tcp.Close()
	client := testutil.Must(new(net.Dialer).DialContext(t.Context(), "tcp", tcp.Addr().String()))
	defer client.Close()
	server := newSocket(testutil.Must(tcp.Accept()).(*net.TCPConn))
	defer server.Close()
	go func() { _, _ = io.Copy(io.Discard, client) }()
	body := make([]byte, 1<<20)
	testutil.Must(server.Write(body))

	require.NoError(t, server.SetWriteDeadline(time.Now()))
	_, err := server.Write(body)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded, "a deadline that is not that of a download")

	server.isDownloading.Store(true)
	_, err = server.ReadFrom(struct{ io.Reader }{bytes.NewReader(body)})
	require.NoError(t, err)
	require.False(t, server.hasSentWithin(0))
}

func TestLargeDocumentCountsAsADownload(t *testing.T) {
	body := strings.Repeat("x", 32<<20)
	runOnEachProtocol(t, func(response http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(response, body) }, func(t *testing.T, f *fixture, _ string) {
		response, err := f.client.Do(testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, f.url+"/test", nil)))
		require.NoError(t, err)
		defer response.Body.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, f.server.WaitForReads(ctx), context.DeadlineExceeded)
		require.EqualValues(t, len(body), testutil.Must(io.Copy(io.Discard, response.Body)))
		require.NoError(t, f.server.WaitForReads(t.Context()))
	})
}
