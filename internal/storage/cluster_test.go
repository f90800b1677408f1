package storage_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/peer/peertest"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock/locktest"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/catalog"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/segment/segmenttest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

const (
	testShard   ct.ShardName = "2027h1"
	repairDelay              = 800 * time.Millisecond
	// observationPeriod spans several polls of sealing, recovery and repair.
	observationPeriod = time.Second
	// lossReason is part of what a node reports until it has restored its lost segments.
	lossReason = "that this node has lost"
)

var (
	testLog         = &ct.Log{Name: testShard, ID: ct.LogID{1}}
	errWriteSetDown = errors.New("write set is unreachable")
	testContent     segmenttest.Log
	// builtSegments maps a ct.SegmentIndex to a func() []byte.
	builtSegments sync.Map
)

func getID(index ct.SegmentIndex) segment.ID { return segment.ID{Log: testLog.ID, Index: index} }

func getSegmentFile(t testing.TB, index ct.SegmentIndex) []byte {
	build, _ := builtSegments.LoadOrStore(index, sync.OnceValue(func() []byte { return testContent.BuildSegment(t, getID(index)) }))
	return build.(func() []byte)()
}

func getRoot(t testing.TB, index ct.SegmentIndex) ct.Hash {
	root, err := getID(index).ReadRoot(testContent.ReadTile)
	require.NoError(t, err)
	return root
}

const waitTimeout = 2 * time.Minute

// testCluster is a set of storage nodes with real disks, gRPC and etcd, and
// with a fake membership table and fake WALs.
type testCluster struct {
	t              testing.TB
	peers          *peertest.Cluster
	nodes          []*testNode
	etcd           *faultyKV
	content        *segmenttest.Log
	table          atomic.Pointer[[]topology.Node]
	configure      func(*storage.Options)
	isWriteSetDown atomic.Bool
	sealedSize     atomic.Uint64

	isExistenceUnknown atomic.Bool
}

type testNode struct {
	*peertest.Peer
	cluster   *testCluster
	directory string
	replica   *fakeReplica
	store     *storage.Store
	metrics   *prometheus.Registry
	// stopProcess is nil while the node is stopped.
	stopProcess func()
}

// newTestCluster returns stopped nodes, of which the first three are the write set.
func newTestCluster(t testing.TB, nodeCount int) *testCluster {
	c := &testCluster{
		t: t, peers: peertest.New(t, nodeCount), etcd: &faultyKV{KV: locktest.Start(t).Etcd()},
		content: &testContent, configure: func(*storage.Options) {},
	}
	c.table.Store(new(c.peers.Nodes()))
	for _, member := range c.peers.Peers {
		node := &testNode{Peer: member, cluster: c, directory: t.TempDir(), replica: &fakeReplica{cluster: c}}
		c.nodes = append(c.nodes, node)
		node.stop()
		t.Cleanup(node.stop)
	}
	return c
}

func (c *testCluster) Nodes() []topology.Node { return *c.table.Load() }
func (c *testCluster) Synced() bool           { return true }

func (c *testCluster) ReadTile(_ context.Context, _ ct.ShardName, tile ct.Tile) ([]byte, error) {
	if c.isWriteSetDown.Load() {
		return nil, errWriteSetDown
	}
	return c.content.ReadTile(tile)
}

func (c *testCluster) ReadBounds(context.Context, ct.ShardName) (sealed, published ct.TreeSize, err error) {
	if c.isWriteSetDown.Load() {
		return 0, 0, errWriteSetDown
	}
	sealed = ct.TreeSize(c.sealedSize.Load())
	return sealed, sealed, nil
}

func (c *testCluster) ReadIssuer(context.Context, ct.ShardName, ct.Fingerprint) ([]byte, error) {
	return nil, os.ErrNotExist
}

func (c *testCluster) IsExistenceKnown(ct.ShardName) bool { return !c.isExistenceUnknown.Load() }

// startAll starts the stopped nodes, and waits until all are ready.
func (c *testCluster) startAll() {
	for _, node := range c.nodes {
		if node.stopProcess == nil {
			node.start()
		}
	}
	for _, node := range c.nodes {
		node.waitUntilReady()
	}
}

func (c *testCluster) getClientOptions(pool *peer.Pool) storage.Options {
	return storage.Options{Logs: []*ct.Log{testLog}, Registry: c, Pool: pool, WriteSetSize: 3, Etcd: c.etcd}
}

// openClient returns the store of a peer that has only role, and no disk.
func (c *testCluster) openClient(role topology.Role) *storage.Store {
	store, err := storage.Open(c.getClientOptions(c.peers.Add(topology.NodeName(role), role).Pool))
	require.NoError(c.t, err)
	return store
}

func (c *testCluster) publish(size ct.TreeSize) {
	for _, node := range c.nodes[:3] {
		node.replica.published.Store(uint64(size))
	}
}

// listHolders returns the running nodes whose file of a segment is intact.
func (c *testCluster) listHolders(index ct.SegmentIndex) []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node.stopProcess == nil || !node.holds(index) })
}

