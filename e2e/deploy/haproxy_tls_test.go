package deploy

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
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
		"    option allbackups\n", "    server n1 "+node.Listener.Addr().String()+"\n", "600ms", "1m"))
	require.Equal(t, "HTTP/2.0", fetchText(t, http.MethodPost, url+"/shard/ct/v1/add-chain", "{}"))
	require.Equal(t, "HTTP/1.1", fetchText(t, http.MethodGet, url+"/shard/ct/v1/get-roots", ""))
}

// A slow machine cannot fail this test, since it asserts only a least duration.
func TestHAProxyLimitsTheRateOfHandshakes(t *testing.T) {
	t.Parallel()
	const handshakeRate = 5
	certificateFile := filepath.Join(t.TempDir(), "loopback.pem")
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: harness.RecoveryTimeout}, Config: testutil.Must(harness.WriteLoopbackCertificate(certificateFile))}
	url := startEditedHAProxy(t, strings.NewReplacer("maxsslrate 1000", fmt.Sprint("maxsslrate ", handshakeRate), "fd@3", fmt.Sprintf("fd@3 ssl crt %q", certificateFile)))
	startTime := time.Now()
	for range 4 * handshakeRate {
		connection, err := dialer.DialContext(t.Context(), "tcp", strings.TrimPrefix(url, "http://"))
		require.NoError(t, err, "the excess waits")
		require.NoError(t, connection.Close())
	}
	require.Greater(t, time.Since(startTime), 2*time.Second)
}
