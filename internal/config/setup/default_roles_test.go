package setup

import (
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// formatLargeCluster has 60 nodes in each zone, in the order of the zones.
func formatLargeCluster(firstIndex, nodeCount int) []byte {
	header, _, _ := strings.Cut(validFile, "nodes:")
	text := header + "external_lock: {endpoints: ['https://192.0.2.200:2379']}\nwrite_set_size: 5\nshards: [{name: 2027h1}]\nnodes:\n"
	for index := firstIndex; index < firstIndex+nodeCount; index++ {
		text += fmt.Sprintf("  - {name: n%d, address: 192.0.2.%[1]d, zone: z%d}\n", index, index/60)
	}
	return []byte(text + "  - {name: explicit, address: 192.0.2.199, zone: other, roles: [submit]}\n")
}

func countKeyHolders(t *testing.T) map[string]int {
	counts := map[string]int{}
	for _, node := range testutil.Must(LoadPlan("cluster.yaml", []string{"2027h1"}, io.Discard)).BuildConfigurations() {
		if node.Shards[0].PrivateKeyFile != "" {
			counts[node.Zone]++
		}
	}
	require.Equal(t, 1, counts["other"])
	delete(counts, "other")
	return counts
}

func TestNewClusterHasAtMost64KeyHosts(t *testing.T) {
	enterDirectory(t)
	require.NoError(t, os.WriteFile("cluster.yaml", formatLargeCluster(0, 70), 0o600))
	require.NoError(t, Initialize(Options{ClusterFile: "cluster.yaml", Output: io.Discard}))
	require.Len(t, readFiles(t, "nodes/*/log-keys/*.key.pem"), maxKeyHostCount)
	require.Equal(t, map[string]int{"z0": 53, "z1": 10}, countKeyHolders(t))

	// Neither a restore from the backup nor the removal of nodes changes the roles of the others.
	require.NoError(t, os.RemoveAll("nodes"))
	require.NoError(t, os.WriteFile("cluster.yaml", formatLargeCluster(10, 60), 0o600))
	require.Equal(t, map[string]int{"z0": 43, "z1": 10}, countKeyHolders(t))
}

func TestExistingClusterKeepsItsKeyHosts(t *testing.T) {
	enterDirectory(t)
	require.NoError(t, runInitialize(t, "  - {name: 2027h2}\n", ""))
	require.NoError(t, os.WriteFile("cluster.yaml", formatLargeCluster(0, 70), 0o600))
	require.Equal(t, map[string]int{"z0": 60, "z1": 10}, countKeyHolders(t))
}

// writeEmbeddedLockCluster writes formatLargeCluster's file without its external lock, and with further nodes.
func writeEmbeddedLockCluster(t *testing.T, firstIndex, nodeCount int, furtherNodes string) {
	text := regexp.MustCompile(`external_lock: .*\n`).ReplaceAllString(string(formatLargeCluster(firstIndex, nodeCount)), "")
	require.NoError(t, os.WriteFile("cluster.yaml", []byte(text+furtherNodes), 0o600))
}

func listLockNodes() (names []topology.NodeName) {
	for _, node := range testutil.Must(LoadPlan("cluster.yaml", []string{"2027h1"}, io.Discard)).Nodes {
		if node.HasRole(topology.RoleLock) {
			names = append(names, node.Name)
		}
	}
	return names
}

func TestLargeNewClusterHasFiveLockHostsAcrossItsZones(t *testing.T) {
	enterDirectory(t)
	writeEmbeddedLockCluster(t, 0, 70, "")
	require.NoError(t, Initialize(Options{ClusterFile: "cluster.yaml", Output: io.Discard}))
	require.Equal(t, []topology.NodeName{"n0", "n1", "n2", "n60", "n61"}, listLockNodes())
	require.Equal(t, map[string]int{"z0": 53, "z1": 10}, countKeyHolders(t))

	// A lock node's successor gets the role, and no other node does.
	require.NoError(t, os.RemoveAll("nodes"))
	writeEmbeddedLockCluster(t, 1, 69, "  - {name: successor, address: 192.0.2.198, zone: z0}\n")
	require.Equal(t, []topology.NodeName{"n1", "n2", "n60", "n61", "successor"}, listLockNodes())
}

func TestNewClusterOfSevenHostsHasSevenLockHosts(t *testing.T) {
	enterDirectory(t)
	writeEmbeddedLockCluster(t, 0, maxLockNodeCount, "")
	require.Len(t, listLockNodes(), maxLockNodeCount)
}

func TestKeylessNodesKeepTheLockRole(t *testing.T) {
	enterDirectory(t)
	var explicitNodes strings.Builder
	for index := range maxKeyHostCount {
		fmt.Fprintf(&explicitNodes, "  - {name: e%d, address: 198.51.100.%[1]d, zone: z0, roles: [submit, sequencer, storage, read]}\n", index)
	}
	writeEmbeddedLockCluster(t, 0, 5, explicitNodes.String())
	require.Equal(t, []topology.NodeName{"n0", "n1", "n2", "n3", "n4"}, listLockNodes())
}
