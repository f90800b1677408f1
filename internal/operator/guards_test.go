package operator

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/config"
)

// buildNodes returns nodes named a, b, c and so on, one for each word of conditions.
func buildNodes(conditions string) (nodes []NodeStatus) {
	for i, condition := range strings.Fields(conditions) {
		name := string(rune('a' + i))
		node := topology.Node{Name: topology.NodeName(name), Host: name, Roles: config.AllRoles(), State: topology.StateReady, Draining: condition == "draining"}
		if strings.Contains(condition, "down") {
			node.State = topology.StateDown
		}
		if strings.Contains(condition, "data") {
			node.Roles = config.DataRoles()
		}
		if condition == "on-b" {
			node.Host = "b"
		}
		nodes = append(nodes, NodeStatus{Node: node})
	}
	return nodes
}

type guardCase struct {
	writeSetSize              int
	conditions, expectedError string
}

func runGuardCases(t *testing.T, cases []guardCase, check func(*Connection, []NodeStatus) error) {
	for _, test := range cases {
		t.Run(test.conditions, func(t *testing.T) {
			err := check(&Connection{Config: &config.Operator{WriteSetSize: test.writeSetSize}}, buildNodes(test.conditions))
			if test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}

func TestDrainNeedsSuccessorsForEveryRole(t *testing.T) {
	runGuardCases(t, []guardCase{
		{3, "up up up up", ""},
		{3, "data up up up", ""},
		{5, "up up up up up up", ""},
		{3, "", "not a member"},
		{3, "down up up up", "does not answer"},
		{3, "up up up", "storage role"},
		{3, "up up up down", "storage role"},
		{3, "up up up draining", "storage role"},
		{3, "up up up on-b", "storage role"},
		{5, "up up up up up", "storage role"},
		{3, "up up up data", "lock role"},
		{3, "up up up up down down", "lock role, and 4 are required"},
	}, func(c *Connection, nodes []NodeStatus) error { return c.checkDrain(nodes, "a") })
}

func TestRemovalKeepsEveryQuorum(t *testing.T) {
	runGuardCases(t, []guardCase{
		{3, "down up up", ""},
		{5, "down up up up up data", ""},
		{3, "up up up up", "it is running"},
		{3, "down down up", "the lock's quorum"},
		{3, "data-down data-down up up up", "no running majority"},
		{5, "down up up up up", "add a node first"},
	}, func(c *Connection, nodes []NodeStatus) error {
		writeSet := protocol.WriteSet{"a", "b", "c", "d", "e"}[:c.Config.WriteSetSize]
		return c.checkRemoval(nodes, []ShardStatus{{Name: "shard", WriteSet: writeSet}}, "a")
	})
}

func TestRemovalKeepsTheLastCopies(t *testing.T) {
	_, err := checkRemainingCopies(topology.Redundancy{1, 0, 9, 0}, 2)
	require.ErrorContains(t, err, "a copy of 1 of its segments")
	pending, err := checkRemainingCopies(topology.Redundancy{0, 4, 9, 0}, 2)
	require.NoError(t, err)
	require.Equal(t, problemList{"4 segments have fewer than 2 other copies"}, pending)
	pending, err = checkRemainingCopies(topology.Redundancy{0, 0, 9, 1}, 2)
	require.NoError(t, err)
	require.Empty(t, pending)
}
