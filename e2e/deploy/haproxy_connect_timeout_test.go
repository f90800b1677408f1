package deploy

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// listenWithFullBacklog returns a loopback address to which new connections time out.
func listenWithFullBacklog(t *testing.T) string {
	listener := testutil.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IP{127, 0, 0, 1}}))
	t.Cleanup(func() { _ = listener.Close() })
	require.NoError(t, testutil.Must(listener.SyscallConn()).Control(func(descriptor uintptr) {
		require.NoError(t, syscall.Listen(int(descriptor), 1))
	}))
	for range 2 { // Linux queues one connection more than the backlog.
		connection := testutil.Must(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()))
		t.Cleanup(func() { _ = connection.Close() })
	}
	return listener.Addr().String()
}

func TestHAProxyAnswersConnectTimeoutOnPersistentConnection(t *testing.T) {
	const option = "    option allbackups\n"
	url := startEditedHAProxy(t, strings.NewReplacer(
		"timeout connect 900ms", "timeout connect 50ms", option, option+"    server n1.unchecked "+listenWithFullBacklog(t)+" backup\n",
		"    use_backend writes", "    http-request return status 200 if { path /first }\n    use_backend writes"))
	connection := testutil.Must(new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(url, "http://")))
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(harness.RecoveryTimeout)))
	reader := bufio.NewReader(connection)
	requireUnavailable := func(t require.TestingT) {
		_, err := fmt.Fprint(connection, "POST /shard/ct/v1/add-chain HTTP/1.1\r\nHost: log.example\r\nContent-Length: 2\r\n\r\n{}")
		require.NoError(t, err)
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
		require.Equal(t, "1", response.Header.Get("Retry-After"))
	}
	_, err := fmt.Fprint(connection, "GET /first HTTP/1.1\r\nHost: log.example\r\n\r\n")
	require.NoError(t, err)
	response, err := http.ReadResponse(reader, nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.False(t, response.Close)
	testutil.ExpectFailure(t, requireUnavailable)

	require.Contains(t, fetchText(t, http.MethodPost, url+"/shard/ct/v1/add-chain", "{}"), "no node is reachable", "a new connection gets the response")
}
