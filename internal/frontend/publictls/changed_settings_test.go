package publictls

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/acme"

	"navarretrust.example/tilelog/internal/cluster/peer/peertest"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// In a rolling change, the first restarted node orders while the others have the former settings.
func TestNodeWithFormerSettingsAnswersAChallenge(t *testing.T) {
	cluster := peertest.New(t, 3)
	newOptions := func(node *peertest.Peer, domain string) ACMEOptions {
		return ACMEOptions{
			ACME: config.ACME{Domain: domain}, Name: node.Name, File: filepath.Join(t.TempDir(), "acme.pem"),
			Nodes: cluster.Nodes, Pool: node.Pool, Server: node.Server,
		}
	}
	orderFiles, ownFiles := cluster.Peers[0].Credentials.Files, cluster.Peers[2].Credentials.Files
	challenge := testutil.Must(tls.LoadX509KeyPair(orderFiles.CertificateFile, orderFiles.KeyFile))
	testutil.Must(NewACME(newOptions(cluster.Peers[0], pki.NodeDNSName("n1")))).(*acmeSource).challenge.Store(&challenge)
	sources := map[string]Source{
		"another domain": testutil.Must(NewACME(newOptions(cluster.Peers[1], "former.example"))),
		"files":          RelayChallenges(testutil.Must(OpenFiles(ownFiles.CertificateFile, ownFiles.KeyFile)), newOptions(cluster.Peers[2], "")),
	}
	for _, node := range cluster.Peers {
		node.Start()
	}
	for name, source := range sources {
		t.Run(name, func(t *testing.T) {
			require.Contains(t, source.NewTLSConfig().NextProtos, acme.ALPNProto)
			require.Eventually(t, func() bool { return challenge.Leaf.Equal(fetchLeaf(t, source, acme.ALPNProto)) }, time.Minute, time.Millisecond)
			own := fetchLeaf(t, source, "h2")
			require.NotNil(t, own)
			require.False(t, own.Equal(challenge.Leaf))
		})
	}
}

// fetchLeaf returns the certificate that source presents to a client of protocol, or nil.
func fetchLeaf(t *testing.T, source Source, protocol string) *x509.Certificate {
	clientEnd, serverEnd := net.Pipe()
	defer clientEnd.Close()
	go func() {
		defer serverEnd.Close()
		_ = tls.Server(serverEnd, source.NewTLSConfig()).HandshakeContext(t.Context()) // The client's handshake reports a failure.
	}()
	client := tls.Client(clientEnd, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{protocol}})
	if client.HandshakeContext(t.Context()) != nil {
		return nil
	}
	return client.ConnectionState().PeerCertificates[0]
}
