package remote

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

type fetchCall struct {
	target  topology.NodeName
	request *storagepb.TransferRequest
	time    time.Time
}

// stalledVerifierCluster has nodes a, b and c, of which b never answers.
type stalledVerifierCluster struct {
	Pool
	grpc.ClientConnInterface
	target topology.NodeName
	calls  chan fetchCall
}

func (stalledVerifierCluster) Nodes() (nodes []topology.Node) {
	for _, name := range []topology.NodeName{"a", "b", "c"} {
		nodes = append(nodes, topology.Node{Name: name, Host: string(name), State: topology.StateReady, Roles: []topology.Role{topology.RoleStorage}})
	}
	return nodes
}

func (c stalledVerifierCluster) Conn(name topology.NodeName, _ peer.Class) grpc.ClientConnInterface {
	c.target = name
	return c
}

func (c stalledVerifierCluster) Invoke(ctx context.Context, _ string, request, _ any, _ ...grpc.CallOption) error {
	c.calls <- fetchCall{c.target, request.(*storagepb.TransferRequest), time.Now()}
	if c.target == "b" {
		<-ctx.Done()
	}
	return ctx.Err()
}

func TestOtherTargetsVerifyTheEntriesWhileTheVerifierStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := stalledVerifierCluster{calls: make(chan fetchCall, 2)}
		client := NewClient(Options{Registry: cluster, Pool: cluster})
		holders, failures := client.Replicate(t.Context(), Replication{
			Holders: []topology.NodeName{"a"}, Candidates: client.GetTable(), Timeout: time.Minute,
			Verifier: &VerifierPolicy{BusyNodes: []topology.NodeName{"a", "c"}, HedgeDelay: time.Second},
		})
		require.ElementsMatch(t, []topology.NodeName{"a", "c"}, holders)
		require.Len(t, failures, 1)
		first, second := <-cluster.calls, <-cluster.calls
		require.EqualValues(t, "b", first.target)
		require.Equal(t, time.Second, second.time.Sub(first.time))
		require.Equal(t, []string{"a"}, second.request.GetSources())
		require.Empty(t, second.request.GetVerifiedHeaderHash())
	})
}
