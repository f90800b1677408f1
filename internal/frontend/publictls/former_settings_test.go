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

func TestEmptyNodeCopiesTheCertificateOfFormerSettings(t *testing.T) {
	for name, changeSettings := range map[string]func(*config.ACME){
		"another domain":    func(settings *config.ACME) { settings.AdditionalDomains = []string{"new.example"} },
		"another directory": func(settings *config.ACME) { settings.DirectoryURL += "/production" },
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			authority := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { cancel() }))
			defer authority.Close()
			cluster, settings := peertest.New(t, 2), config.ACME{Domain: pki.NodeDNSName("n1"), DirectoryURL: authority.URL}
			openSource := func(node *peertest.Peer, file string) *acmeSource {
				defer node.Start()
				return testutil.Must(NewACME(ACMEOptions{
					ACME: settings, Name: node.Name, File: file, Nodes: cluster.Nodes, IsJoined: func() bool { return true }, Pool: node.Pool, Server: node.Server,
				})).(*acmeSource)
			}
			files, file := cluster.Peers[0].Credentials.Files, filepath.Join(t.TempDir(), "acme.pem")
			former := testutil.Must(tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile))
			(&acmeSource{options: ACMEOptions{ACME: settings, File: file}}).installCertificate(&former)
			changeSettings(&settings)
			openSource(cluster.Peers[1], file)

			source := openSource(cluster.Peers[0], filepath.Join(t.TempDir(), "acme.pem"))
			require.NoError(t, source.Run(ctx))
			require.ErrorIs(t, ctx.Err(), context.Canceled, "the copy must not prevent an order")
			require.Equal(t, former.Leaf.NotAfter, source.GetExpiry())
			require.Empty(t, source.Waiting())
		})
	}
}
