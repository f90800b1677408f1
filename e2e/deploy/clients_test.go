package deploy

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
)

// startPassthrough returns the address of an HAProxy that forwards TCP to node, with serverOptions.
func startPassthrough(t *testing.T, node *harness.Node, serverOptions string) string {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	file, err := listener.File()
	require.NoError(t, err)
	defer file.Close()
	path := filepath.Join(t.TempDir(), "haproxy.cfg")
	text := fmt.Sprintf("global\n maxconn 100\nlisten log\n mode tcp\n bind fd@3\n server node %s %s\n", strings.TrimPrefix(node.URL, "https://"), serverOptions)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	command := exec.CommandContext(t.Context(), requireProgram(t, "haproxy"), "-db", "-f", path)
	command.ExtraFiles = []*os.File{file}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	return listener.Addr().String()
}

func TestClientsAreIdentifiedAndLimitedBehindTLSPassthrough(t *testing.T) {
	t.Parallel()
	requireProgram(t, "haproxy")
	cluster := startCluster(t, 1)
	proxies := []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
	require.NoError(t, cluster.EditConfigurations(func(node *config.Node) {
		node.TrustedProxies, node.ClientLimits = proxies, config.ClientLimits{SubmissionsPerSecond: 1, ReadsPerSecond: 1, Exempt: proxies}
	}))
	require.NoError(t, cluster.EnablePublicTLS(t.Context()))
	authorities := x509.NewCertPool()
	require.True(t, authorities.AppendCertsFromPEM([]byte(readText(t, cluster.Directory, "loopback.pem"))))
	countStatuses := func(address, clientIP, method, path string, isHTTP2 bool) map[int]int {
		dialer, counts := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(clientIP)}}, map[int]int{}
		client := http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, TLSClientConfig: &tls.Config{RootCAs: authorities}, ForceAttemptHTTP2: isHTTP2}}
		defer client.CloseIdleConnections()
		for range 20 {
			request, err := http.NewRequestWithContext(t.Context(), method, "https://"+address+"/"+cluster.Target.Logs[0].Name+path, nil)
			require.NoError(t, err)
			request.Header.Set("X-Forwarded-For", "127.0.0.1") // The client is no trusted proxy, so this has no effect.
			if response, err := client.Do(request); err == nil {
				counts[response.StatusCode]++
				response.Body.Close()
			}
		}
		return counts
	}
	for clientIP, option := range map[string]string{"127.0.0.11": "send-proxy", "127.0.0.12": "send-proxy-v2"} {
		address, isHTTP2 := startPassthrough(t, cluster.Nodes[0], option), option == "send-proxy-v2"
		reads, submissions := countStatuses(address, clientIP, "GET", "/checkpoint", isHTTP2), countStatuses(address, clientIP, "POST", "/ct/v1/add-chain", isHTTP2)
		require.Positive(t, min(reads[200], reads[429], submissions[400], submissions[429]), "%s: reads %v, submissions %v", option, reads, submissions)
		require.Regexp(t, `(?s)submit +`+clientIP+` .*read +`+clientIP+` .*429 rate_limit`, runStatus(t, cluster, "--clients"))
	}
}
