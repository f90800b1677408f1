package public

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/read"
	"navarretrust.example/tilelog/internal/frontend/traffic"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

const getRootsPath = "/2027h1/ct/v1/get-roots"

func formatGet(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: log\r\n\r\n" }

func TestNoGetRequestDisplacesAnIdleSubmitter(t *testing.T) {
	const connectionLimit = 16
	for _, path := range []string{getRootsPath, "/health/tiles", addChainPath} {
		t.Run(path, func(t *testing.T) {
			f := newProtocolFixture(t, plainHTTP1, map[string]http.Handler{"/limit": http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
				slots := response.(*http1Response).connection.client.slot.limiter
				slots.mutex.Lock()
				defer slots.mutex.Unlock()
				slots.connections.limit = connectionLimit
			})})
			f.expectSuccess("GET", "/limit", "")
			body := newPrecertificateBody()
			submitter := f.sendRaw(formatPost(len(body), body))
			receipts := bufio.NewReader(submitter)
			require.Equal(t, http.StatusOK, readStatus(receipts))
			for range 2 * connectionLimit {
				readStatus(bufio.NewReader(f.sendRaw(formatGet(path))))
			}
			_, err := io.WriteString(submitter, formatPost(len(body), body))
			require.NoError(t, err)
			require.Equal(t, http.StatusOK, readStatus(receipts))
		})
	}
}

func TestReaderWithManyAddressesLeavesSlotsToOthers(t *testing.T) {
	log := newEvictionLog(maxConnections, 0)
	for address := range byte(20) {
		for connection := log.openConnection(string(address)); connection.protect(readRequest); {
			connection = log.openConnection(string(address))
		}
	}
	require.True(t, log.openConnection("monitor").protect(readRequest))
}

func TestReadLimitCoversRootsAndDocuments(t *testing.T) {
	for _, path := range []string{getRootsPath, "/document"} {
		f, handlers := newStartingFixture(t, plainHTTP1, map[string]http.Handler{"/document": http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})})
		handlers.Read = read.NewHandler(read.Options{
			Logs: []*ct.Log{f.Signer.Log}, Tiles: f.NewReader(), ClientLimit: traffic.Limit{RequestsPerSecond: 1},
		})
		f.server.SetHandlers(handlers)
		f.expectSuccess("GET", path, "")
		testutil.WaitUntil(t, readTimeout, fmt.Sprint(path, " gets 429"), func() bool {
			return f.sendRequest("GET", path, "").StatusCode == http.StatusTooManyRequests
		})
		f.expectSuccess("GET", "/health/tiles", "")
	}
}
