package storage_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/archive"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func openSegmentFile(file []byte, index ct.SegmentIndex) *segment.Reader {
	return testutil.Must(segment.NewReader(bytes.NewReader(file), getID(index)))
}

func encodeObject(file []byte, index ct.SegmentIndex) []byte {
	return testutil.Must(openSegmentFile(file, index).EncodeArchived(func(ct.Tile, segment.TileDigest) error { return nil }))
}

// newMirroredCluster returns stopped, empty nodes whose bucket has the tiles of segmentCount segments.
func newMirroredCluster(t *testing.T, nodeCount int, segmentCount ct.SegmentIndex, configure func(*storage.Options)) (*testCluster, *fakeBucket) {
	c, bucket := newTestCluster(t, nodeCount), &fakeBucket{}
	bucket.size.Store(uint64(segmentCount.Start()))
	c.sealedSize.Store(uint64(segmentCount.Start()))
	c.configure = func(options *storage.Options) {
		options.Archive = archive.Settings{Bucket: bucket, CheckAgreement: func() error { return nil }}
		configure(options)
	}
	return c, bucket
}

func (b *fakeBucket) addSegmentObject(t *testing.T, index ct.SegmentIndex) {
	b.objects.Store(archive.FormatObjectPath(index), encodeObject(getSegmentFile(t, index), index))
}

func (b *fakeBucket) waitForSegmentObject(t *testing.T, index ct.SegmentIndex) {
	expected := encodeObject(getSegmentFile(t, index), index)
	testutil.WaitUntil(t, waitTimeout, fmt.Sprintf("the bucket has the object of segment %d", index), func() bool {
		return bytes.Equal(b.getObject(archive.FormatObjectPath(index)), expected)
	})
}

// refuseCopies keeps the nodes from rebuilding anything.
func refuseCopies(options *storage.Options) { options.ReserveBytes = 1 << 60 }

func (c *testCluster) startUntilServing() {
	for _, node := range c.nodes {
		node.start()
	}
	for _, node := range c.nodes {
		testutil.WaitUntil(c.t, waitTimeout, "the node is serving", func() bool { return len(node.store.Waiting()) == 0 })
	}
}

func checkKeys(t *testing.T, store *storage.Store, index ct.SegmentIndex) {
	t.Helper()
	for _, keyRange := range []segment.KeyRange{segment.AllKeys, {First: 0x1000, Last: 0x1fff}, {First: 0xfffe, Last: 0xffff}} {
		actual, err := store.ReadKeys(t.Context(), testShard, index, keyRange)
		require.NoError(t, err)
		require.True(t, slices.Equal(testutil.Must(openSegmentFile(getSegmentFile(t, index), index).ReadKeys(keyRange)), actual))
	}
}

