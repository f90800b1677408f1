package e2e

import (
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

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
	cluster.requireStatusCode(http.StatusOK, http.MethodGet, node.AdminURL+"/live")
	cluster.requireStatusCode(http.StatusServiceUnavailable, http.MethodGet, node.AdminURL+"/ready")
}

// See journal/orchestrator-probes.md.
func TestReadyProbeNeedsRecoveryButNoShard(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{SkipCreation: true})
	cluster.waitForAdminText("/ready", "ok", cluster.Nodes...)
	_, err := cluster.runOperator(time.Minute, "shard", "create", cluster.Target.Logs[0].Name)
	require.NoError(t, err)
	cluster.appendEntries(1)

	// A restarted node cannot recover without a majority.
	node := cluster.Nodes[0]
	cluster.killNodes(cluster.Nodes...)
	cluster.startNodes(node)
	cluster.waitForAdminText("/status.json", `"boot_id"`, node)
	cluster.requireStatusCode(http.StatusOK, http.MethodGet, node.AdminURL+"/live")
	cluster.requireStatusCode(http.StatusServiceUnavailable, http.MethodGet, node.AdminURL+"/ready")
	cluster.startNodes(cluster.Exclude(node)...)
	cluster.waitForAdminText("/ready", "ok", cluster.Nodes...)
}
