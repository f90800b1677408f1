package deploy

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// See journal/bug-haproxy-restart-reads-fail.md.
func TestHAProxyAnswersLargeSubmissionToAStoppingNode(t *testing.T) {
	var usedAddresses sync.Map
	var hasClosed atomic.Bool
	// Like a node that stops, the handler closes a connection that HAProxy has reused.
	url := startEditedHAProxy(t, strings.NewReplacer("timeout server 600ms", "timeout server 60s", "server 1800ms", "server 60s", "connect 600ms", "connect 60s"),
		func(_ http.ResponseWriter, request *http.Request) {
			if request.Method != http.MethodPost {
				return
			}
			_, _ = io.Copy(io.Discard, request.Body)
			if _, isReused := usedAddresses.LoadOrStore(request.RemoteAddr, true); isReused {
				hasClosed.Store(true)
				panic(http.ErrAbortHandler)
			}
		})
	connection := testutil.Must(new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(url, "http://")))
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	reader, body := bufio.NewReader(connection), strings.Repeat("x", 20_000)
	submitBody := func() error {
		if _, err := fmt.Fprintf(connection, "POST /shard/ct/v1/add-chain HTTP/1.1\r\nHost: log.example\r\nContent-Length: %d\r\n\r\n%s", len(body), body); err != nil {
			return err
		}
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		return err
	}
	var err error
	for err == nil && !hasClosed.Load() {
		err = submitBody()
	}
	require.True(t, hasClosed.Load(), "the request failed before the backend closed a connection: %v", err)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
