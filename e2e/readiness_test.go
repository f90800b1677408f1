package e2e

import (
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
	"navarretrust.example/tilelog/internal/testkit/harness/ports"
)

func startHTTPServer(t *testing.T, handler http.Handler) (url string) {
	var allocator ports.Allocator
	port, err := allocator.Reserve(1)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", ports.FormatAddress(port))
	require.NoError(t, err)
	server := &http.Server{Handler: handler}
	go func() { _ = server.Serve(listener) }() // Serve fails only when the test closes it.
	t.Cleanup(func() { server.Close(); allocator.Close() })
	return "http://" + listener.Addr().String()
}

// The same bytes of the oldest segment are damaged on each node in turn.
func TestReadyAfterRollingCorruption(t *testing.T) {
	cluster := startImportCluster(t)
	url := startHTTPServer(t, cluster.generateSource(160*segmentSize))
	_, err := cluster.runOnShard("import cutover", url, "--read-only", "--min-checkpoint-age=1s")
	require.NoError(t, err)
	cluster.waitUntilReady(cluster.Nodes...)
	for _, node := range cluster.Nodes {
		cluster.killNodes(node)
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "segments/*/*.seg"))
		require.NoError(t, err)
		for index, path := range paths {
			file, err := os.OpenFile(path, os.O_RDWR, 0)
			require.NoError(t, err)
			if index == 0 {
				_, err = file.WriteAt(make([]byte, 64<<10), 64<<10)
				require.NoError(t, err)
				require.NoError(t, file.Sync())
			}
			// A rebooted machine has a cold page cache.
			require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			require.NoError(t, file.Close())
		}
		cluster.startNodes(node)
		_, err = cluster.runOperator(time.Minute, "node", "wait", node.Name)
		require.NoError(t, err)
	}
	_, _ = cluster.runOperator(time.Minute, "status", "--wait", "5s")
	_, err = cluster.runOperator(4*time.Minute, "fsck", cluster.shard)
	require.NoError(t, err)
}

// Each machine is restored, with its configuration, to before the shard was added.
func TestReadyAfterRestoreOfAnOlderConfiguration(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{ShardCount: 2, SkipCreation: true})
	_, err := cluster.runOperator(time.Minute, "shard", "create", cluster.Target.Logs[1].Name)
	require.NoError(t, err)
	snapshots := cluster.takeSnapshots(cluster.Nodes...)
	_, err = cluster.runOperator(time.Minute, "shard", "create", cluster.Target.Logs[0].Name)
	require.NoError(t, err)
	cluster.appendEntries(20)
	for index, node := range cluster.Nodes {
		cluster.killNodes(node)
		cluster.restoreSnapshots(disk.BlockLevel, snapshots[index])
		currentConfiguration, err := os.ReadFile(node.GetConfigFile())
		require.NoError(t, err)
		configuration, err := config.Load(node.GetConfigFile())
		require.NoError(t, err)
		configuration.Shards = configuration.Shards[1:]
		require.NoError(t, configuration.Save(node.GetConfigFile()))
		cluster.startNodes(node)
		reason := "shard " + cluster.Target.Logs[0].Name + ", whose write set needs this node although it does not store the shard"
		cluster.waitForStatus(nodeList{node}, reason, func(status harness.Status) bool {
			require.NotContains(t, []string{"serving", "ready"}, status.GetState(node), status.Text)
			return strings.Contains(status.Text, reason)
		})
		if index == 0 {
			cluster.waitForWriteSetSize(2, cluster.Exclude(node)...) // Its removal must not end the wait.
		}
		for _, condition := range []string{"--serving=false", "--serving"} {
			cluster.waitUntil(func() error {
				_, err := cluster.runOperator(time.Minute, "node", "wait", "--timeout", "3s", condition, node.Name)
				require.Error(t, err)
				if strings.Contains(err.Error(), reason) {
					return nil
				}
				return err
			})
		}
		cluster.waitForStatus(cluster.Nodes, "the state recovering", func(status harness.Status) bool { return status.GetState(node) == "recovering" })
		output, _ := cluster.runOperator(time.Minute, "status")
		require.Regexp(t, node.Name+" +recovering", output)

		require.NoError(t, os.WriteFile(node.GetConfigFile(), currentConfiguration, 0o600))
		cluster.restartNodes(node)
		_, err = cluster.runOperator(30*time.Second, "node", "wait", node.Name)
		require.NoError(t, err)
	}
	cluster.restartNodes(cluster.Nodes...)
	cluster.requireRecovery()
}
