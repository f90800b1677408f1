package policy

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
)

// makeNodes returns nodes on distinct hosts. The first three have the lock role.
func makeNodes(nodeCount, sequencerCount int) []topology.Node {
	nodes := make([]topology.Node, nodeCount)
	for i := range nodes {
		name := fmt.Sprintf("n%02d", i)
		nodes[i] = topology.Node{Name: topology.NodeName(name), Host: name, Roles: []topology.Role{topology.RoleStorage}}
		if i < sequencerCount {
			nodes[i].Roles = append(nodes[i].Roles, topology.RoleSequencer, topology.RoleSubmit)
		}
		if i < 3 {
			nodes[i].Roles = append(nodes[i].Roles, topology.RoleLock)
		}
	}
	return nodes
}

func TestRolesGetSeparateHostsOnlyAmongManySequencerHosts(t *testing.T) {
	for _, test := range []struct {
		sequencerCount int
		firstStandby   topology.NodeName
		writeSet       protocol.WriteSet
	}{
		{minSeparationHostCount - 1, "n00", protocol.WriteSet{"n00", "n01", "n02"}},
		{minSeparationHostCount, "n03", protocol.WriteSet{"n08", "n09", "n10"}},
	} {
		nodes := makeNodes(40, test.sequencerCount)
		standbys, _ := ListStandbys(nodes)
		require.Equal(t, test.firstStandby, standbys[0])
		require.Equal(t, test.writeSet, SelectWriteSet(nodes, nil, nil, 3))
		current := protocol.WriteSet{"n00", "n03", "n20"}
		require.Equal(t, current, SelectWriteSet(nodes, nil, current, 3), "a healthy write set must not move")
	}
}

func TestForwardIntervalGrowsWithinItsBounds(t *testing.T) {
	for submitCount, expected := range map[int]time.Duration{3: minForwardInterval, 60: 48 * time.Millisecond, 200: maxForwardInterval} {
		require.Equal(t, expected, ComputeForwardInterval(submitCount))
	}
}
