package writeset_test

import (
	"context"
	"log/slog"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/peer/peertest"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/commit/sequencer/sequencertest"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/pebblefs"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

type emptyLock struct{}

func (emptyLock) Get(context.Context, ct.LogID) ([]byte, error) { return nil, nil }

// startEmptyNodes returns the first node's client, and the last node's replicas.
func startEmptyNodes(t *testing.T, cluster *peertest.Cluster, log *ct.Log) (first *writeset.Client, last *replica.Set) {
	for index, node := range cluster.Peers {
		last = testutil.Must(replica.Open(replica.Options{
			Name: node.Name, Logs: []*ct.Log{log}, FS: pebblefs.Adapt(vfs.NewMem()), Directory: "/wal", WallClock: time.Now, Logger: slog.Default(),
			Fail: func(err error) { t.Error(err) },
		}))
		client := writeset.NewClient(writeset.Options{
			Transport: writeset.Transport{Pool: node.Pool, Replicas: last}, Logs: []*ct.Log{log}, Lock: emptyLock{}, Nodes: cluster.Nodes, WriteSetSize: 3,
		})
		if client.RegisterServer(node.Server); index == 0 {
			first = client
		}
	}
	cluster.Start()
	return first, last
}

func TestAbsenceNeedsAllButFHostsOfLargeCluster(t *testing.T) {
	t.Parallel()
	cluster, log := peertest.New(t, 24), newSigner().Log
	cluster.Peers[2].Host = cluster.Peers[1].Host
	client, lastReplicas := startEmptyNodes(t, cluster, log)
	proveAbsence := func() error { return client.ProveAbsence(t.Context(), log, cluster.Nodes()) }

	cluster.Peers[1].Stop()
	cluster.Peers[2].Stop()
	testutil.WaitUntil(t, sequencertest.Timeout, "two silent nodes of one host permit the proof", func() bool { return proveAbsence() == nil })

	fence := &protocolpb.Request_Fence{Fence: &protocolpb.Fence{Epoch: &protocolpb.Epoch{Counter: 1}}}
	testutil.Must(lastReplicas.Handle(&protocolpb.Request{Shard: string(shard), Operation: fence}))
	require.Error(t, proveAbsence(), "one node has a promise")

	cluster.Peers[23].Stop()
	require.ErrorContains(t, proveAbsence(), "storage hosts must confirm", "two hosts are silent")
}

func TestOnlyLockNodesProveAbsenceWithoutIntervals(t *testing.T) {
	for isLockNode, expectedDuration := range map[bool]time.Duration{true: 0, false: 31 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			logs := []*ct.Log{newSigner().Log}
			replicas := testutil.Must(replica.Open(replica.Options{
				Name: "local", Logs: logs, FS: pebblefs.Adapt(vfs.NewMem()), Directory: "/wal", WallClock: time.Now, Logger: slog.Default(),
				Fail: func(err error) { t.Error(err) },
			}))
			// The local replica answers for every host, so no call takes any time.
			nodes := make([]topology.Node, 1000)
			for index := range nodes {
				nodes[index] = topology.Node{Name: "local", Host: strconv.Itoa(index), Roles: []topology.Role{topology.RoleStorage}}
			}
			client := writeset.NewClient(writeset.Options{
				Transport: writeset.Transport{Replicas: replicas}, Logs: logs, Lock: emptyLock{}, WriteSetSize: 3, IsLockNode: isLockNode,
				Nodes: func() []topology.Node { return nodes },
			})
			startTime := time.Now()
			require.NoError(t, client.ProveAbsence(t.Context(), logs[0], nodes))
			require.Equal(t, expectedDuration, time.Since(startTime))
		})
	}
}

func TestSilenceDoesNotShowThatShardIsNotCreated(t *testing.T) {
	t.Parallel()
	cluster := peertest.New(t, 3)
	client, _ := startEmptyNodes(t, cluster, newSigner().Log)
	cluster.Peers[1].Stop()
	cluster.Peers[2].Stop()
	_, err := client.ReadCheckpoint(t.Context(), shard)
	require.Error(t, err)
	require.NotErrorIs(t, err, writeset.ErrNotCreated)
}