func TestSegmentWithoutACopyIsReadFromTheBucket(t *testing.T) {
	t.Parallel()
	c, bucket := newMirroredCluster(t, 3, 2, refuseCopies)
	bucket.addSegmentObject(t, 1)
	c.startUntilServing()
	stores := []*storage.Store{c.nodes[0].store, c.openClient(topology.RoleRead)}
	for _, store := range stores {
		for index := range ct.SegmentIndex(2) {
			checkTile(t, store, getID(index).GetDataTile(17))
			checkTile(t, store, ct.Tile{Index: uint64(index)*256 + 255, Width: ct.TileWidth})
			checkTile(t, store, ct.Tile{Level: 1, Index: uint64(index), Width: ct.TileWidth})
			checkKeys(t, store, index)
		}
	}
	for _, node := range c.nodes {
		require.Contains(t, strings.Join(node.store.Unverified(), ""), "2 segments of shard 2027h1 "+lossReason)
	}

	// The tree authenticates the timestamp, and only the digest authenticates the chain.
	wrongTimestamp, wrongChain := getID(0).GetDataTile(3), getID(1).GetDataTile(3)
	entries := testutil.Must(testContent.ReadTile(wrongTimestamp))
	entries[7] ^= 1
	bucket.objects.Store(wrongTimestamp.Path(), segment.CompressTile(entries))
	entries = testutil.Must(testContent.ReadTile(wrongChain))
	entries[len(entries)-1] = 32
	bucket.objects.Store(wrongChain.Path(), segment.CompressTile(append(entries, make([]byte, 32)...)))
	missing, empty, wrongHashes := getID(1).GetDataTile(4), getID(1).GetDataTile(5), ct.Tile{Index: 300, Width: ct.TileWidth}
	bucket.deleteObject(missing.Path())
	bucket.objects.Store(empty.Path(), []byte{})
	bucket.objects.Store(wrongHashes.Path(), make([]byte, ct.TileWidth*ct.HashSize))
	for _, store := range stores {
		for _, tile := range []ct.Tile{wrongTimestamp, wrongChain, missing, empty} {
			_, err := store.ReadTile(t.Context(), testShard, tile)
			require.ErrorIs(t, err, remote.ErrBucketDamaged, tile.Path())
		}
		checkTile(t, store, wrongHashes) // The segment object has it too.
	}

	bucket.isDown.Store(true)
	_, err := stores[1].ReadTile(t.Context(), testShard, getID(0).GetDataTile(9))
	require.ErrorIs(t, err, storage.ErrUnavailable)
	require.NotContains(t, err.Error(), errBucketDown.Error(), "the bucket's errors name its location")
}

func TestKeysNeedDataTilesOnlyWithoutAValidSegmentObject(t *testing.T) {
	t.Parallel()
	intact := encodeObject(getSegmentFile(t, 0), 0)
	flipBit := func(offset int) []byte {
		damaged := bytes.Clone(intact)
		damaged[offset] ^= 1
		return damaged
	}
	for name, object := range map[string][]byte{
		"intact": intact, "absent": nil, "empty": {}, "truncated": intact[:len(intact)-1], "damaged header": flipBit(100), "damaged key": flipBit(len(intact) - 10),
		"another tree": encodeObject(buildForeignSegment(t), 0), "another segment": encodeObject(getSegmentFile(t, 1), 1),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The node knows of no sealed segment, so it rebuilds none.
			c, bucket := newMirroredCluster(t, 1, 0, refuseCopies)
			bucket.objects.Store(archive.FormatObjectPath(0), object)
			c.startAll()
			checkKeys(t, c.nodes[0].store, 0)
			expectedCount := 256
			if name == "intact" {
				expectedCount = 0
			}
			require.EqualValues(t, expectedCount, bucket.dataTileReadCount.Load())
			require.True(t, bytes.Equal(intact, bucket.getObject(archive.FormatObjectPath(0))), "the object is replaced")
		})
	}
}

func TestKeysAreNotDerivedFromTilesOfAnotherTree(t *testing.T) {
	t.Parallel()
	c, bucket := newMirroredCluster(t, 1, 0, refuseCopies)
	tile := getID(0).GetDataTile(100)
	entries := testutil.Must(testContent.ReadTile(tile))
	entries[14] ^= 1
	bucket.objects.Store(tile.Path(), segment.CompressTile(entries))
	c.startAll()
	_, err := c.nodes[0].store.ReadKeys(t.Context(), testShard, 0, segment.AllKeys)
	require.ErrorIs(t, err, remote.ErrBucketDamaged)
	require.Zero(t, bucket.writeCount.Load())
}

