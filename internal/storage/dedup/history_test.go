package dedup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// indexForeignKeys returns a cluster whose stopped node has other keys than the log for the entries [start, end).
func indexForeignKeys(t *testing.T, entryCount, start, end int) (*testCluster, *testNode) {
	c := newCluster(t, 1)
	node := c.nodes[0]
	c.log.appendEntries(entryCount)
	entries, segments := slices.Clone(c.log.entries), c.log.segments
	for index := start; index < end; index++ {
		c.log.entries[index] = makeEntry(-index)
	}
	c.log.segments = nil
	c.log.appendEntries(0)
	c.startNodes(node)
	c.waitUntilIndexed(node)
	node.stop()
	c.log.update(func() { c.log.entries, c.log.segments = entries, segments })
	return c, node
}

func TestIndexWithForeignKeysIsRebuilt(t *testing.T) {
	for name, test := range map[string]struct{ entryCount, foreignStart, foreignEnd int }{
		"one unsealed entry": {1000, 900, 901},
		"a middle segment":   {3 * ct.SegmentSize, ct.SegmentSize, 2 * ct.SegmentSize},
	} {
		t.Run(name, func(t *testing.T) {
			c, node := indexForeignKeys(t, test.entryCount, test.foreignStart, test.foreignEnd)
			c.startNodes(node)
			testutil.WaitUntil(t, waitTimeout, "the replaced entry is found", func() bool {
				results, err := node.Lookup(t.Context(), testShard, []ct.DedupKey{makeEntry(test.foreignStart).Key})
				return err == nil && results[0].Found
			})
		})
	}
}

// hasFalseMiss looks up the entry at index, once node has read the log's bounds and its own files.
func hasFalseMiss(t *testing.T, node *testNode, index int) bool {
	var results []Result
	testutil.WaitUntil(t, waitTimeout, "the lookup is answered", func() bool {
		state, _ := node.getReplica().getState()
		var err error
		results, err = node.Lookup(t.Context(), testShard, []ct.DedupKey{makeEntry(index).Key})
		return err == nil && state.hasCheckpoint && len(node.Unverified()) == 0
	})
	return !results[0].Found && int(results[0].Watermark) > index
}

func TestIndexWithForeignKeysAnswersNoMissBeforeItsComparison(t *testing.T) {
	const foreignIndex = ct.SegmentSize
	c, node := indexForeignKeys(t, 2*ct.SegmentSize, foreignIndex, 2*ct.SegmentSize)
	c.log.update(func() { c.log.areSegmentsUnusable = true }) // The comparison waits.
	c.log.appendEntries(100)
	c.startNodes(node)
	require.False(t, hasFalseMiss(t, node, foreignIndex))
	require.NotEmpty(t, node.Waiting())
	require.EqualValues(t, 2*ct.SegmentSize, node.getReplica().getWatermarks().Min(keystore.AllPartitions), "new entries would hide the foreign ones")

	c.log.update(func() { c.log.areSegmentsUnusable = false })
	c.waitUntilFound(node.Index)
}

func TestIndexOfALongerTreeAnswersOnlyForTheCommonPrefix(t *testing.T) {
	const commonCount, foreignCount = 500, 1000
	c, node := indexForeignKeys(t, foreignCount, commonCount, foreignCount)
	c.log.update(func() { c.log.entries = c.log.entries[:commonCount] })
	c.startNodes(node)
	c.waitUntilIndexed(node)
	c.waitUntilFound(node.Index) // It requires the watermark commonCount.
	c.log.appendEntries(100)
	c.waitUntilFound(node.Index)
}

// keylessWriteSet has bounds but serves no keys, like that of a halted shard.
type keylessWriteSet struct{ WriteSet }

func (keylessWriteSet) ReadFilteredKeys(context.Context, ct.ShardName, ct.LeafIndex, int, protocol.KeyFilter) ([]ct.KeyRecord, error) {
	return nil, errors.New("no member is readable")
}

func TestSealedEntriesAreComparedWithoutTheWriteSetsKeys(t *testing.T) {
	c, node := indexForeignKeys(t, ct.SegmentSize, 0, 0)
	r := node.getReplica()
	r.writeSet = keylessWriteSet{c.log}
	samples, err := r.readLastEntries(t.Context(), keystore.AllPartitions, ct.SegmentSize)
	require.NoError(t, err)
	require.Len(t, samples, preferredTailKeys)
}

// unusableSegment cannot read one segment.
type unusableSegment struct {
	Segments
	index ct.SegmentIndex
}

func (s unusableSegment) ReadKeys(ctx context.Context, shard ct.ShardName, index ct.SegmentIndex, keyRange segment.KeyRange) ([]segment.IndexedKey, error) {
	if index == s.index {
		return nil, storage.ErrUnavailable
	}
	return s.Segments.ReadKeys(ctx, shard, index, keyRange)
}

func TestIndexWithForeignKeysBeforeOwnKeysAnswersNoMiss(t *testing.T) {
	const foreignIndex = ct.SegmentSize
	c, node := indexForeignKeys(t, 2*ct.SegmentSize+100, foreignIndex, 2*ct.SegmentSize)
	c.segments = unusableSegment{c.segments, 1} // The comparison waits.
	c.startNodes(node)
	c.waitUntilIndexed(node)
	// The node reports no miss until it has compared its last entries, which are its own.
	isMissed := false
	for deadline := time.Now().Add(waitTimeout); !isMissed && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		isMissed = hasFalseMiss(t, node, foreignIndex)
	}
	testutil.ExpectFailure(t, func(t require.TestingT) { require.False(t, isMissed) })
}

// openCountingFS counts the reads that bypass the page cache, because each of them opens its file.
type openCountingFS struct {
	vfs.FS
	openCount atomic.Int64
}

func (f *openCountingFS) Open(name string) (vfs.File, error) {
	f.openCount.Add(1)
	return f.FS.Open(name)
}

func TestComparisonOfATailDoesNotReadTheDiskForEachKey(t *testing.T) {
	samples, entries := make([]segment.IndexedKey, preferredTailKeys), make([]ct.KeyRecord, preferredTailKeys)
	for i := range samples {
		digest := sha256.Sum256(fmt.Append(nil, i))
		copy(entries[i].Key[:], digest[:])
		samples[i] = segment.IndexedKey{Key: entries[i].Key, Index: ct.LeafIndex(i)}
	}
	filesystem := &openCountingFS{FS: vfs.Default}
	options := keystore.Options{Directory: t.TempDir(), FS: filesystem, FileCache: keystore.NewFileCache(2 * keystore.PartitionCount)}
	store := testutil.Must(keystore.Open(options))
	require.NoError(t, errors.Join(store.Append(keystore.AllPartitions, 0, entries), store.Close()))
	store = testutil.Must(keystore.Open(options))
	defer store.Close()
	require.EqualValues(t, len(entries), store.Watermarks()[0])

	filesystem.openCount.Store(0)
	require.NoError(t, checkSamples(store, samples))
	require.NoError(t, store.Health().Err())
	require.Less(t, filesystem.openCount.Load(), int64(len(samples)/4))
}