func (c *testCluster) waitForCopies(index ct.SegmentIndex, expected int) {
	c.t.Helper()
	testutil.WaitUntil(c.t, waitTimeout, fmt.Sprintf("segment %d has %d copies", index, expected), func() bool {
		time.Sleep(50 * time.Millisecond)
		return len(c.listHolders(index)) == expected
	})
}

func (c *testCluster) wipeCatalog() {
	_, err := c.etcd.Delete(c.t.Context(), "/segments/", clientv3.WithPrefix())
	require.NoError(c.t, err)
}

func (n *testNode) updateRow(modify func(*topology.Node)) {
	table := slices.Clone(n.cluster.Nodes())
	modify(&table[slices.Index(n.cluster.nodes, n)])
	n.cluster.table.Store(&table)
}

func (n *testNode) start() {
	c := n.cluster
	// Another test may have taken the previous port.
	n.Peer = c.peers.Add(n.Name, n.Roles...)
	n.metrics = prometheus.NewRegistry()
	options := c.getClientOptions(n.Pool)
	options.Name, options.Directory, options.Server, options.WriteSet = n.Name, n.directory, n.Server, c
	options.Registerer, options.RepairDelay = n.metrics, repairDelay
	options.Logger = slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", n.Name)
	options.Fail = func(err error) { c.t.Errorf("node %s failed: %v", n.Name, err) }
	options.GetReplica = func(ct.ShardName) storage.Replica { return n.replica }
	options.ReadWriteSet = func(context.Context, ct.ShardName) ([]topology.NodeName, topology.NodeName, error) {
		return []topology.NodeName{"n1", "n2", "n3"}, "", nil
	}
	c.configure(&options)
	store, err := storage.Open(options)
	require.NoError(c.t, err)
	n.Start()
	n.updateRow(func(row *topology.Node) { row.State = topology.StateReady })

	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { _ = store.Run(ctx) })
	// The peer's own cleanup runs first, and replaces n.Server without waiting for the handlers.
	server := n.Server
	n.store, n.stopProcess = store, func() {
		if c.t.Failed() {
			c.t.Logf("node %s waits for %q", n.Name, slices.Concat(store.Waiting(), store.Unverified()))
		}
		cancel()
		server.GracefulStop()
		group.Wait()
	}
}

func (n *testNode) stop() {
	if n.stopProcess != nil {
		n.stopProcess()
		n.stopProcess = nil
	}
	n.Stop()
	n.updateRow(func(row *topology.Node) { row.State = topology.StateDown })
}

// wipe stops the node and empties its disk.
func (n *testNode) wipe() {
	n.stop()
	require.NoError(n.cluster.t, os.RemoveAll(n.directory))
	n.replica = &fakeReplica{cluster: n.cluster}
}

func (n *testNode) waitUntilReady() {
	n.cluster.t.Helper()
	testutil.WaitUntil(n.cluster.t, waitTimeout, fmt.Sprintf("node %s is ready", n.Name), func() bool {
		return len(n.store.Waiting()) == 0 && !strings.Contains(strings.Join(n.store.Unverified(), ""), lossReason)
	})
}

// waitUntilCataloged waits for the node's first record, which lists the copies that it started with.
func (n *testNode) waitUntilCataloged() {
	n.cluster.t.Helper()
	testutil.WaitUntil(n.cluster.t, waitTimeout, fmt.Sprintf("node %s has a catalog record", n.Name), func() bool {
		_, found := testutil.Must(catalog.ReadView(n.cluster.t.Context(), n.cluster.etcd, testLog.ID))[n.Name]
		return found
	})
}

// waitUntilBlockedBy fails the test if the node becomes ready before it reports reason.
func (n *testNode) waitUntilBlockedBy(reason string) {
	n.cluster.t.Helper()
	testutil.WaitUntil(n.cluster.t, waitTimeout, fmt.Sprintf("node %s reports %q", n.Name, reason), func() bool {
		waiting := n.store.Waiting()
		if len(waiting) == 0 {
			n.cluster.t.Fatalf("node %s is ready, expected it to report %q", n.Name, reason)
		}
		return strings.Contains(waiting[0], reason)
	})
}

func (n *testNode) waitUntilTrimmed(size ct.TreeSize) {
	n.cluster.t.Helper()
	testutil.WaitUntil(n.cluster.t, waitTimeout, fmt.Sprintf("node %s has trimmed to %d", n.Name, size), func() bool { return n.replica.base.Load() == uint64(size) })
}

func (n *testNode) getPath(id segment.ID) string {
	return fmt.Sprintf("%s/%x/%08d.seg", n.directory, id.Log[:], id.Index)
}

func (n *testNode) holds(index ct.SegmentIndex) bool {
	content, err := os.ReadFile(n.getPath(getID(index)))
	return err == nil && bytes.Equal(content, getSegmentFile(n.cluster.t, index))
}

