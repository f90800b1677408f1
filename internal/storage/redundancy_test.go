package storage_test

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/storagepb"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// fillDisks disables repair, and puts the named nodes below their reserve from their next start.
func (c *testCluster) fillDisks(names ...topology.NodeName) {
	c.configure = func(options *storage.Options) {
		disableRepair(options)
		if slices.Contains(names, options.Name) {
			options.ReserveBytes = math.MaxUint64
		}
	}
}

// stalledVerificationPool never answers Verify, so no lost segment is restored. Nor does it answer
// ReadTilePage, because a node whose calls to all holders time out rebuilds the segment from tiles.
type stalledVerificationPool struct{ remote.Pool }

func (p stalledVerificationPool) Conn(name topology.NodeName, class peer.Class) grpc.ClientConnInterface {
	return stalledVerificationConnection{p.Pool.Conn(name, class)}
}

func (p stalledVerificationPool) Link(_ topology.NodeName, service peer.LinkService) *peer.Link {
	return p.Pool.Link("unknown", service)
}

type stalledVerificationConnection struct{ grpc.ClientConnInterface }

func (c stalledVerificationConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	if method == storagepb.Segments_Verify_FullMethodName || method == storagepb.Segments_ReadTilePage_FullMethodName {
		<-ctx.Done()
	}
	return c.ClientConnInterface.Invoke(ctx, method, request, response, options...)
}

func (n *testNode) isServing() bool { return len(n.store.Waiting()) == 0 }

func TestEmptyNodeServesOnlyWhileEnoughHostsHoldItsSegments(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	cluster.configure = func(options *storage.Options) {
		disableRepair(options)
		options.Pool = stalledVerificationPool{options.Pool}
	}
	writeCopies(0, cluster.nodes...)
	cluster.startAll()
	first, second := cluster.nodes[0], cluster.nodes[1]
	first.wipe()
	first.start()
	testutil.WaitUntil(t, waitTimeout, "n1 serves with two copies elsewhere", first.isServing)
	first.waitUntilUnverified(lossReason)

	// The catalog and the membership table still list n2 and its copy.
	second.wipe()
	second.updateRow(func(row *topology.Node) { row.State = topology.StateReady })
	testutil.WaitUntil(t, waitTimeout, "n1 recovers with one copy elsewhere", func() bool { return !first.isServing() })
	second.start()
	second.waitUntilBlockedBy(lossReason)
	time.Sleep(observationPeriod)
	require.False(t, first.isServing())
	require.False(t, second.isServing())
}

func TestSegmentInEnoughWALsIsNotPresumedLost(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 4)
	cluster.fillDisks("n2", "n3", "n4")
	writeCopies(0, cluster.nodes[0])
	cluster.publish(ct.SegmentSize)
	cluster.startAll()
	for _, node := range cluster.nodes {
		node.waitUntilVerified()
		require.Zero(t, node.replica.base.Load())
	}
	require.Len(t, cluster.listHolders(0), 1)
}

func TestCopyAndWALOnOneHostCountOnce(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	cluster.fillDisks("n2", "n3")
	writeCopies(0, cluster.nodes[0])
	cluster.nodes[0].replica.published.Store(ct.SegmentSize)
	// The segment is not sealed, so only the first node's record makes the others look for it.
	for _, node := range cluster.nodes {
		node.start()
		node.waitUntilCataloged()
	}
	cluster.nodes[2].waitUntilBlockedBy("2 are required")
	time.Sleep(observationPeriod)
	require.False(t, cluster.nodes[2].isServing())
}
