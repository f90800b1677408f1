package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

func TestOnlyANodeThatRecentlyWentDownIsRebooting(t *testing.T) {
	now, down := time.Now(), topology.Node{State: topology.StateDown}
	for name, test := range map[string]struct {
		node        topology.Node
		downSince   time.Time
		isRebooting bool
	}{
		"recent":                       {down, now.Add(-9 * time.Minute), true},
		"expired":                      {down, now.Add(-11 * time.Minute), false},
		"reported by a fast clock":     {down, now.Add(time.Hour), false},
		"record of an earlier release": {down, time.Time{}, false},
		"ready":                        {topology.Node{State: topology.StateReady}, now, false},
		"draining":                     {topology.Node{State: topology.StateDown, Draining: true}, now, false},
		"disk fault":                   {topology.Node{State: topology.StateDown, Fault: "a disk"}, now, false},
	} {
		node, _ := row{record: record{Node: test.node, DownSince: test.downSince, revision: 1}}.resolve(now)
		require.Equal(t, test.isRebooting, node.IsRebooting, name)
		require.Equal(t, test.isRebooting, node.KeepsCopy(2), name)
		require.False(t, node.KeepsCopy(1), name)
	}
}

func TestAllNodesSeeARebootUntilAnOperatorEndsIt(t *testing.T) {
	c := startCluster(t, 3)
	stopped, others := c.nodes[2], c.nodes[:2]
	stopped.stop()
	c.waitForNode(others, stopped.peer.Name, "rebooting", func(node topology.Node) bool { return node.IsRebooting })
	require.NoError(t, others[0].SetDraining(t.Context(), stopped.peer.Name, false))
	c.waitForNode(others, stopped.peer.Name, "down and not rebooting", func(node topology.Node) bool {
		return node.State == topology.StateDown && !node.IsRebooting
	})
}
