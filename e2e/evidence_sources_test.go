package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
)

func TestOneFileWithoutMirrorSkipsNoColdStartCheck(t *testing.T) {
	cluster := startEvidenceCluster(t)
	_, mirrorServer := cluster.restartWithMirror()
	deviating := cluster.findSequencer(cluster.Nodes...)
	cluster.killNodes(cluster.Nodes...)
	configuration, err := config.Load(deviating.GetConfigFile())
	require.NoError(t, err)
	configuration.OutsideEvidence = config.OutsideEvidence{IsNone: true}
	require.NoError(t, configuration.Save(deviating.GetConfigFile()))

	require.NoError(t, mirrorServer.Pause())
	cluster.startNodes(cluster.Nodes...)
	cluster.waitForAdminText("/status.json", "its outside_evidence lacks the mirror", deviating)
	cluster.requireNoCheckpoint(cluster.Nodes...)
	require.NoError(t, mirrorServer.Resume())
	cluster.waitForWrites(cluster.Nodes...)
}