func (n *testNode) writeFile(id segment.ID, content []byte) {
	require.NoError(n.cluster.t, os.MkdirAll(filepath.Dir(n.getPath(id)), 0o700))
	require.NoError(n.cluster.t, os.WriteFile(n.getPath(id), content, 0o600))
}

// writeCopies puts a segment on the disks of stopped nodes.
func writeCopies(index ct.SegmentIndex, nodes ...*testNode) {
	for _, node := range nodes {
		node.writeFile(getID(index), getSegmentFile(node.cluster.t, index))
	}
}

// corruptTile flips one bit of a data tile in the node's file, in place.
func (n *testNode) corruptTile(tile ct.Tile) {
	t, index := n.cluster.t, tile.Start().Segment()
	content, _ := testContent.ReadTile(tile)
	original := getSegmentFile(t, index)
	offset := bytes.Index(original, segment.CompressTile(content)) + 100
	file, err := os.OpenFile(n.getPath(getID(index)), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte{original[offset] ^ 1}, int64(offset))
	require.NoError(t, err)
}

// checkTile reads tile from store and compares it with the log's content.
func checkTile(t *testing.T, store *storage.Store, tile ct.Tile) {
	t.Helper()
	actual, err := store.ReadTile(t.Context(), testShard, tile)
	if err == nil && tile.Kind == ct.DataTile {
		actual, err = segment.DecompressTile(actual)
	}
	require.NoError(t, err)
	if expected, _ := testContent.ReadTile(tile); !bytes.Equal(actual, expected) {
		t.Fatalf("%s differs from the log's content", tile.Path())
	}
}

type fakeReplica struct {
	cluster         *testCluster
	base, published atomic.Uint64
	// readCount is the number of data tiles read.
	readCount atomic.Int64
	// isCorrupt flips a bit in the first timestamp of each data tile.
	isCorrupt bool
}

func (r *fakeReplica) Bounds() (base, published ct.TreeSize) {
	return ct.TreeSize(r.base.Load()), ct.TreeSize(r.published.Load())
}

func (r *fakeReplica) ReadTile(tile ct.Tile) ([]byte, error) {
	if base, published := r.Bounds(); tile.End() > published || tile.Kind == ct.DataTile && tile.End() <= base {
		return nil, fmt.Errorf("%s is outside [%d, %d)", tile.Path(), base, published)
	}
	content, err := r.cluster.content.ReadTile(tile)
	if tile.Kind != ct.DataTile {
		return content, err
	}
	r.readCount.Add(1)
	if r.isCorrupt {
		content[7] ^= 1
	}
	return content, err
}

func (*fakeReplica) GetSealedRoot(ct.SegmentIndex) (ct.Hash, bool) { return ct.Hash{}, false }

func (r *fakeReplica) ReadDataPage(_ []byte, tile ct.Tile, _, _ int) ([]byte, int, error) {
	content, err := r.ReadTile(tile)
	return content, tile.Width, err
}

func (r *fakeReplica) VerifyEntries(start ct.LeafIndex, end ct.TreeSize, entries []byte) error {
	expected, err := r.ReadTile(ct.Tile{Kind: ct.DataTile, Index: uint64(start / ct.TileWidth), Width: int(end) - int(start)})
	if err == nil && !bytes.Equal(entries, expected) {
		err = fmt.Errorf("entries [%d, %d) differ from the log's", start, end)
	}
	return err
}

func (r *fakeReplica) Trim(size ct.TreeSize) error {
	r.base.Store(uint64(size))
	return nil
}

// faultyKV fails reads and transactions while isDown is set, and only then. It ignores
// their deadlines, which would measure the processor time that the test's process gets.
type faultyKV struct {
	clientv3.KV
	isDown atomic.Bool
}

func (kv *faultyKV) wrapContext(ctx context.Context) context.Context {
	if !kv.isDown.Load() {
		return context.WithoutCancel(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	cancel()
	return ctx
}

func (kv *faultyKV) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	return kv.KV.Get(kv.wrapContext(ctx), key, options...)
}

func (kv *faultyKV) Txn(ctx context.Context) clientv3.Txn { return kv.KV.Txn(kv.wrapContext(ctx)) }

// stallingPool never answers the streams to one node, and counts them.
type stallingPool struct {
	*peer.Pool
	grpc.ClientConnInterface
	stalledNode  topology.NodeName
	stalledCount atomic.Int64
}

func (p *stallingPool) Conn(name topology.NodeName, class peer.Class) grpc.ClientConnInterface {
	if name == p.stalledNode {
		return p
	}
	return p.Pool.Conn(name, class)
}

// Link fails for the stalled node, so that its tiles are requested through Conn.
func (p *stallingPool) Link(name topology.NodeName, service peer.LinkService) *peer.Link {
	if name == p.stalledNode {
		name = "unknown"
	}
	return p.Pool.Link(name, service)
}

func (p *stallingPool) Invoke(ctx context.Context, _ string, _, _ any, _ ...grpc.CallOption) error {
	p.stalledCount.Add(1)
	<-ctx.Done()
	return ctx.Err()
}
