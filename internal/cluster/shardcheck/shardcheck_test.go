package shardcheck

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/peer/peertest"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
)

func TestComparisonNamesMissingShardsAndAnswers(t *testing.T) {
	logs := []*ct.Log{{Name: "common", ID: ct.LogID{1}}, {Name: "uncreated", ID: ct.LogID{2}}, {Name: "ended", ID: ct.LogID{3}}, {Name: "added", ID: ct.LogID{4}}}
	cluster := peertest.New(t, 3)
	faultCount, members := 1, []topology.NodeName{"n2", "n3", "n4", "n5", "n6"}
	var checkers []*Checker
	for _, member := range cluster.Peers[:2] {
		checkers = append(checkers, New(Options{
			Logs: logs, Pool: member.Pool, Server: member.Server, Self: member.Node, GetFaultCount: func() int { return faultCount },
			IsRegistered: func() bool { return true },
			Nodes:        cluster.Nodes,
			ProveAbsence: func(_ context.Context, log *ct.Log, _ []topology.Node) error {
				if log.Name == "uncreated" {
					return nil
				}
				return errors.New("too few storage nodes answer")
			},
			ReadLogState: func(_ context.Context, logID ct.LogID) (LogState, error) {
				return LogState{HasEnded: logID == logs[2].ID, Members: members}, nil
			},
		}))
		member.Start()
	}
	cluster.Peers[2].Stop()
	restored := checkers[0]
	require.NotEmpty(t, restored.Unverified())
	restored.last.Store(restored.compareShards(t.Context()))
	require.Empty(t, restored.Unverified())

	faultCount = 2
	require.NotEmpty(t, restored.Unverified(), "the node has learned that write_set_size is larger than in its file")
	faultCount = 1
	for _, log := range logs[1:] {
		restored.RemoveShard(log)
	}
	require.NotEmpty(t, restored.Unverified(), "other nodes may still have the removed shards")
	faultCount = 2
	require.Equal(t, []string{
		"its list of shards (1 other hosts answer, expected at least 2)",
		"shard added, which its configuration lacks; install its current bundle",
	}, restored.compareShards(t.Context()).reasons)

	faultCount = 1
	require.Empty(t, restored.compareShards(t.Context()).waits)
	members = members[:2]
	require.Len(t, restored.compareShards(t.Context()).waits, 2, "the write set has shrunk without this node")
	members = append(members, "n1")
	require.Len(t, restored.compareShards(t.Context()).waits, 2, "a member that lacks a shard has failed")
	withoutStorage := checkers[1]
	withoutStorage.options.Self.Roles, members = nil, []topology.NodeName{"n1", "n2", "n3"}
	require.Len(t, withoutStorage.compareShards(t.Context()).reasons, 3, "the restored file lacks the storage role")
}

func TestStorageNodesIncludeThoseThatOnlyPeersKnow(t *testing.T) {
	cluster := peertest.New(t, 3)
	var checkers []*Checker
	for index, member := range cluster.Peers[:2] {
		checkers = append(checkers, New(Options{
			Pool: member.Pool, Server: member.Server, Self: member.Node, GetFaultCount: func() int { return 1 },
			IsRegistered: func() bool { return true },
			Nodes:        func() []topology.Node { return cluster.Nodes()[:index+2] },
		}))
		member.Start()
	}
	nodes, err := checkers[0].ListStorageNodes(t.Context())
	require.NoError(t, err)
	require.Equal(t, []topology.NodeName{"n1", "n2", "n3"}, topology.ListNames(nodes))

	checkers[0].options.Nodes = func() []topology.Node { return cluster.Nodes()[:1] }
	_, err = checkers[0].ListStorageNodes(t.Context())
	require.Error(t, err, "a table without other hosts proves nothing")
}
