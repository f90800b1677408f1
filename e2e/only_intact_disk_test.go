package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
)

func TestStatusProtectsTheOnlyIntactDisk(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{})
	emptied, intact := cluster.Nodes[:2], cluster.Nodes[2]
	cluster.logChain(intact, cluster.issueChain())
	cluster.killNodes(cluster.Nodes...)
	for _, node := range emptied {
		require.NoError(t, disk.Wipe(node.DataDirectory))
	}
	cluster.startNodes(emptied...)
	cluster.waitForAdminText("/status.json", "shard is not created", emptied...)
	output, err := cluster.runOperator(time.Minute, "status")
	require.Error(t, err)
	require.Contains(t, output, "node "+intact.Name+" does not answer")
	require.Regexp(t, `(?i)erase\s+no\s+disk`, output)
	require.NotRegexp(t, `Replace\s+a\s+dead\s+host`, output)
}
