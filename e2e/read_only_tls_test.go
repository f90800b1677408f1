package e2e

import (
	"crypto/tls"
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/inject"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestNodeWithAFullDiskReloadsItsPublicCertificate(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{NodeProgram: harness.FaultNode})
	node, path := cluster.Nodes[0], filepath.Join(t.TempDir(), "public.pem")
	requireReload := func() {
		dialer := tls.Dialer{Config: testutil.Must(harness.WriteLoopbackCertificate(path))}
		require.NoError(t, harness.WaitUntil(t.Context(), func() error {
			connection, err := dialer.DialContext(t.Context(), "tcp", strings.TrimPrefix(node.URL, "http://"))
			if err == nil {
				err = connection.Close()
			}
			return err
		}))
	}
	waitForFullDisk := func() {
		cluster.waitForStatus([]*harness.Node{node}, "a wait for the disk", func(status harness.Status) bool { return strings.Contains(status.Text, "a working disk") })
	}
	testutil.Must(harness.WriteLoopbackCertificate(path))
	require.NoError(t, cluster.EditConfigurations(func(edited *config.Node) { edited.PublicTLS = config.PublicTLS{CertificateFile: path, KeyFile: path} }))
	require.NoError(t, errors.Join(harness.KillNodes(node), harness.StartNodes(node)))
	cluster.waitUntilReady(node)

	require.NoError(t, node.SetFaults(inject.Faults{Disk: inject.NoSpace}))
	waitForFullDisk()
	requireReload()

	require.NoError(t, errors.Join(harness.KillNodes(node), harness.StartNodes(node)))
	waitForFullDisk()
	requireReload() // This one may precede the node's first read of the file.
	requireReload()
}
