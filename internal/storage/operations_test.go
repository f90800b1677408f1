package storage_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/catalog"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

type uncreatedShard struct{}

func (uncreatedShard) ReadTile(context.Context, ct.ShardName, ct.Tile) ([]byte, error) {
	return nil, writeset.ErrNotCreated
}

func (uncreatedShard) ReadBounds(context.Context, ct.ShardName) (sealed, published ct.TreeSize, err error) {
	return 0, 0, writeset.ErrNotCreated
}

func (uncreatedShard) ReadIssuer(context.Context, ct.ShardName, ct.Fingerprint) ([]byte, error) {
	return nil, writeset.ErrNotCreated
}

func (uncreatedShard) IsExistenceKnown(ct.ShardName) bool { return true }

// buildForeignSegment returns a well-formed segment 0 with other timestamps.
func buildForeignSegment(t *testing.T) []byte {
	file, err := os.CreateTemp(t.TempDir(), "")
	require.NoError(t, err)
	defer file.Close()
	_, err = segment.Build(file, getID(0), func(tile ct.Tile) ([]byte, error) {
		content, err := testContent.ReadTile(tile)
		content[7] ^= 1
		return content, err
	})
	require.NoError(t, err)
	content, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	return content
}

func TestVerifyCopiesNamesCopyWithWrongRoot(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1)
	writeCopies(0, cluster.nodes...)
	cluster.startAll()
	reports := cluster.openClient(pki.RoleOperator).VerifyCopies(t.Context(), getID(0), ct.Hash{1})
	if len(reports) != 1 || reports[0].Node != "n1" || !errors.Is(reports[0].Err, segment.ErrCorrupt) {
		t.Fatalf("reports are %+v, expected ErrCorrupt for n1", reports)
	}
}

func TestScrubbingReplacesCopyFromAnotherTree(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	cluster.nodes[0].writeFile(getID(0), buildForeignSegment(t))
	writeCopies(0, cluster.nodes[1:]...)
	cluster.startAll()
	cluster.waitForCopies(0, 3)
}

func TestDeleteLogRequiresItsRemovalFromTheConfiguration(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	writeCopies(0, cluster.nodes...)
	cluster.startAll()
	operator := cluster.openClient(pki.RoleOperator)
	if err := operator.DeleteLog(t.Context(), testLog.ID); err == nil || len(cluster.listHolders(0)) != 3 {
		t.Fatalf("DeleteLog of a configured log returned %v and left %d copies", err, len(cluster.listHolders(0)))
	}
	for _, node := range cluster.nodes {
		node.stop()
	}
	cluster.configure = func(options *storage.Options) { options.Logs = nil }
	cluster.startAll()
	testutil.WaitUntil(t, waitTimeout, "DeleteLog succeeds", func() bool { return operator.DeleteLog(t.Context(), testLog.ID) == nil })
	view, err := catalog.ReadView(t.Context(), cluster.etcd, testLog.ID)
	require.NoError(t, err)
	if len(view) > 0 || len(cluster.listHolders(0)) > 0 {
		t.Fatalf("%d catalog records and %d copies remain", len(view), len(cluster.listHolders(0)))
	}
}

func TestVerifyCopiesFindsUncatalogedCopiesOnAnyNode(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 13)
	lastRanked := placement.NewTable(cluster.Nodes()).Rank(getID(0))[10:]
	cluster.etcd.isDown.Store(true)
	for _, node := range cluster.nodes {
		if slices.Contains(lastRanked, node.Name) {
			writeCopies(0, node)
		}
		node.start()
	}
	require.ElementsMatch(t, lastRanked, cluster.listVerifiedHolders(cluster.openClient(pki.RoleOperator)))
}

// A node that returns after a partition has surplus copies, whose removal coincides with a check.
func TestVerifyCopiesIgnoresSurplusCopyDuringItsRemoval(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 4)
	surplus := cluster.nodes[3]
	cluster.configure = func(options *storage.Options) {
		if disableRepair(options); options.Name == surplus.Name {
			options.Pool = &stallingPool{Pool: surplus.Pool, stalledNode: "n1"} // The removal waits for n1's verification.
		}
	}
	writeCopies(0, cluster.nodes...)
	cluster.startAll()
	holder := storagepb.NewSegmentsClient(cluster.nodes[1].Pool.Conn(surplus.Name, peer.Repair))
	go func() {
		request := &storagepb.RemoveRequest{Segment: storagepb.EncodeID(getID(0)), RetainedHolders: []string{"n1", "n2", "n3"}}
		_, _ = holder.Remove(t.Context(), request) // It ends with the test.
	}()
	testutil.WaitUntil(t, waitTimeout, "the removal has begun", func() bool {
		_, err := holder.Stat(t.Context(), storagepb.EncodeID(getID(0)))
		return status.Code(err) == codes.Aborted
	})
	require.ElementsMatch(t, []topology.NodeName{"n1", "n2", "n3"}, cluster.listVerifiedHolders(cluster.openClient(pki.RoleOperator)))
}

// delayingPool delays each unary call, as the first handshake with a busy node does.
type delayingPool struct {
	remote.Pool
	delay time.Duration
}

type delayingConn struct {
	grpc.ClientConnInterface
	delay time.Duration
}

func (p delayingPool) Conn(name topology.NodeName, class peer.Class) grpc.ClientConnInterface {
	return delayingConn{p.Pool.Conn(name, class), p.delay}
}

func (c delayingConn) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	wait.Sleep(ctx, c.delay)
	return c.ClientConnInterface.Invoke(ctx, method, request, reply, options...)
}

func TestVerifyCopiesWaitsForSlowNodesBeforeReportingThem(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	writeCopies(0, cluster.nodes...)
	cluster.startAll()
	options := cluster.getClientOptions(cluster.nodes[0].Pool)
	options.Pool = delayingPool{options.Pool, 1500 * time.Millisecond}
	require.Len(t, cluster.listVerifiedHolders(testutil.Must(storage.Open(options))), 3)
}

// listVerifiedHolders requires that no report on segment 0 has an error.
func (c *testCluster) listVerifiedHolders(store *storage.Store) (holders []topology.NodeName) {
	for _, report := range store.VerifyCopies(c.t.Context(), getID(0), getRoot(c.t, 0)) {
		require.NoError(c.t, report.Err)
		holders = append(holders, report.Node)
	}
	return holders
}
