package publictls

import (
	"crypto/tls"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/peer/peertest"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// The data directory may be a bare mount point, or in the middle of a restore.
func TestFollowerCopiesTheCertificateWithoutWritingIt(t *testing.T) {
	cluster := peertest.New(t, 2)
	openSource := func(node *peertest.Peer) *acmeSource {
		source := testutil.Must(NewACME(ACMEOptions{
			ACME: config.ACME{Domain: pki.NodeDNSName("n1")}, Name: node.Name, File: filepath.Join(t.TempDir(), "acme.pem"),
			Nodes: cluster.Nodes, Pool: node.Pool, Server: node.Server,
		}))
		node.Start()
		return source.(*acmeSource)
	}
	files := cluster.Peers[0].Credentials.Files
	issued := testutil.Must(tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile))
	openSource(cluster.Peers[0]).installCertificate(&issued)

	follower := openSource(cluster.Peers[1])
	go follower.Follow(t.Context())
	require.Eventually(t, func() bool { return follower.GetExpiry().Equal(issued.Leaf.NotAfter) }, time.Minute, time.Millisecond)
	require.NoFileExists(t, follower.options.File)
}
