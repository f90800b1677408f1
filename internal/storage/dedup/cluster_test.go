package dedup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"slices"
	"sort"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/peer/peertest"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

const testShard ct.ShardName = "2027h1"

var testLog = &ct.Log{Name: testShard, ID: sha256.Sum256([]byte(testShard))}

func makeEntry(index int) ct.KeyRecord {
	return ct.KeyRecord{Key: sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(index))), Timestamp: ct.Timestamp(1000 + index)}
}

// fakeLog implements WriteSet. Like the real one, ReadFilteredKeys waits for entries.
type fakeLog struct {
	mutex               sync.Mutex
	entries             []ct.KeyRecord
	segments            [][]segment.IndexedKey
	isAbsent            bool
	areSegmentsUnusable bool
	changed             chan struct{}
}

func (l *fakeLog) update(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
	close(l.changed)
	l.changed = make(chan struct{})
}

// appendEntries publishes entryCount entries and seals every full segment.
func (l *fakeLog) appendEntries(entryCount int) {
	l.update(func() {
		for range entryCount {
			l.entries = append(l.entries, makeEntry(len(l.entries)))
		}
		for start := len(l.segments) * ct.SegmentSize; start+ct.SegmentSize <= len(l.entries); start += ct.SegmentSize {
			keys := make([]segment.IndexedKey, ct.SegmentSize)
			for i, entry := range l.entries[start:][:ct.SegmentSize] {
				keys[i] = segment.IndexedKey{Key: entry.Key, Index: ct.LeafIndex(start + i), Timestamp: entry.Timestamp}
			}
			slices.SortFunc(keys, func(a, b segment.IndexedKey) int { return bytes.Compare(a.Key[:], b.Key[:]) })
			l.segments = append(l.segments, keys)
		}
	})
}

func (l *fakeLog) getSize() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.entries)
}

func (l *fakeLog) ReadBounds(context.Context, ct.ShardName) (sealed, published ct.TreeSize, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isAbsent {
		return 0, 0, writeset.ErrNotCreated
	}
	return ct.TreeSize(len(l.segments)) * ct.SegmentSize, ct.TreeSize(len(l.entries)), nil
}

// LatestCheckpoint is zero, as on a node that has read no checkpoint.
func (*fakeLog) LatestCheckpoint(ct.ShardName) ct.Checkpoint { return ct.Checkpoint{} }

func (l *fakeLog) ReadFilteredKeys(ctx context.Context, _ ct.ShardName, start ct.LeafIndex, limit int, filter protocol.KeyFilter) ([]ct.KeyRecord, error) {
	for {
		l.mutex.Lock()
		entries, isSealed, changed := l.entries, int(start.Segment()) < len(l.segments), l.changed
		l.mutex.Unlock()
		switch {
		case isSealed:
			return nil, writeset.ErrSealed
		case int(start) < len(entries):
			return protocol.ParseKeyRecords(protocol.EncodeKeyRecords(entries[start:min(len(entries), int(start)+limit)], filter), filter)
		case !wait.Receive(ctx, changed):
			return nil, ctx.Err()
		}
	}
}

type fakeSegments struct{ log *fakeLog }

func (s fakeSegments) ReadKeys(_ context.Context, _ ct.ShardName, index ct.SegmentIndex, keyRange segment.KeyRange) ([]segment.IndexedKey, error) {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	if s.log.areSegmentsUnusable || int(index) >= len(s.log.segments) {
		return nil, storage.ErrUnavailable
	}
	keys := s.log.segments[index]
	findPrefix := func(prefix int) int {
		return sort.Search(len(keys), func(i int) bool { return int(binary.BigEndian.Uint16(keys[i].Key[:])) >= prefix })
	}
	return keys[findPrefix(int(keyRange.First)):findPrefix(int(keyRange.Last)+1)], nil
}

// testCluster runs real indexes over loopback, and is their Registry.
type testCluster struct {
	t        testing.TB
	log      *fakeLog
	segments Segments
	nodes    []*testNode
	// client has an operator's certificate and no replica.
	client *Index

	mutex   sync.Mutex
	table   []topology.Node
	changed chan struct{}
}

type testNode struct {
	*Index
	peer      *peertest.Peer
	directory string
	stop      func()
}

