package setup

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

const balancerFile = "load-balancer/haproxy.cfg"

func generateBalancerConfig(t *testing.T, replacements ...string) string {
	require.NoError(t, runInitialize(t, replacements...))
	return string(testutil.Must(os.ReadFile(balancerFile)))
}

func TestBalancerConfigListsNodesByRole(t *testing.T) {
	enterDirectory(t)
	text := generateBalancerConfig(t, "192.0.2.4, roles: [submit, sequencer]}", `192.0.2.4, roles: [submit], base_port: 9000}
  - {name: n5, address: 192.0.2.5, roles: [read], listen: {public: "10.0.0.5:80"}}
  - {name: n6, address: 192.0.2.6, roles: [read], listen: {public: "10.0.0.6:81", peer: "10.0.0.6:8402"}}
  - {name: n7, address: 192.0.2.7, roles: [storage, sequencer]}`)
	servers := map[string]string{}
	for _, section := range strings.Split(text, "\nbackend ")[1:] {
		name, _, _ := strings.Cut(section, "\n")
		for _, match := range regexp.MustCompile(`(?m)^ +server \w+ (\S+)`).FindAllStringSubmatch(section, -1) {
			servers[name] += match[1] + " "
		}
	}
	const common = "192.0.2.1:8400 [2001:db8::2]:8400 n3.example.com:8400 "
	const submit, read = common + "192.0.2.4:9000 ", common + "10.0.0.5:80 192.0.2.6:81 "
	require.Equal(t, map[string]string{"writes": submit, "roots": submit, "reads": read, "tiles": read}, servers)
	require.Contains(t, text, "server n4 192.0.2.4:9000 check agent-check agent-port 9000\n")
	require.Contains(t, text, "bind :::443 v4v6 ssl crt /etc/haproxy/tilelog.pem ")
	require.Equal(t, strings.Count(text, "    default-server "), 1+strings.Count(text, " ssl ca-file @system-ca sni str(ct.example.com) check-sni ct.example.com\n"))
	require.Contains(t, text, "\n    default-server alpn h2 proto h2\n")
}

func TestBalancerConfigFollowsSettings(t *testing.T) {
	enterDirectory(t)
	const tlsLine = "public_tls: {certificate_file: tls/certificate.pem, key_file: tls/key.pem}"
	text := generateBalancerConfig(t, "https://ct.example.com", "http://ct.example.com:8080", tlsLine, "load_balancer: {core_count: 6}")
	for _, expected := range []string{"bind :::8080 v4v6\n", "maxsslrate 3000\n", "sc1_gpc0_rate ge 12000 "} {
		require.Contains(t, text, expected)
	}
	require.NotContains(t, text, "ca-file")

	require.NoError(t, runInitialize(t, "https://ct.example.com", "http://ct.example.com:8080", tlsLine, `public_tls: {acme: {domain: ct.example.com, directory_url: "https://acme.example"}}`))
	require.NoFileExists(t, balancerFile)
	require.ErrorContains(t, runInitialize(t, tlsLine, "load_balancer: {core_count: -1}"), "load_balancer.core_count: is -1")
}

func TestBalancerConfigKeepsValuesAsText(t *testing.T) {
	enterDirectory(t)
	text := generateBalancerConfig(t, "2001:db8::2", `fe80::2%a b\nuser x`, "ct.example.com", "a),b'", "name: n4", "name: n1-unchecked",
		"nodes:", "load_balancer: {node_ca_file: '/a #$b'}\nnodes:")
	require.Contains(t, text, `server n2 [fe80::2\x25a\x20b\x0auser\x20x]:8400 check`)
	require.Contains(t, text, `ca-file /a\x20\x23\x24b verifyhost a\x29\x2cb\x27`+"\n")
	require.Equal(t, 2, strings.Count(text, "server n1-unchecked "), "no backup server has that name")
}

func TestInitializeAsksForTrustedProxies(t *testing.T) {
	enterDirectory(t)
	for line, isAsked := range map[string]bool{"": true, "trusted_proxies: [192.0.2.9]\n": false} {
		require.NoError(t, runInitialize(t, "nodes:", line+"nodes:"))
		var output strings.Builder
		require.NoError(t, Initialize(Options{ClusterFile: "cluster.yaml", Output: &output}))
		require.Equal(t, isAsked, strings.Contains(output.String(), "trusted_proxies"))
	}
}
