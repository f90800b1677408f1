package diagnosis

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/operator/operatorpb"
)

func TestShardThatOnlyTheMirrorHasIsAnOutage(t *testing.T) {
	for procedure, isWritable := range map[string]bool{"`tilelog recover --from-mirror`": true, "`tilelog import cutover --read-only`": false} {
		c := newHealthyCluster()
		c.Nodes[1].Shards[0].Mirrored = &operatorpb.MirroredShard{TreeSize: 7, IsWritable: isWritable}
		require.Equal(t, Healthy, c.BuildReport().Health, "the node has not learned of the shard yet")

		c.Shards[0].IsNotCreated, c.Shards[1].IsNotCreated = true, true
		report := c.BuildReport()
		require.Equal(t, Outage, report.Health)
		require.Len(t, report.Findings, 2)
		require.Contains(t, report.Findings[0].NextStep, procedure)
		require.Equal(t, []string{"shard a: the mirror knows of 7 entries"}, report.Findings[0].Details)
		require.Equal(t, "Shard b is not created.", report.Findings[1].Cause)
		require.NotContains(t, report.Findings[1].NextStep, "mirror")

		c.Nodes[0].Shards[1].IsMirrorUnread = true
		require.Contains(t, c.BuildReport().Findings[1].NextStep, "The mirror has not answered yet")

		c.Nodes[2].State = topology.StateDown
		require.Contains(t, c.BuildReport().Findings[0].NextStep, "Erase no disk, and start node n3")
	}
}
