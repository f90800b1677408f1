package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/metadata"
	"navarretrust.example/tilelog/internal/testkit/harness"
)

// Revision 3 restores the content of revision 1, which n3 still runs, so `apply` does not restart it. The revert needs its proposal.
func TestRevertedFreezeTimeNeedsNoRestartOfUnchangedNodes(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{})
	n1, n2 := cluster.Nodes[0], cluster.Nodes[1]
	installRevision := func(revision config.Revision, freezeTime time.Time) {
		require.NoError(t, cluster.EditConfigurations(func(node *config.Node) { node.Revision, node.Shards[0].FreezeAt = revision, freezeTime }))
	}
	waitForPlannedFreeze := func(isExpected bool) {
		cluster.waitUntil(func() error {
			body, err := cluster.FetchBody(t.Context(), n2.GetShardURL(metadata.LogPath))
			if err == nil && strings.Contains(string(body), "planned_changes") != isExpected {
				return fmt.Errorf("the metadata is %s, expected a planned freeze: %t", body, isExpected)
			}
			return err
		})
	}
	installRevision(2, time.Now().AddDate(0, 1, 0).UTC().Truncate(time.Hour))
	cluster.restartNodes(n1, n2)
	cluster.waitUntilReady(cluster.Nodes...)
	waitForPlannedFreeze(true)
	installRevision(3, time.Time{})
	cluster.restartNodes(n2)
	waitForPlannedFreeze(false)
}
