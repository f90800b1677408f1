package e2e

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/inject"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// readImmutableResources logs more than a tile of entries, and returns the tree size and
// a resource of each kind by its path. They cover the last entry.
func (cluster fixture) readImmutableResources() (treeSize int64, resources map[string][]byte) {
	cluster.appendEntries(*inputScale*tileWidth + 10)
	node, chain := cluster.Nodes[0], cluster.issueChain()
	treeSize = cluster.logChain(node, chain) + 1
	resources = cluster.readEdgeTiles(node, treeSize)
	for _, path := range []string{
		"tile/data/000", "tile/names/000", "log.v3.json", fmt.Sprintf("issuer/%x", sha256.Sum256(chain[1])),
		fmt.Sprintf("ct/v1/get-entries?start=%d&end=%d", treeSize-treeSize%tileWidth, treeSize-1),
	} {
		resources[path] = cluster.readPath(node, path)
	}
	return treeSize, resources
}

// requireResources waits for each node's first tile, and then permits no refusal.
func (cluster fixture) requireResources(expected map[string][]byte, nodes ...*harness.Node) {
	for _, node := range nodes {
		cluster.readPath(node, "tile/0/000")
		for path, content := range expected {
			actual, err := cluster.FetchBody(cluster.t.Context(), node.GetShardURL(path))
			require.NoError(cluster.t, err, "%s on %s", path, node)
			require.Equal(cluster.t, content, actual, "%s on %s", path, node)
		}
	}
}

func (cluster fixture) requireStatusCode(expected int, method, url string) {
	response, err := cluster.SendRequest(cluster.t.Context(), method, url, nil)
	require.NoError(cluster.t, err)
	require.Equal(cluster.t, expected, response.StatusCode, "%s %s: %v", method, url, response)
}

func TestCommittedTilesAreServedAfterAPowerCutWithOneMachineAbsent(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{})
	treeSize, resources := cluster.readImmutableResources()
	absent, second, third := cluster.findRoles()
	// This receipt directly precedes the power cut.
	require.Equal(t, treeSize, cluster.logChain(absent, cluster.issueChain()))
	cluster.killNodes(cluster.Nodes...)
	cluster.Partition(nodeList{absent}, nodeList{second, third})
	cluster.startNodes(second, third)
	cluster.requireResources(resources, second, third)
	cluster.logStep("the tiles are served")
	formatLastTile := func(size int64) string { return fmt.Sprintf("tile/data/%03d.p/%d", size/tileWidth, size%tileWidth) }
	for _, node := range (nodeList{second, third}) {
		cluster.requireStatusCode(http.StatusOK, http.MethodGet, node.GetShardURL(formatLastTile(treeSize+1)))
		cluster.requireStatusCode(http.StatusServiceUnavailable, http.MethodGet, node.GetShardURL(formatLastTile(treeSize+2)))
	}
	cluster.requireStatusCode(http.StatusServiceUnavailable, http.MethodGet, second.GetShardURL("checkpoint"))
	cluster.requireStatusCode(http.StatusServiceUnavailable, http.MethodOptions, second.URL+"/health")
	cluster.HealNetwork()
	cluster.startNodes(absent)
	cluster.requireService()
	cluster.requirePeakMemoryBelowGibibyte()
	cluster.waitUntil(func() error {
		response, err := cluster.SendRequest(t.Context(), http.MethodOptions, second.URL+"/health", nil)
		if err == nil && response.StatusCode != http.StatusOK {
			err = fmt.Errorf("expected a healthy node, got %v", response)
		}
		return err
	})
}

func TestUncommittedEntriesStayUnreadableAfterAPowerCut(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{ExternalEtcd: true})
	absent, second, third := cluster.findRoles()
	require.Zero(t, cluster.logChain(absent, cluster.issueChain()))
	// The members fsync the next entry, and its swap fails.
	cluster.killNodes(cluster.EtcdMembers...)
	uncommitted := cluster.submitRefusedChains(1, absent)[0]
	cluster.killNodes(cluster.Nodes...)
	require.True(t, containsBytes(t, second.DataDirectory+"/wal", getSignatureSample(uncommitted[0])), "the entry did not reach %s", second)
	cluster.startNodes(append(nodeList{second, third}, cluster.EtcdMembers...)...)
	cluster.readPath(second, "tile/data/000.p/1")
	for _, path := range []string{"tile/data/000.p/2", "tile/0/000.p/2", "ct/v1/get-entries?start=1&end=1"} {
		cluster.requireStatusCode(http.StatusServiceUnavailable, http.MethodGet, second.GetShardURL(path))
	}
}

