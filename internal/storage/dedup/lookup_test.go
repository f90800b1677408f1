package dedup

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/pebblefs"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func lookupKey(t *testing.T, index *Index, key ct.DedupKey) Result {
	t.Helper()
	results, err := index.Lookup(t.Context(), testShard, []ct.DedupKey{key})
	require.NoError(t, err)
	return results[0]
}

func TestWatermarkReachesEachSizeAroundASegmentBoundary(t *testing.T) {
	c := newCluster(t, 3)
	c.startNodes(c.nodes...)
	c.waitUntilIndexed(c.nodes...)
	for _, size := range []int{1, 256, ct.SegmentSize - 1, ct.SegmentSize, ct.SegmentSize + 1} {
		c.log.appendEntries(size - c.log.getSize())
		c.waitUntilIndexed(c.nodes...)
		c.waitUntilFound(c.nodes[0].Index)
		c.waitUntilFound(c.client)
	}
	require.NoError(t, c.verifyReplicas(c.log.getSize()))
	if c.verifyReplicas(c.log.getSize()-1) == nil {
		t.Fatal("VerifyReplicas accepted the digests of another tree size")
	}
}

func TestLookupBypassesDeadAndSilentReplicas(t *testing.T) {
	c := newCluster(t, 3)
	c.log.appendEntries(1000)
	// n1 refuses connections. n2 listens, but never answers.
	c.nodes[0].peer.Stop()
	c.startNodes(c.nodes[2])
	c.waitUntilIndexed(c.nodes[2])
	// A lookup asks one node that has all partitions, so n3 must be the last choice.
	c.client.getSource(testLog.ID, "n3").demote()
	c.waitUntilFound(c.client)
	for _, node := range c.nodes[:2] {
		if c.client.getSource(testLog.ID, node.peer.Name).getPenalty() == 0 {
			t.Errorf("node %s was not demoted", node.peer.Name)
		}
	}
	c.nodes[2].stop()
	if _, err := c.client.Lookup(t.Context(), testShard, []ct.DedupKey{{}}); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("Lookup returned %v, expected ErrUnavailable", err)
	}
}

func TestOneLookupAtATimeHedgesAnUndemotedReplica(t *testing.T) {
	index, slow := &Index{}, &source{monitor: monitor.New("", time.Now)}
	startLookup := func(age time.Duration) *lookup {
		return &lookup{index: index, age: age, attempts: []*attempt{{source: slow, partitions: keystore.AllPartitions, hedgeAge: slow.getHedgeDelay()}}}
	}
	early, first, second := startLookup(lookupTickInterval), startLookup(slow.getHedgeDelay()), startLookup(slow.getHedgeDelay())
	require.Zero(t, early.listHedgeable())
	require.Equal(t, keystore.AllPartitions, first.listHedgeable())
	require.Zero(t, second.listHedgeable())
	slow.demote()
	require.Equal(t, keystore.AllPartitions, second.listHedgeable())
}

func TestStaleMissIsRetriedOnAnotherReplica(t *testing.T) {
	c := newCluster(t, 3)
	c.startNodes(c.nodes...)
	index, key := c.nodes[0].Index, makeEntry(0).Key
	l := lookup{index: index, log: index.logs.Get(testShard), route: index.getRoute(index.logs.Get(testShard))}
	first := l.chooseSource(keystore.PartitionOf(key))
	if first.local == nil {
		t.Fatalf("first choice is node %s, expected the local replica", first.name)
	}
	index.ReportStaleMiss(Result{source: first})
	if l.chooseSource(keystore.PartitionOf(key)) == first {
		t.Fatal("the stale replica is still the first choice")
	}
}

