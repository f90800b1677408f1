package diagnosis

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
)

func TestStoppedDrainedNodeIsAProblemBesideOneSubmitHost(t *testing.T) {
	cluster := newHealthyCluster()
	cluster.Nodes = append(cluster.Nodes, Node{Node: topology.Node{Name: "n4", State: topology.StateDown, Draining: true, Roles: config.AllRoles()}})
	for i := range cluster.Nodes {
		cluster.Nodes[i].Host = string(cluster.Nodes[i].Name)
	}
	otherRoles := []topology.Role{topology.RoleSequencer, topology.RoleStorage, topology.RoleRead, topology.RoleLock}
	cluster.Nodes[2].Roles = otherRoles
	require.Empty(t, ListProblems(cluster.BuildReport().Findings))
	cluster.Nodes[1].Roles = otherRoles
	require.Regexp(t, "Node n4 does not answer", ListProblems(cluster.BuildReport().Findings))
}
