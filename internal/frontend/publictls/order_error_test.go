package publictls

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/peer/peertest"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// See journal/bug-acme-status.md.
func TestFailedOrderForAnAddedDomainIsReported(t *testing.T) {
	authority := httptest.NewServer(http.NotFoundHandler())
	defer authority.Close()
	node := peertest.New(t, 1).Peers[0]
	options := ACMEOptions{
		ACME: config.ACME{Domain: pki.NodeDNSName("n1"), DirectoryURL: authority.URL}, File: filepath.Join(t.TempDir(), "acme.pem"), Server: node.Server,
	}
	former := testutil.Must(tls.LoadX509KeyPair(node.Credentials.CertificateFile, node.Credentials.KeyFile))
	(&acmeSource{options: options}).installCertificate(&former)
	options.AdditionalDomains = []string{"new.example"}
	source := testutil.Must(NewACME(options)).(*acmeSource)
	source.renewCertificate(t.Context())
	require.Error(t, source.current.Load().Leaf.VerifyHostname("new.example"))
	require.Error(t, source.GetOrderError())
	require.Empty(t, source.Waiting(), "the node serves with the former certificate")

	source.installCertificate(&former)
	require.NoError(t, source.GetOrderError())
}
