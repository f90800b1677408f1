package deploy

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestHAProxySendsGetRootsOverHTTP1(t *testing.T) {
	t.Parallel()
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) { fmt.Fprint(response, request.Proto) }))
	node.EnableHTTP2 = true
	node.StartTLS()
	defer node.Close()
	url := startEditedHAProxy(t, strings.NewReplacer("    default-server ", "    default-server ssl verify none ", "#tls ", "",
		"    option allbackups\n", "    server n1 "+node.Listener.Addr().String()+"\n", "900ms", "1m"))
	require.Equal(t, "HTTP/2.0", fetchText(t, http.MethodPost, url+"/shard/ct/v1/add-chain", "{}"))
	require.Equal(t, "HTTP/1.1", fetchText(t, http.MethodGet, url+"/shard/ct/v1/get-roots", ""))
}

// A slow machine cannot fail this test, since it asserts only a least duration. With several threads, HAProxy
// can lose the timer that ends a pause, and then waits until a connection closes. See journal/intermittent-failures.md.
func TestHAProxyLimitsTheRateOfHandshakes(t *testing.T) {
	t.Parallel()
	const handshakeRate = 5
	certificateFile := filepath.Join(t.TempDir(), "loopback.pem")
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: harness.RecoveryTimeout}, Config: testutil.Must(harness.WriteLoopbackCertificate(certificateFile))}
	url := startEditedHAProxy(t, strings.NewReplacer("maxsslrate 1000", fmt.Sprint("nbthread 1\n    maxsslrate ", handshakeRate), "fd@3", fmt.Sprintf("fd@3 ssl crt %q", certificateFile)))
	startTime := time.Now()
	for range 4 * handshakeRate {
		connection, err := dialer.DialContext(t.Context(), "tcp", strings.TrimPrefix(url, "http://"))
		require.NoError(t, err, "the excess waits")
		require.NoError(t, connection.Close())
	}
	require.Greater(t, time.Since(startTime), 2*time.Second)
}

func TestHAProxyLimitsTheConnectionsOfEachAddress(t *testing.T) {
	t.Parallel()
	url := startEditedHAProxy(t, strings.NewReplacer("sc1_gpc0_rate ge 4000", "sc1_gpc0_rate ge 3", "(6s)", "(1h)", "expire 10s", "expire 1h"), func(http.ResponseWriter, *http.Request) {})
	client := http.Client{Timeout: harness.RecoveryTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	for index := range 6 {
		response, err := client.Do(testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/shard/tile/0/000", nil)))
		if require.Equal(t, index < 3, err == nil, "connection %d: %v", index, err); err == nil {
			require.NoError(t, response.Body.Close())
		}
	}
	require.Empty(t, fetchText(t, http.MethodGet, url+"/shard/tile/0/000", ""), "another address is served")
}

func TestHAProxyRetriesGetRootsBeforeTheDefaultTimeout(t *testing.T) {
	t.Parallel()
	var attemptCount atomic.Int32
	url := startEditedHAProxy(t, strings.NewReplacer("timeout server 7s", "timeout server 1h"), func(response http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "get-roots") && attemptCount.Add(1) == 1 {
			select {
			case <-request.Context().Done():
			case <-t.Context().Done():
			}
		}
		fmt.Fprint(response, "roots")
	})
	require.Equal(t, "roots", fetchText(t, http.MethodGet, url+"/shard/ct/v1/get-roots", ""))
}

// At one connection a second, the flood takes 100 s on any machine. See journal/bug-haproxy-connection-flood.md.
func TestHAProxyServesAClientBesideAFloodFromSeveralAddresses(t *testing.T) {
	t.Parallel()
	certificateFile := filepath.Join(t.TempDir(), "loopback.pem")
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: 3 * time.Second}, Config: testutil.Must(harness.WriteLoopbackCertificate(certificateFile))}
	url := startEditedHAProxy(t, strings.NewReplacer("maxsslrate 1000", "maxsslrate 1", "fd@3", fmt.Sprintf("fd@3 ssl crt %q", certificateFile)))
	address := strings.TrimPrefix(url, "http://")
	for index := range 100 {
		floodDialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IP{127, 0, 0, byte(2 + index)}}}
		defer testutil.Must(floodDialer.DialContext(t.Context(), "tcp", address)).Close()
	}
	connection, err := dialer.DialContext(t.Context(), "tcp", address)
	if err == nil {
		defer connection.Close()
	}
	testutil.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

func TestHAProxyAcceptsOneSecondOfPeakLoadOnNewConnections(t *testing.T) {
	t.Parallel()
	const connectionCount = 3000
	url := startEditedHAProxy(t, strings.NewReplacer("(6s)", "(1h)", "    use_backend writes", "    http-request return status 200\n    use_backend writes"))
	for range connectionCount {
		require.Empty(t, fetchText(t, http.MethodGet, url, ""))
	}
}
