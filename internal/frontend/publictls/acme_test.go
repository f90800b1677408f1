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
)

// Operators try a CA's staging directory first, whose certificates no client trusts.
func TestChangeOfDirectoryCausesAnOrder(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	production := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { cancel() }))
	defer production.Close()
	cluster, file := peertest.New(t, 2), filepath.Join(t.TempDir(), "acme.pem")
	openSource := func(node *peertest.Peer, directoryURL string) *acmeSource {
		source, err := NewACME(ACMEOptions{
			ACME: config.ACME{Domain: pki.NodeDNSName("n1"), DirectoryURL: directoryURL}, Name: node.Name, File: file,
			Nodes: cluster.Nodes, IsJoined: func() bool { return true }, Pool: node.Pool, Server: node.Server,
		})
		require.NoError(t, err)
		node.Start()
		return source.(*acmeSource)
	}
	files := cluster.Peers[0].Credentials.Files
	staged, err := tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile)
	require.NoError(t, err)
	openSource(cluster.Peers[1], production.URL+"/staging").installCertificate(&staged)

	source := openSource(cluster.Peers[0], production.URL)
	require.NoError(t, source.Run(ctx))
	require.ErrorIs(t, ctx.Err(), context.Canceled, "the new directory received no request")
	require.Equal(t, staged.Leaf.NotAfter, source.GetExpiry(), "the previous certificate must stay in use until it is replaced")
}