// writeFalseRecord gives a stopped node a partition with the log's keys and one more.
func (c *testCluster) writeFalseRecord(node *testNode, falseKey segment.IndexedKey) {
	keys, partition := []segment.IndexedKey{falseKey}, keystore.PartitionOf(falseKey.Key)
	for i, entry := range c.log.entries {
		if keystore.PartitionOf(entry.Key) == partition {
			keys = append(keys, segment.IndexedKey{Key: entry.Key, Index: ct.LeafIndex(i), Timestamp: entry.Timestamp})
		}
	}
	slices.SortFunc(keys, func(a, b segment.IndexedKey) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	store, err := keystore.Open(keystore.Options{LogID: testLog.ID, Directory: getStorePath(node.directory, testLog.ID), FS: pebblefs.Adapt(vfs.Default)})
	require.NoError(c.t, err)
	require.NoError(c.t, errors.Join(store.Ingest(c.t.Context(), partition, 0, ct.TreeSize(len(c.log.entries)), keystore.KeyLists{keys}, nil), store.Close()))
}

func TestFalseHitIsBypassedAndRepaired(t *testing.T) {
	for name, test := range map[string]struct{ size, falseIndex int }{
		"unsealed":       {size: 100, falseIndex: 3},
		"sealed":         {size: ct.SegmentSize, falseIndex: 3},
		"beyond the log": {size: 100, falseIndex: 500},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 2)
			c.log.appendEntries(test.size)
			key := makeEntry(-2).Key
			c.writeFalseRecord(c.nodes[0], segment.IndexedKey{Key: key, Index: ct.LeafIndex(test.falseIndex)})
			c.startNodes(c.nodes...)
			c.waitUntilIndexed(c.nodes...)
			damaged := c.nodes[0].getReplica()
			store := damaged.store.Load()

			require.NoError(t, errors.Join(damaged.checkKey(t.Context(), makeEntry(7).Key), store.Health().Err()))

			var hit Result
			testutil.WaitUntil(t, waitTimeout, "the damaged replica answers", func() bool {
				hit = lookupKey(t, c.client, key)
				if !hit.Found {
					c.client.ReportStaleMiss(hit)
				}
				return hit.Found
			})
			c.client.ReportFalseHit(testShard, key, hit)
			testutil.WaitUntil(t, waitTimeout, "the store is replaced", func() bool { return damaged.store.Load() != store })
			if result := lookupKey(t, c.client, key); result.Found {
				t.Fatalf("absent key has result %+v", result)
			}
			c.waitUntilIndexed(c.nodes...)
			require.NoError(t, c.verifyReplicas(test.size))
		})
	}
}

func TestLookupInMemoryNeedsACurrentUndemotedReplica(t *testing.T) {
	c := newCluster(t, 1)
	c.log.appendEntries(100)
	c.startNodes(c.nodes...)
	c.waitUntilIndexed(c.nodes...)
	index, keys := c.nodes[0].Index, []ct.DedupKey{makeEntry(7).Key, makeEntry(-1).Key}
	results := index.LookupInMemory(testShard, keys)
	if len(results) != 2 || !results[0].Found || results[0].Index != 7 || results[1].Found || results[1].Watermark != 100 {
		t.Fatalf("got %+v, expected a hit at index 7 and a miss at watermark 100", results)
	}
	index.ReportStaleMiss(results[1])
	if index.LookupInMemory(testShard, keys) != nil && results[1].source.getPenalty() > 0 {
		t.Error("a demoted replica answered")
	}
	testutil.WaitUntil(t, waitTimeout, "the demotion ends", func() bool { return index.LookupInMemory(testShard, keys) != nil })
	c.nodes[0].getReplica().updateState(func(state *replicaState) { state.checkpointSize = 2 * minLagLimit })
	if index.LookupInMemory(testShard, keys) != nil {
		t.Error("a lagging replica answered")
	}
}

func TestHitAheadOfTheCheckpointDiscardsNothing(t *testing.T) {
	c := newCluster(t, 1)
	c.log.appendEntries(100)
	c.startNodes(c.nodes...)
	c.waitUntilIndexed(c.nodes...)
	r, entry := c.nodes[0].getReplica(), makeEntry(100)
	store := r.store.Load()
	require.NoError(t, store.Append(keystore.AllPartitions, 100, []ct.KeyRecord{entry}))
	if err := r.checkKey(t.Context(), entry.Key); err == nil || store.Health().Err() != nil {
		t.Fatalf("checkKey returned %v and left health %v, expected an error and a healthy store", err, store.Health().Err())
	}
}