// getSignatureSample returns random bytes that identify certificate, and that the WAL's compression leaves unchanged.
// It omits the last ones, with which a match of the following field could begin.
func getSignatureSample(certificate []byte) []byte {
	return certificate[len(certificate)-24 : len(certificate)-8]
}

// containsBytes reports whether a file under directory contains expected.
func containsBytes(t *testing.T, directory string, expected []byte) (isFound bool) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		isFound = isFound || bytes.Contains(content, expected)
		return err
	}))
	return isFound
}

func TestNodesWithFullDisksServeReads(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{NodeProgram: harness.FaultNode})
	_, resources := cluster.readImmutableResources()
	setDiskFault := func(fault inject.DiskFault, nodes ...*harness.Node) {
		for _, node := range nodes {
			require.NoError(t, node.SetFaults(inject.Faults{Disk: fault}))
		}
	}
	waitForFullDisk := func(nodes ...*harness.Node) {
		cluster.waitForStatus(nodes, "a wait for the disk", func(status harness.Status) bool { return strings.Contains(status.Text, "a working disk") })
	}
	full, second, third := cluster.findRoles()
	requireCurrentReads := func() {
		waitForFullDisk(full)
		cluster.requireResources(resources, full)
		leafIndex := cluster.logChain(second, cluster.issueChain())
		require.Greater(t, cluster.readCheckpoint(full).TreeSize, leafIndex)
		require.Equal(t, cluster.readEdgeTiles(third, leafIndex+1), cluster.readEdgeTiles(full, leafIndex+1))
		cluster.submitRefusedChains(1, full)
		cluster.requireStatusCode(http.StatusServiceUnavailable, http.MethodGet, full.URL+"/health")
		cluster.requireStatusCode(http.StatusOK, http.MethodGet, full.URL+"/health/read")
	}
	setDiskFault(inject.NoSpace, full)
	requireCurrentReads()
	cluster.stopNodes(full)
	cluster.startNodes(full)
	requireCurrentReads()
	setDiskFault("", full)
	cluster.waitUntilReady(cluster.Nodes...)

	setDiskFault(inject.NoSpace, cluster.Nodes...)
	waitForFullDisk(cluster.Nodes...)
	cluster.requireResources(resources, cluster.Nodes...)
	cluster.requirePeakMemoryBelowGibibyte()
	setDiskFault("", cluster.Nodes...)
	cluster.requireService()
}

func TestDescriptorShortageRestartsNoNode(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	restore := cluster.exhaustDescriptors()
	// Each port fails to accept this connection, and each node creates a file every second.
	for _, node := range cluster.Nodes {
		cluster.openIdleConnections(node, 1)
	}
	time.Sleep(time.Duration(*inputScale) * 2500 * time.Millisecond)
	restore()
	require.NotContains(t, cluster.FormatLogs(1000), "disk fault")
	for _, node := range cluster.Nodes {
		for _, address := range listInternalAddresses(node) {
			cluster.requireAcceptingPort(address)
		}
	}
	cluster.requireService()
}

// etcd lists its files every 30 s, and a failure is fatal to it. The lock's cold start then begins within the shortage.
func TestDescriptorShortageInEtcdRestartsNoNode(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{})
	cluster.appendEntries(10)
	restore := cluster.exhaustDescriptors()
	time.Sleep(20 * time.Second)
	for _, node := range cluster.Nodes {
		cluster.waitForLogMessage("etcd found no free file descriptor", node)
	}
	time.Sleep(time.Duration(*inputScale) * time.Second)
	restore()
	cluster.requireService()
	require.Equal(t, 1, cluster.countLogMessages("record_count=0", cluster.Nodes...), "only the first lock may be founded without records")
	require.NotContains(t, cluster.FormatLogs(1000), "disk fault")
}

// exhaustDescriptors makes every open of all nodes fail until restore is called.
func (cluster fixture) exhaustDescriptors() (restore func()) {
	setLimits := func(limit uint64) (previous uint64) {
		for _, node := range cluster.Nodes {
			var err error
			previous, err = node.Process().LimitDescriptors(limit)
			require.NoError(cluster.t, err)
		}
		return previous
	}
	previous := setLimits(3)
	return func() { setLimits(previous) }
}

