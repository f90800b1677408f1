package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

func TestRestartKeepsEveryMajority(t *testing.T) {
	runGuardCases(t, []guardCase{
		{3, "up up up", ""},
		{5, "up up up up down", ""},
		{3, "data up up", ""},
		{3, "up up down", "node c is down"},
		{3, "up up", "1 other running hosts have the storage role, and 2 are required"},
		{3, "up up data", "1 other running hosts have the lock role, and 2 are required"},
	}, func(c *Connection, nodes []NodeStatus) error {
		nodes[0].WriteSetSize = c.Config.WriteSetSize
		_, err := CheckRestart(nodes, "a")
		return err
	})
}

func TestRestartKeepsOneNodeOfEachRole(t *testing.T) {
	for _, role := range []topology.Role{topology.RoleSubmit, topology.RoleSequencer, topology.RoleRead} {
		nodes := buildNodes("up down")
		nodes[0].Roles, nodes[1].Roles = []topology.Role{role}, []topology.Role{role}
		_, err := CheckRestart(nodes, "a")
		require.ErrorContains(t, err, string(role)+" role")

		nodes[1].State, nodes[1].Waiting = topology.StateRecovering, []string{"the lock"}
		pending, err := CheckRestart(nodes, "a")
		require.NoError(t, err)
		require.Equal(t, []string{"node b is waiting: the lock"}, pending)

		nodes[0].State = topology.StateRecovering
		pending, err = CheckRestart(nodes, "a")
		require.NoError(t, err)
		require.Empty(t, pending, "both nodes may be waiting for their restart")
	}
}

func TestLockMajorityOmitsStoppedDrainedNodes(t *testing.T) {
	nodes := buildNodes("up up up down")
	nodes[0].WriteSetSize, nodes[3].Draining = 3, true
	_, err := CheckRestart(nodes, "a")
	require.NoError(t, err)
}