func TestNodesRebuildAllSegmentsFromTheBucket(t *testing.T) {
	t.Parallel()
	c, bucket := newMirroredCluster(t, 4, 4, disableRepair)
	writeCopies(0, c.nodes[:3]...)
	bucket.deleteObject(getID(0).GetDataTile(0).Path()) // The old copies are reused.
	bucket.addSegmentObject(t, 1)
	bucket.dataTileGate.Lock()
	c.startUntilServing()
	for _, node := range c.nodes {
		require.Contains(t, strings.Join(node.store.Unverified(), ""), lossReason)
	}
	c.publish(5 * ct.SegmentSize)
	for _, node := range c.nodes[:3] {
		node.replica.base.Store(4 * ct.SegmentSize)
	}
	c.nodes[0].waitUntilTrimmed(5 * ct.SegmentSize) // Sealing does not wait for the repair.
	bucket.dataTileGate.Unlock()
	c.startAll()
	for index := range ct.SegmentIndex(4) {
		require.GreaterOrEqual(t, len(c.listHolders(index)), 3)
		bucket.waitForSegmentObject(t, index)
	}
}

func TestNodeIsRecoveringWhileTheBucketLacksATileOfALostSegment(t *testing.T) {
	t.Parallel()
	c, bucket := newMirroredCluster(t, 3, 1, disableRepair)
	path := getID(0).GetDataTile(2).Path()
	bucket.deleteObject(path)
	for _, node := range c.nodes {
		node.start()
	}
	for _, node := range c.nodes {
		testutil.WaitUntil(t, waitTimeout, "the node names the tile", func() bool { return strings.Contains(strings.Join(node.store.Waiting(), ""), path) })
	}
	bucket.objects.Delete(path)
	c.startAll()
	c.waitForCopies(0, 3)
}

// The nodes start empty, and the write set then continues from the bucket.
func TestRunningNodesFindSegmentsThatWereNeverSealed(t *testing.T) {
	t.Parallel()
	for name, trigger := range map[string]func(*testing.T, *testCluster){
		"a member skips them": func(_ *testing.T, c *testCluster) { c.nodes[0].replica.base.Store(2 * ct.SegmentSize) },
		"a node reads keys":   func(t *testing.T, c *testCluster) { checkKeys(t, c.nodes[3].store, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, bucket := newMirroredCluster(t, 4, 0, disableRepair)
			c.startAll()
			bucket.size.Store(2 * ct.SegmentSize)
			c.sealedSize.Store(2 * ct.SegmentSize)
			trigger(t, c)
			c.waitForCopies(0, 3)
			c.waitForCopies(1, 3)
		})
	}
}

func TestOldSegmentsAreRestoredWithoutTheirDataTiles(t *testing.T) {
	t.Parallel()
	c, bucket := newMirroredCluster(t, 3, 2, func(options *storage.Options) {
		options.Archive.Policy = archive.Policy{IsEnabled: true, MinNewerEntries: ct.SegmentSize}
	})
	bucket.addSegmentObject(t, 0)
	bucket.addSegmentObject(t, 1)
	bucket.deleteObject(getID(0).GetDataTile(0).Path()) // A complete copy cannot be built.
	c.startAll()
	c.waitForCopies(1, 3)
	for _, node := range c.nodes {
		node.waitForArchivedCount(1)
		checkKeys(t, node.store, 0)
	}
}

func TestHoldersUploadAndReplaceSegmentObjects(t *testing.T) {
	t.Parallel()
	c, bucket := newMirroredCluster(t, 3, 2, disableRepair)
	writeCopies(0, c.nodes...)
	writeCopies(1, c.nodes...)
	bucket.objects.Store(archive.FormatObjectPath(0), encodeObject(buildForeignSegment(t), 0))
	c.startAll()
	for _, node := range c.nodes {
		node.replica.base.Store(2 * ct.SegmentSize)
	}
	c.publish(3 * ct.SegmentSize)
	for range 2 {
		for index := range ct.SegmentIndex(3) {
			bucket.waitForSegmentObject(t, index)
		}
		bucket.objects.Clear()
	}
}

