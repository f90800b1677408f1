package operator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
)

func TestDrainKeepsTheHostCountsOfAClusterFile(t *testing.T) {
	connection := &Connection{Config: &config.Operator{WriteSetSize: 5}}
	for role, requiredCount := range map[topology.Role]int{
		topology.RoleSubmit: 2, topology.RoleRead: 2, topology.RoleSequencer: 2, topology.RoleStorage: 5, topology.RoleLock: 5,
	} {
		t.Run(string(role), func(t *testing.T) {
			drainWithSuccessors := func(successorCount int) error {
				nodes := buildNodes("up up up up up up")
				for i := 1 + successorCount; i < len(nodes); i++ {
					nodes[i].Roles = slices.DeleteFunc(nodes[i].Roles, func(other topology.Role) bool { return other == role })
				}
				return connection.checkDrain(nodes, "a")
			}
			require.NoError(t, drainWithSuccessors(requiredCount))
			require.ErrorContains(t, drainWithSuccessors(requiredCount-1), "have the "+string(role)+" role")
		})
	}
}
