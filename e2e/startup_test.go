package e2e

import (
	"net"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
)

func TestPublicPortAcceptsConnectionsDuringWALReplay(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{})
	node := cluster.Nodes[0]
	cluster.killNodes(node)
	// Opening a FIFO blocks the replay.
	require.NoError(t, syscall.Mkfifo(filepath.Join(node.DataDirectory, "wal", cluster.Target.Logs[0].Name, "000000009999.wal"), 0o600))
	cluster.startNodes(node)
	cluster.waitUntil(func() error {
		connection, err := net.Dial("tcp", strings.TrimPrefix(node.URL, "http://"))
		if err != nil {
			return err
		}
		return connection.Close()
	})
	cluster.waitForAdminText("/status.json", "the data directory to be read", node)
}
