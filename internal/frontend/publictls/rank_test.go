package publictls

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/peer/peertest"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestOrderWaitsOnlyForNodesWithTheSameDomain(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), firstOrderStagger/2)
	defer cancel()
	authority := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { cancel() }))
	defer authority.Close()
	cluster := peertest.New(t, 4)
	openSource := func(node *peertest.Peer, domain string) *acmeSource {
		defer node.Start()
		return testutil.Must(NewACME(ACMEOptions{
			ACME: config.ACME{Domain: domain, DirectoryURL: authority.URL}, Name: node.Name, File: filepath.Join(t.TempDir(), "acme.pem"),
			Nodes: cluster.Nodes, IsJoined: func() bool { return true }, Pool: node.Pool, Server: node.Server,
		})).(*acmeSource)
	}
	cluster.Peers[0].Start() // A node with certificate files has no Certificates service.
	files := cluster.Peers[1].Credentials.Files
	former := testutil.Must(tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile))
	openSource(cluster.Peers[1], pki.NodeDNSName(cluster.Peers[1].Name)).installCertificate(&former)
	first, second := openSource(cluster.Peers[2], "new.example"), openSource(cluster.Peers[3], "new.example")

	require.NoError(t, first.Run(ctx))
	require.ErrorIs(t, ctx.Err(), context.Canceled, "the directory received no request")
	require.Eventually(t, func() bool { return second.computeRank(t.Context()) == 1 }, time.Minute, time.Millisecond)
}
