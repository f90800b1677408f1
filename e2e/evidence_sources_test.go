package e2e

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
)

func TestOneFileWithoutMirrorSkipsNoColdStartCheck(t *testing.T) {
	cluster := startAsynchronousEvidenceCluster(t)
	_, mirrorServer := cluster.restartWithMirror()
	deviating := cluster.findSequencer(cluster.Nodes...)
	cluster.killNodes(cluster.Nodes...)
	configuration, err := config.Load(deviating.GetConfigFile())
	require.NoError(t, err)
	configuration.OutsideEvidence = config.OutsideEvidence{IsNone: true}
	require.NoError(t, configuration.Save(deviating.GetConfigFile()))

	require.NoError(t, mirrorServer.Pause())
	cluster.startNodes(cluster.Nodes...)
	cluster.waitUntil(func() error {
		for _, node := range cluster.Nodes {
			if status, _ := cluster.FetchBody(t.Context(), node.AdminURL+"/status.json"); strings.Contains(string(status), "waiting for the mirror") {
				return nil
			}
		}
		return errors.New("no node waits for the mirror")
	})
	cluster.requireNoReceipt(deviating)
	cluster.requireNoCheckpoint(cluster.Nodes...)
	require.NoError(t, mirrorServer.Resume())
	cluster.waitForWrites(cluster.Nodes...)
}
