package diagnosis

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
)

func TestEnteringAndIncompleteShardsAreAdvisory(t *testing.T) {
	c := newHealthyCluster()
	c.Nodes[1].Shards[1].IsBucketComplete = new(true)
	require.Equal(t, Healthy, c.BuildReport().Health)

	c.Nodes[1].Shards[0].EntryObstacle, c.Nodes[1].Shards[1].IsBucketComplete = "n3 runs an earlier release", new(false)
	report := c.BuildReport()
	require.Equal(t, Degraded, report.Health)
	require.Len(t, report.Findings, 2)
	require.Equal(t, "Shard a is not synchronous yet. n3 runs an earlier release", report.Findings[0].String())
	require.Equal(t, "The bucket lacks earlier entries of shard b.", report.Findings[1].String())
	require.Empty(t, ListProblems(report.Findings))
}

func TestSynchronousShardAfterAPowerCutWithoutOneMember(t *testing.T) {
	for reason, expected := range map[verdict.Reason]struct {
		nextStep string
		awaited  []topology.NodeName
	}{
		"":                                  {"A shard signs nothing", nil},
		verdict.ReasonMirrorUnavailable:     {"`tilelog mirror detach` continues", nil},
		verdict.ReasonMembersEmpty:          {"`tilelog recover --from-mirror`", nil},
		verdict.ReasonDetachmentInterrupted: {"`tilelog mirror detach` again", nil},
		verdict.ReasonNoQuorum:              {"Start node n3", []topology.NodeName{"n3"}},
	} {
		c := newHealthyCluster()
		c.Shards[0].CheckpointTime, c.Nodes[2].State = time.Time{}, topology.StateDown
		for _, node := range c.Nodes {
			own := &node.Shards[0]
			own.IsRecovered, own.HeadTimestamp, own.WriteSet, own.MirrorMode = false, 1, c.Shards[0].WriteSet, protocol.Synchronous
		}
		c.Nodes[0].Shards[0].TakeoverError, c.Nodes[0].Shards[0].TakeoverReason = "the error", reason
		finding := c.BuildReport().Findings[0]
		require.Equal(t, Outage, finding.Health)
		require.Contains(t, finding.NextStep, expected.nextStep)
		require.Equal(t, []string{"the error"}, finding.Details)
		require.Equal(t, expected.awaited, c.ListAwaitedMembers(c.Shards[0]), reason)
	}
}
