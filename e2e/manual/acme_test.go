package manual

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/testkit/harness/ports"
)

const pebbleModule = "github.com/letsencrypt/pebble/v2"

// startBalancer passes TCP connections to the nodes in turn, and returns its port.
func (s *site) startBalancer(nodes ...string) int {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(s.t, err)
	s.t.Cleanup(func() { listener.Close() })
	var backends []string
	for _, node := range nodes {
		backends = append(backends, s.publicAddresses[node])
	}
	go func() {
		for i := 0; ; i++ {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go forwardConnection(client, backends[i%len(backends)])
		}
	}()
	return listener.Addr().(*net.TCPAddr).Port
}

func forwardConnection(client net.Conn, backend string) {
	defer client.Close()
	if server, err := net.Dial("tcp", backend); err == nil {
		defer server.Close()
		go func() { _, _ = io.Copy(client, server) }()
		_, _ = io.Copy(server, client)
	}
}

// startPebble runs an ACME CA that resolves every name to 127.0.0.1 and validates
// on challengePort. It makes the site's clients trust it, and returns its directory URL.
func (s *site) startPebble(challengePort, validitySeconds int) string {
	output, err := exec.Command("go", "build", "-o", s.directory+"/", pebbleModule+"/cmd/pebble", pebbleModule+"/cmd/pebble-challtestsrv").CombinedOutput()
	require.NoError(s.t, err, "%s", output)
	loopback := httptest.NewTLSServer(nil) // It has a certificate for 127.0.0.1.
	defer loopback.Close()
	key, err := x509.MarshalPKCS8PrivateKey(loopback.TLS.Certificates[0].PrivateKey)
	require.NoError(s.t, err)
	require.NoError(s.t, durable.WritePrivateFile(s.join("pebble.key"), pki.EncodePEM("PRIVATE KEY", key)))
	require.NoError(s.t, durable.WritePrivateFile(s.join("pebble.pem"), pki.EncodePEM("CERTIFICATE", loopback.Certificate().Raw)))
	s.environment = append(s.environment, "SSL_CERT_FILE="+s.join("pebble.pem"))

	reserveAddress := func() string { return ports.FormatAddress(s.reservePorts(1)) }
	api, management, resolver := reserveAddress(), reserveAddress(), reserveAddress()
	s.writeFile("../pebble.json", fmt.Sprintf(`{"pebble": {"listenAddress": %q, "managementListenAddress": %q, "certificate": %q, "privateKey": %q,
		"tlsPort": %d, "keyAlgorithm": "ecdsa", "retryAfter": {"authz": 1, "order": 1}, "profiles": {"default": {"validityPeriod": %d}}}}`,
		api, management, s.join("pebble.pem"), s.join("pebble.key"), challengePort, validitySeconds))
	for _, arguments := range [][]string{
		{s.join("pebble-challtestsrv"), "-dnsserver", resolver, "-management", reserveAddress(), "-defaultIPv6=", "-http01=", "-https01=", "-tlsalpn01=", "-doh="},
		{s.join("pebble"), "-config", s.join("pebble.json"), "-dnsserver", resolver},
	} {
		_, err := s.group.Start(arguments, []string{"PEBBLE_VA_NOSLEEP=1", "PEBBLE_AUTHZREUSE=0", "PEBBLE_WFE_NONCEREJECT=0"}, arguments[0]+".log")
		require.NoError(s.t, err)
	}
	s.clientTLS = &tls.Config{ServerName: "ct.example.com", RootCAs: x509.NewCertPool()}
	s.waitUntil(func() error {
		response, err := loopback.Client().Get("https://" + management + "/roots/0")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		root, err := io.ReadAll(response.Body)
		s.clientTLS.RootCAs.AppendCertsFromPEM(root)
		return err
	})
	return "https://" + api + "/dir"
}

// waitForSharedCertificate returns the serial number of a valid certificate that
// every node presents, once it differs from previous.
func (s *site) waitForSharedCertificate(previous string) (serial string) {
	s.t.Helper()
	s.waitUntil(func() error {
		serials := map[string]bool{}
		for _, address := range s.publicAddresses {
			connection, err := tls.Dial("tcp", address, s.clientTLS)
			if err != nil {
				return err
			}
			serial = connection.ConnectionState().PeerCertificates[0].SerialNumber.String()
			serials[serial] = true
			connection.Close()
		}
		if len(serials) > 1 || serial == previous {
			return fmt.Errorf("nodes present the serial numbers %v, expected one other than %q", serials, previous)
		}
		return nil
	})
	return serial
}

func TestNodesShareAndRenewOneACMECertificate(t *testing.T) {
	s := newSite(t)
	// n1 places the first order, and never receives a challenge.
	directoryURL := s.startPebble(s.startBalancer("n2", "n3"), 30)
	s.replaceLine("public_tls", strings.Replace(s.readBlocks("Public TLS", "yaml")[0], "https://acme.example.com/directory", directoryURL, 1))
	require.Contains(t, s.clusterFile, directoryURL)
	s.setClusterFile(strings.Replace(s.clusterFile, "acme: {", "acme: {additional_domains: [log2027h1.ct.example], ", 1))
	s.runSection("Describe the cluster")
	s.runScript(applyCommand)
	first := s.waitForSharedCertificate("")
	require.Equal(t, 1, strings.Count(s.readFile(s.join("pebble.log")), "Issued certificate serial"))

	s.runScript("ssh n1 'systemctl kill; rm -r /var/lib/tilelog; systemctl start'; tilelog node wait n1")
	s.clientTLS.ServerName = "log2027h1.ct.example"
	s.waitForSharedCertificate(first)
	require.Equal(t, 2, strings.Count(s.readFile(s.join("pebble.log")), "Issued certificate serial"))
}
