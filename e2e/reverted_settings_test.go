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
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// Revision 3 restores the content of revision 1. n3 never receives revision 2, and the revert needs its proposal.
func TestRevertedFreezeTimeNeedsNoRestartOfUnchangedNodes(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{})
	n1, n2, n3 := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	installRevision := func(revision config.Revision, freezeTime time.Time, nodes ...*harness.Node) {
		for _, node := range nodes {
			var configuration config.Node
			testutil.Must(config.DecodeFile(node.GetConfigFile(), &configuration))
			configuration.Revision, configuration.Shards[0].FreezeAt = revision, freezeTime
			require.NoError(t, configuration.Save(node.GetConfigFile()))
		}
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
	installRevision(2, time.Now().AddDate(0, 1, 0).UTC().Truncate(time.Hour), n1, n2)
	waitForPlannedFreeze(true)
	installRevision(3, time.Time{}, n2, n3)
	waitForPlannedFreeze(false)
}