func TestNoSegmentObjectIsUploadedToTheBucketOfAnotherTree(t *testing.T) {
	t.Parallel()
	c, bucket := newMirroredCluster(t, 1, 0, disableRepair)
	writeCopies(0, c.nodes...)
	writeCopies(1, c.nodes...)
	bucket.objects.Store("tile/1/000", bucket.getObject("tile/1/001"))
	c.nodes[0].start()
	bucket.waitForSegmentObject(t, 1)
	c.nodes[0].stop() // Both segments were in one batch.
	require.Nil(t, bucket.getObject(archive.FormatObjectPath(0)))
}

func TestTileOfSeveralPagesIsRestoredFromTheBucket(t *testing.T) {
	t.Parallel()
	c, bucket := newMirroredCluster(t, 3, 1, refuseCopies)
	// Random chains change no hash.
	tile, large := getID(0).GetDataTile(7), []byte{}
	for _, leaf := range testutil.Must(ct.ParseLeaves(testutil.Must(testContent.ReadTile(tile)))) {
		chain := make([]byte, 0x5000)
		testutil.Must(io.ReadFull(rand.Reader, chain))
		large = append(large, slices.Concat(leaf.Bytes()[:len(leaf.Bytes())-2], []byte{0x50, 0}, chain)...)
	}
	bucket.objects.Store(tile.Path(), segment.CompressTile(large))
	requireTile := func(store *storage.Store) {
		require.True(t, bytes.Equal(large, testutil.Must(segment.DecompressTile(testutil.Must(store.ReadTile(t.Context(), testShard, tile))))))
	}
	c.startUntilServing()
	checkKeys(t, c.nodes[0].store, 0)
	requireTile(c.nodes[1].store)
	requireTile(c.openClient(topology.RoleRead))

	c.configure = func(options *storage.Options) {
		options.Archive = archive.Settings{Bucket: bucket, Policy: archive.Policy{IsEnabled: true}, CheckAgreement: func() error { return nil }}
	}
	for _, node := range c.nodes {
		node.stop()
	}
	c.startAll()
	bucket.isDown.Store(true)
	requireTile(c.nodes[2].store)
	require.Greater(t, testutil.Must(os.Stat(c.nodes[2].getPath(getID(0)))).Size(), int64(2*segment.PageBytes))
}

func TestSegmentIsRebuiltAfterTheRemovalOfAllItsHolders(t *testing.T) {
	t.Parallel()
	c, _ := newMirroredCluster(t, 6, 1, func(*storage.Options) {})
	writeCopies(0, c.nodes[3:]...)
	c.startAll()
	for _, node := range c.nodes[3:] {
		node.waitUntilCataloged()
	}
	// Without the root, repair copies nothing while the holders stop.
	c.isWriteSetDown.Store(true)
	for _, node := range c.nodes[3:] {
		node.stop()
	}
	c.isWriteSetDown.Store(false)
	c.waitForRedundancy(c.nodes[0].store, topology.Redundancy{0: 1})
	table := c.Nodes()
	defer c.table.Store(&table) // The cleanup updates each node's row.
	c.table.Store(new(table[:3]))
	c.waitForCopies(0, 3)
}

func TestSilentNodeThatIsDownDelaysNoReadFromTheBucket(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		c, bucket := newMirroredCluster(t, nodeCount, 0, refuseCopies)
		bucket.addSegmentObject(t, 0)
		for _, node := range c.nodes[1:] {
			node.start()
		}
		pool := &stallingPool{Pool: c.peers.Add("reader", topology.RoleRead).Pool, stalledNode: c.nodes[0].Name}
		options := c.getClientOptions(nil)
		options.Pool = pool
		reader := testutil.Must(storage.Open(options))
		// A read that waited for the node would take 10 s.
		ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second)
		defer cancel()
		_, tileErr := reader.ReadTile(ctx, testShard, ct.Tile{Index: 3, Width: ct.TileWidth})
		_, keysErr := reader.ReadKeys(ctx, testShard, 0, segment.KeyRange{Last: 0xff})
		require.NoError(t, errors.Join(tileErr, keysErr))
	}
}
