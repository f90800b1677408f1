package read

import (
	"bytes"
	"crypto/rand"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/segment"
)

func TestExtentIsSentCompletely(t *testing.T) {
	const offset = 12345
	// The largest extent exceeds the socket buffer, so sendfile takes only a part.
	content := make([]byte, 16<<20)
	_, _ = rand.Read(content)
	path := filepath.Join(t.TempDir(), "segment")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	for name, startServer := range map[string]func(http.Handler) *httptest.Server{"plain": httptest.NewServer, "TLS": httptest.NewTLSServer} {
		file, err := os.Open(path)
		require.NoError(t, err)
		descriptor, err := file.SyscallConn()
		require.NoError(t, err)
		server := startServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			length, _ := strconv.Atoi(request.URL.RawQuery)
			response.Header().Set("Content-Length", request.URL.RawQuery)
			new(pendingWrites).writeBody(response, segment.Extent{Content: content[offset:][:length], File: descriptor, Offset: offset})
		}))
		t.Cleanup(server.Close)
		for i, length := range []int{8192, minSendfileBytes, 170_000, 15 << 20, 170_000} {
			if i == 4 {
				require.NoError(t, file.Close())
			}
			response, err := server.Client().Get(server.URL + "?" + strconv.Itoa(length))
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.True(t, bytes.Equal(content[offset:][:length], body), "%s response %d of %d bytes differs", name, i, length)
		}
	}
}
