package shardcheck

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/peer/peertest"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
)

func TestComparisonNamesMissingShardsAndAnswers(t *testing.T) {
	logs := []*ct.Log{{Name: "common", ID: ct.LogID{1}}, {Name: "uncreated", ID: ct.LogID{2}}, {Name: "ended", ID: ct.LogID{3}}, {Name: "added", ID: ct.LogID{4}}}
	cluster := peertest.New(t, 3)
	var checkers []*Checker
	for _, member := range cluster.Peers[:2] {
		checkers = append(checkers, New(Options{
			Logs: logs, Pool: member.Pool, Server: member.Server, FaultCount: 1,
			IsRegistered: func() bool { return true },
			ListPeers:    func() []topology.NodeName { return []topology.NodeName{"n2", "n3"} },
			CountHosts:   func(names []topology.NodeName) int { return len(names) },
			IsCreated:    func(shard ct.ShardName) bool { return shard != "uncreated" },
			HasEnded:     func(_ context.Context, logID ct.LogID) bool { return logID == logs[2].ID },
		}))
		member.Start()
	}
	cluster.Peers[2].Stop()
	restored := checkers[0]
	require.NotEmpty(t, restored.Unverified())
	require.NoError(t, restored.Run(t.Context()))
	require.Empty(t, restored.Unverified())

	restored.options.Logs, restored.options.FaultCount = logs[:1], 2
	require.Equal(t, []string{
		"its list of shards, which needs answers from 2 other hosts",
		"shard added, which its configuration lacks; install its current bundle and restart it",
	}, restored.compareShards(t.Context()))
}