func TestIdleConnectionsToInternalPortsLeaveDescriptorsFree(t *testing.T) {
	const descriptorCount, connectionCount, usualPublicCount = 512, 600, 32
	cluster := startCluster(t, harness.Options{})
	node := cluster.Nodes[0]
	node.Command = append([]string{"prlimit", fmt.Sprint("--nofile=", descriptorCount)}, node.Command...)
	cluster.restartNodes(node)
	cluster.waitUntilReady(cluster.Nodes...)
	cluster.openIdleConnections(node, connectionCount)
	for _, address := range listInternalAddresses(node) {
		cluster.requireAcceptingPort(address)
	}
	require.Less(t, countInternalDescriptors(node), descriptorCount/2-usualPublicCount)
	// A restarted peer needs new connections to the node.
	cluster.restartNodes(cluster.Nodes[1])
	cluster.waitUntilReady(cluster.Nodes...)
	require.NotContains(t, cluster.FormatLogs(1000), syscall.EMFILE.Error())
	cluster.requireService()
}

// countInternalDescriptors omits the public port, which may use half of the limit. The load opens a connection for each pending request.
func countInternalDescriptors(node *harness.Node) int {
	publicPort := netip.MustParseAddrPort(testutil.Must(config.Load(node.GetConfigFile())).Listen.Public).Port()
	targets := testutil.Must(testutil.Must(procfs.NewProc(node.Process().PID())).FileDescriptorTargets())
	isPublic := map[string]bool{}
	for _, socket := range testutil.Must(testutil.Must(procfs.NewDefaultFS()).NetTCP()) { //nolint:staticcheck // Its replacement is a netlink client.
		if socket.LocalPort == uint64(publicPort) {
			isPublic[fmt.Sprintf("socket:[%d]", socket.Inode)] = true
		}
	}
	return len(slices.DeleteFunc(targets, func(target string) bool { return isPublic[target] }))
}

func listInternalAddresses(node *harness.Node) []string {
	listen := testutil.Must(config.Load(node.GetConfigFile())).Listen
	return []string{listen.Admin, listen.Peer, listen.Lock}
}

// openIdleConnections opens connectionCount connections to each internal port, until the test ends.
func (cluster fixture) openIdleConnections(node *harness.Node, connectionCount int) {
	for _, address := range listInternalAddresses(node) {
		for range connectionCount {
			connection, err := net.Dial("tcp", address)
			require.NoError(cluster.t, err)
			cluster.t.Cleanup(func() { connection.Close() })
		}
	}
}

// requireAcceptingPort sends an invalid request, after which a server closes the connection.
func (cluster fixture) requireAcceptingPort(address string) {
	connection, err := net.Dial("tcp", address)
	require.NoError(cluster.t, err)
	defer connection.Close()
	require.NoError(cluster.t, connection.SetDeadline(time.Now().Add(harness.RecoveryTimeout)))
	if _, err = connection.Write([]byte("invalid\r\n\r\n")); err == nil {
		_, err = io.Copy(io.Discard, connection)
	}
	require.NotErrorIs(cluster.t, err, os.ErrDeadlineExceeded, "%s accepts no connection", address)
}

func TestTileLargerThanAMessageIsReadOutsideTheWriteSet(t *testing.T) {
	const entryCount, maxMessageBytes = 45, 16 << 20
	cluster := startIdleCluster(t, harness.Options{NodeCount: 4})
	for range entryCount {
		chain, err := cluster.IssueCustomChain(harness.ChainOptions{Precertificate: true, LeafPaddingBytes: 190_000})
		require.NoError(t, err)
		cluster.waitUntil(func() error {
			response, err := cluster.SendRequest(t.Context(), http.MethodPost, cluster.Nodes[0].GetShardURL("ct/v1/add-pre-chain"), harness.EncodeChain(chain))
			if err == nil && response.StatusCode != http.StatusOK {
				err = fmt.Errorf("expected a receipt, got %v", response)
			}
			return err
		})
	}
	status, err := cluster.Nodes[0].ReadStatus(t.Context())
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(cluster.Nodes, func(node *harness.Node) bool { return !slices.Contains(status.Shards[0].WriteSet, node.Name) }))
	digests := map[[sha256.Size]byte]bool{}
	for _, node := range cluster.Nodes {
		tile := cluster.readPath(node, fmt.Sprintf("tile/data/000.p/%d", entryCount))
		require.Greater(t, len(tile), maxMessageBytes)
		digests[sha256.Sum256(tile)] = true
	}
	require.Len(t, digests, 1)
	_, err = cluster.RunCommand(t.Context(), "fsck", "--operator", cluster.GetBundles().OperatorDirectory(), cluster.Target.Logs[0].Name)
	require.NoError(t, err)
}
