package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/inject"
)

func TestNodeWithFullDiskFindsMovedPeer(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			cluster := startIdleCluster(t, harness.Options{NodeProgram: harness.FaultNode})
			sequencer, moved, full := cluster.findRoles()
			require.NoError(t, full.SetFaults(inject.Faults{Disk: inject.NoSpace}))
			if isRestarted {
				cluster.restartNodes(full)
			}
			cluster.waitForStatus(nodeList{full}, "a wait for the disk", func(status harness.Status) bool { return strings.Contains(status.Text, "a working disk") })
			cluster.waitForWriteSetSize(2, sequencer, moved)
			cluster.stopNodes(moved)
			require.NoError(t, moved.ChangeAddress())
			cluster.startNodes(moved)
			leafIndex := cluster.logChain(sequencer, cluster.issueChain())
			require.Greater(t, cluster.readCheckpoint(full).TreeSize, leafIndex)
		})
	}
}
