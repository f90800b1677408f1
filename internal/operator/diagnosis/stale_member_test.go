package diagnosis

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/operator/operatorpb"
)

func TestRecoverIsAdvisedOnlyWithEnoughIntactMembers(t *testing.T) {
	const recoverPattern = "as after a power cut.*run `tilelog recover`"
	// Each letter is a member: absent, stale or intact.
	for states, expectedPattern := range map[string]string{
		"aii":   recoverPattern,
		"asiii": recoverPattern,
		"asi":   "^Node n1 does not answer, and node n2 has an empty.* Start node n1 with the original data directory, and erase no disk",
		"isaai": "^Nodes n3 and n4 do not answer, and node n2 has an empty.*erase no disk",
		"ssiia": "^Node n5 does not answer, and nodes n1 and n2 have an empty.*erase no disk",
	} {
		writeSet := protocol.WriteSet{"n1", "n2", "n3", "n4", "n5"}[:len(states)]
		cluster := Cluster{Time: time.Now(), Shards: []Shard{{Name: "a", WriteSet: writeSet}}}
		for i, name := range writeSet {
			node := Node{Node: topology.Node{Name: name, State: topology.StateDown, Roles: config.AllRoles()}}
			if states[i] != 'a' {
				node.State, node.Shards = topology.StateRecovering, []operatorpb.ShardDescription{{Name: "a", IsStale: states[i] == 's'}}
			}
			cluster.Nodes = append(cluster.Nodes, node)
		}
		finding := cluster.BuildReport().Findings[0]
		require.Regexp(t, expectedPattern, finding.Cause+" "+finding.NextStep, states)
	}
}
