package dedup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
)

// laggingPool connects to a replica that is behind until catchUpTime, and then returns zero digests.
type laggingPool struct {
	grpc.ClientConnInterface
	catchUpTime time.Time
}

func (p *laggingPool) Conn(topology.NodeName, peer.Class) grpc.ClientConnInterface { return p }

func (*laggingPool) Link(topology.NodeName, peer.LinkService) *peer.Link { return nil }

func (p *laggingPool) Invoke(context.Context, string, any, any, ...grpc.CallOption) error {
	if time.Now().Before(p.catchUpTime) {
		return status.Error(codes.FailedPrecondition, "watermark 0 is below tree_size 1")
	}
	return nil
}

func TestVerifyReplicasWaitsForALaggingReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		started := time.Now()
		index, err := New(Options{
			GetRequiredCopies: getRequiredCopies,
			Logs:              []*ct.Log{testLog},
			Registry:          &testCluster{table: []topology.Node{{Name: "n1", Roles: []topology.Role{topology.RoleStorage}}}, changed: make(chan struct{})},
			Pool:              &laggingPool{catchUpTime: started.Add(catchUpTimeout + absentShardInterval)},
		})
		require.NoError(t, err)
		require.ErrorContains(t, index.VerifyReplicas(t.Context(), testShard, 1, new(keystore.Digests)), "watermark 0 is below")
		require.Equal(t, catchUpTimeout, time.Since(started), "all partitions share one timeout")
		require.NoError(t, index.VerifyReplicas(t.Context(), testShard, 1, new(keystore.Digests)))
	})
}
