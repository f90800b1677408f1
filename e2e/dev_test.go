package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
)

func TestDevWritesClusterFileOnceShardsAcceptWrites(t *testing.T) {
	cluster, dev := startDev(t)
	require.Len(t, cluster.Nodes, 3)
	require.Len(t, cluster.Target.Logs, 8)
	cluster.waitUntil(func() error {
		output, err := os.ReadFile(dev.Supervisor.LogFile)
		if err == nil && !strings.Contains(string(output), "Status page: "+cluster.Nodes[0].AdminURL+"/\n") {
			return fmt.Errorf("the output lacks the status page's URL: %s", output)
		}
		return err
	})
	require.WithinRange(t, time.Now(), cluster.Target.Logs[0].NotAfterStart, cluster.Target.Logs[0].NotAfterLimit)
	for index, shard := range cluster.Target.Logs {
		require.Equal(t, cluster.Target.Logs[0].NotAfterStart.AddDate(0, 6*index, 0), shard.NotAfterStart)
		require.Equal(t, shard.NotAfterStart.AddDate(0, 6, 0), shard.NotAfterLimit)
		for _, endpoint := range shard.Endpoints {
			chain, err := cluster.IssueChain(index)
			require.NoError(t, err)
			response, err := cluster.SendRequest(t.Context(), http.MethodPost, endpoint.SubmissionPrefix+harness.AddChainPath, harness.EncodeChain(chain))
			require.NoError(t, err)
			require.Equal(t, http.StatusOK, response.StatusCode, "first attempt on %s: %v", endpoint.SubmissionPrefix, response)
			checkpoint, err := cluster.FetchBody(t.Context(), endpoint.MonitoringPrefix+"checkpoint")
			require.NoError(t, err)
			require.True(t, strings.HasPrefix(string(checkpoint), shard.Origin+"\n"), "checkpoint %q lacks origin %q", checkpoint, shard.Origin)
		}
	}

	content, err := os.ReadFile(dev.ClusterFile)
	require.NoError(t, err)
	var description struct {
		Shards []struct {
			PublicKeyFile string `json:"public_key_file"`
		} `json:"shards"`
	}
	require.NoError(t, json.Unmarshal(content, &description))
	for _, node := range cluster.Nodes {
		require.Equal(t, []string{"serve", "--config"}, node.Command[1:3])
		for _, path := range []string{node.DataDirectory, node.Command[0], node.Command[3], description.Shards[0].PublicKeyFile} {
			require.True(t, filepath.IsAbs(path), "path %q is relative", path)
		}
		for _, url := range []string{node.URL, node.AdminURL} {
			address, err := netip.ParseAddrPort(strings.TrimPrefix(url, "http://"))
			require.NoError(t, err)
			offset := int(address.Port()) - dev.BasePort
			require.True(t, address.Addr().IsLoopback() && offset >= 0 && offset < 30, "URL %s with base port %d", url, dev.BasePort)
		}
		for _, path := range []string{"/health", "/health/read"} {
			_, err := cluster.FetchBody(t.Context(), node.URL+path)
			require.NoError(t, err)
		}
	}
	cluster.waitForStatus(cluster.Nodes, "8 shards of size 3, sequenced on one node", func(status harness.Status) bool {
		sequencers := map[string]bool{}
		for _, shard := range status.Shards {
			if shard.TreeSize != 3 || shard.Sequencer == "" {
				return false
			}
			sequencers[shard.Sequencer] = true
		}
		return len(status.Shards) == 8 && len(sequencers) == 1
	})
}

func TestDevNodeCommandAcceptsCurrentOldAndEmptyDirectory(t *testing.T) {
	cluster, dev := startDev(t, "--shards", "2")
	snapshots := cluster.takeSnapshots(cluster.Nodes[1])
	cluster.startLoad()
	for index, modifyDirectory := range []func(){
		func() {},
		func() { cluster.restoreSnapshots(disk.Copy, snapshots...) },
		func() { require.NoError(t, disk.Wipe(cluster.Nodes[2].DataDirectory)) },
	} {
		node := cluster.Nodes[index]
		cluster.waitUntilReady(cluster.Nodes...)
		cluster.killNodes(node)
		cluster.waitForStatus(cluster.Exclude(node), node.Name+" to be down", func(status harness.Status) bool { return status.GetState(node) == "down" })
		require.True(t, dev.Supervisor.Process().IsAlive(), "dev exited with its node")
		_, err := node.ReadStatus(t.Context())
		require.ErrorIs(t, err, syscall.ECONNREFUSED, "dev restarted the node")
		modifyDirectory()
		cluster.startNodes(node)
	}
	cluster.requireRecovery()
}

func TestDevStopsOnSignalAndResumesSameLog(t *testing.T) {
	cluster, dev := startDev(t, "--shards", "2")
	for _, signal := range []os.Signal{syscall.SIGINT, syscall.SIGTERM} {
		cluster.appendEntries(10)
		expected := cluster.readCheckpoint(cluster.Nodes[0])
		require.NoError(t, dev.Supervisor.StopWithSignal(t.Context(), signal))
		for _, node := range cluster.Nodes {
			_, err := node.ReadStatus(t.Context())
			require.ErrorIs(t, err, syscall.ECONNREFUSED, "%s outlived dev", node)
		}
		require.NoError(t, dev.Start(t.Context()))
		require.Equal(t, expected.RootHash, cluster.readCheckpoint(cluster.Nodes[0]).RootHash)
	}
	cluster.requireRecovery()
}
