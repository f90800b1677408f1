package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/metadata"
	"navarretrust.example/tilelog/internal/testkit/harness"
)

func TestDriftOfFreezeTime(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{})
	sequencer, second, third := cluster.findRoles()
	freezeTime := time.Now().Add(5 * time.Second).UTC().Truncate(time.Second)
	require.NoError(t, cluster.EditConfigurations(func(node *config.Node) { node.Shards[0].FreezeAt = freezeTime }))
	for _, node := range (nodeList{second, third}) {
		cluster.restartNodes(node)
		cluster.waitUntilReady(cluster.Nodes...)
	}
	time.Sleep(time.Until(freezeTime.Add(5 * time.Second)))
	require.Equal(t, http.StatusForbidden, cluster.submitUntil(second, cluster.issueChain(), 5*time.Second).StatusCode, "sequencer %s was not restarted", sequencer)
}

func TestDriftOfWriteSetSize(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{NodeCount: 5})
	node := cluster.Nodes[0]
	cluster.reconfigureNode(node, func(configuration *config.Node) { configuration.WriteSetSize = 3 })
	require.NoError(t, cluster.MoveShard(t.Context(), node))
	time.Sleep(3 * time.Second)
	cluster.waitForWriteSet(node, "n1", "n2", "n3", "n4", "n5")
}

func TestDriftOfExpiryRange(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{})
	node := cluster.Nodes[0]
	cluster.reconfigureNode(node, func(configuration *config.Node) {
		shard := &configuration.Shards[0]
		shard.NotAfterStart, shard.NotAfterLimit = shard.NotAfterStart.AddDate(5, 0, 0), shard.NotAfterLimit.AddDate(5, 0, 0)
	})
	require.Equal(t, http.StatusOK, cluster.submitUntil(node, cluster.issueChain(), 5*time.Second).StatusCode)
}

func TestMetadataStatesTheReplicatedSettings(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{})
	type announcement struct {
		PlannedChanges []metadata.PlannedChange `json:"planned_changes"`
		IsTLSOnly      bool                     `json:"tls_only"`
	}
	waitForAnnouncement := func(expected announcement) {
		for _, node := range cluster.Nodes {
			cluster.waitUntil(func() error {
				var actual announcement
				body, err := cluster.FetchBody(t.Context(), node.GetShardURL(metadata.LogPath))
				if err == nil && (json.Unmarshal(body, &actual) != nil || !reflect.DeepEqual(expected, actual)) {
					return fmt.Errorf("%s serves %s, expected %+v", node, body, expected)
				}
				return err
			})
		}
	}
	freezeTime := time.Date(2099, 1, 1, 0, 0, 0, 0, time.UTC)
	edit := func(node *config.Node) { node.Shards[0].FreezeAt, node.Shards[0].RequireServerAuth = freezeTime, true }
	cluster.reconfigureNode(cluster.Nodes[0], edit)
	waitForAnnouncement(announcement{})
	cluster.reconfigureNode(cluster.Nodes[1], edit)
	waitForAnnouncement(announcement{[]metadata.PlannedChange{{Status: metadata.ReadOnly, Time: freezeTime}}, true})
}

// reconfigureNode restarts one node with an edited file.
func (cluster fixture) reconfigureNode(node *harness.Node, edit func(*config.Node)) {
	configuration, err := config.Load(node.GetConfigFile())
	require.NoError(cluster.t, err)
	edit(configuration)
	require.NoError(cluster.t, configuration.Save(node.GetConfigFile()))
	cluster.restartNodes(node)
	cluster.waitUntilReady(cluster.Nodes...)
}
