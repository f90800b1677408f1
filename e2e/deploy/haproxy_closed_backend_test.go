package deploy

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// The body exceeds HAProxy's buffer, so it is not retried. See journal/bug-haproxy-restart-reads-fail.md.
func TestHAProxyAnswersLargeSubmissionToAStoppingNode(t *testing.T) {
	const healthCheckDuration = 550 * time.Millisecond
	requireProgram(t, "haproxy")
	cluster := startCluster(t, 1)
	require.NoError(t, cluster.EditConfigurations(func(node *config.Node) { node.TrustedProxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")} }))
	require.NoError(t, errors.Join(harness.KillNodes(cluster.Nodes...), harness.StartNodes(cluster.Nodes...)))
	require.NoError(t, harness.WaitForWrites(t.Context(), cluster.Nodes...))
	stopped := cluster.Exclude(findSequencer(t, cluster.Nodes))[0]
	openConnection := func(url string) (submitBody func() error) {
		connection := testutil.Must(new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(url, "http://")))
		t.Cleanup(func() { _ = connection.Close() })
		require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
		reader, body := bufio.NewReader(connection), strings.Repeat("x", 20_000)
		return func() error {
			const format = "POST /%s/ct/v1/add-chain HTTP/1.1\r\nHost: log.example\r\nContent-Length: %d\r\n\r\n%s"
			if _, err := fmt.Fprintf(connection, format, cluster.Target.Logs[0].Name, len(body), body); err != nil {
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
	}
	submitDirectly, submitThroughProxy := openConnection(stopped.URL), openConnection(startHAProxyBefore(t, strings.NewReplacer(), cluster.Nodes...))
	require.NoError(t, errors.Join(submitDirectly(), submitThroughProxy()))

	startTime := time.Now()
	var stopping errgroup.Group
	stopping.Go(func() error { return stopped.Stop(t.Context()) })
	for submitDirectly() == nil {
		require.NoError(t, submitThroughProxy())
	}
	require.Greater(t, time.Since(startTime), healthCheckDuration, "the node closed a connection before its proxy could notice the stop")
	require.NoError(t, errors.Join(submitThroughProxy(), stopping.Wait()))
}

func TestHAProxyRemovesACrashedNodeBeforeItsNextCheck(t *testing.T) {
	t.Parallel()
	var isChecked atomic.Bool
	crashing := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/health" && request.URL.RawQuery == "writes" {
			isChecked.Store(true)
		}
	}))
	defer crashing.Close()
	surviving := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer surviving.Close()
	url := startHAProxyBefore(t, strings.NewReplacer(
		"\nglobal\n", "\nglobal\n    max-spread-checks 1ms\n", "inter 200ms", "inter 1h",
		"    option httpchk GET /health\n    timeout check 350ms", "    option httpchk GET /health?writes",
		"    use_backend writes", `    http-request return status 200 content-type text/plain lf-string "%[nbsrv(writes)]" if { path /count }`+"\n    use_backend writes",
	), &harness.Node{Name: "crashing", URL: crashing.URL}, &harness.Node{Name: "surviving", URL: surviving.URL})
	require.Eventually(t, isChecked.Load, harness.RecoveryTimeout, time.Millisecond)
	crashing.Close()
	for range 100 {
		require.Empty(t, fetchText(t, http.MethodPost, url+"/shard/ct/v1/add-chain", "{}"))
	}
	require.Equal(t, "1", fetchText(t, http.MethodGet, url+"/count", ""))
}