// newCluster returns nodeCount stopped nodes, all in the membership table.
func newCluster(t testing.TB, nodeCount int) *testCluster {
	peers := peertest.New(t, nodeCount)
	c := &testCluster{t: t, log: &fakeLog{changed: make(chan struct{})}, table: peers.Nodes(), changed: make(chan struct{})}
	c.segments = fakeSegments{c.log}
	for _, member := range peers.Peers {
		c.nodes = append(c.nodes, &testNode{peer: member, directory: t.TempDir()})
	}
	var err error
	c.client, err = New(Options{GetRequiredCopies: getRequiredCopies, Logs: []*ct.Log{testLog}, Registry: c, Pool: peers.Add("operator", pki.RoleOperator).Pool, WriteSet: c.log})
	require.NoError(t, err)
	return c
}

func (c *testCluster) startNodes(nodes ...*testNode) {
	for _, node := range nodes {
		index, err := New(Options{
			GetRequiredCopies: getRequiredCopies,
			Logs:              []*ct.Log{testLog}, Registry: c, Pool: node.peer.Pool, Name: node.peer.Name, WriteSet: c.log,
			Registerer: prometheus.NewRegistry(), Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)),
			Directory: node.directory, Server: node.peer.Server, Segments: c.segments,
			Fail: func(err error) { c.t.Error(err) },
		})
		require.NoError(c.t, err)
		ctx, cancel := context.WithCancel(context.Background())
		finished := make(chan error)
		go func() { finished <- index.Run(ctx) }()
		node.Index, node.stop = index, sync.OnceFunc(func() {
			node.peer.Stop()
			cancel()
			require.NoError(c.t, <-finished)
		})
		c.t.Cleanup(node.stop)
		node.peer.Start()
	}
}

func (c *testCluster) Nodes() []topology.Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.table
}

func (c *testCluster) Changed() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.changed
}

func (*testCluster) Synced() bool { return true }

func (c *testCluster) updateTable(change func(i int, node *topology.Node)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.table = slices.Clone(c.table)
	for i := range c.table {
		change(i, &c.table[i])
	}
	close(c.changed)
	c.changed = make(chan struct{})
}

func (n *testNode) getReplica() *replica { return n.replicas.Get(testLog.ID) }

// waitUntilIndexed waits until the nodes' assigned partitions cover the whole log.
func (c *testCluster) waitUntilIndexed(nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		assigned := node.assignments.Get(testLog.ID).GroupByTarget(keystore.AllPartitions)[node.peer.Name]
		testutil.WaitUntil(c.t, waitTimeout, "node "+string(node.peer.Name)+" has indexed the log", func() bool {
			return len(node.Waiting()) == 0 && int(node.getReplica().getWatermarks().Min(assigned)) >= c.log.getSize()
		})
	}
}

// lookupSample reports whether a sample of the log's keys are all hits, and an
// absent key is a miss at the log's size. A wrong answer fails the test.
func (c *testCluster) lookupSample(index *Index) (isComplete bool) {
	c.t.Helper()
	const sampleCount = 100
	size, keys := c.log.getSize(), make([]ct.DedupKey, sampleCount)
	getLeafIndex := func(i int) int { return i * (size - 1) / (sampleCount - 1) }
	for i := range keys {
		keys[i] = makeEntry(getLeafIndex(i)).Key
	}
	results, err := index.Lookup(c.t.Context(), testShard, slices.Concat(keys, []ct.DedupKey{makeEntry(-1).Key}))
	if err != nil {
		return false
	}
	isComplete = !results[sampleCount].Found && int(results[sampleCount].Watermark) == size
	for i, result := range results[:sampleCount] {
		expected := getLeafIndex(i)
		isWrongHit := result.Found && (int(result.Index) != expected || result.Timestamp != makeEntry(expected).Timestamp)
		if isWrongHit || !result.Found && int(result.Watermark) > expected {
			c.t.Fatalf("entry %d has result %+v", expected, result)
		}
		isComplete = isComplete && result.Found
	}
	return isComplete
}

func (c *testCluster) waitUntilFound(index *Index) {
	c.t.Helper()
	testutil.WaitUntil(c.t, waitTimeout, "lookups cover the log", func() bool { return c.lookupSample(index) })
}

func (c *testCluster) verifyReplicas(size int) error {
	var expected keystore.Digests
	for i, entry := range c.log.entries {
		expected.Add(segment.IndexedKey{Key: entry.Key, Index: ct.LeafIndex(i), Timestamp: entry.Timestamp})
	}
	return c.client.VerifyReplicas(c.t.Context(), testShard, ct.TreeSize(size), &expected)
}

const waitTimeout = time.Minute

func getRequiredCopies() int { return 2 }
