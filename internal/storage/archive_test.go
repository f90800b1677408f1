package storage_test

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/archive"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// startArchivingCluster starts nodes of which the first three hold segmentCount segments, and archive all but the last.
func startArchivingCluster(t *testing.T, nodeCount int, segmentCount ct.SegmentIndex, bucket *fakeBucket, checkAgreement func() error) *testCluster {
	c := newTestCluster(t, nodeCount)
	for index := range segmentCount {
		writeCopies(index, c.nodes[:3]...)
	}
	c.sealedSize.Store(uint64(segmentCount.Start()))
	c.configure = func(options *storage.Options) {
		options.Archive = archive.Settings{Policy: archive.Policy{IsEnabled: true, MinNewerEntries: ct.SegmentSize}, Bucket: bucket, CheckAgreement: checkAgreement}
	}
	c.startAll()
	return c
}

func (n *testNode) waitForArchivedCount(expected uint64) {
	n.cluster.t.Helper()
	testutil.WaitUntil(n.cluster.t, waitTimeout, "the number of archived segments", func() bool { return n.store.GetArchiveStatus().SegmentCount == expected })
}

func (n *testNode) waitForArchiveProblem(expected string) {
	n.cluster.t.Helper()
	testutil.WaitUntil(n.cluster.t, waitTimeout, expected, func() bool {
		return strings.Contains(strings.Join(n.store.GetArchiveStatus().Problems, ""), expected)
	})
}

func TestArchivingNeedsAgreementAndEveryTile(t *testing.T) {
	t.Parallel()
	bucket, lastTile := &fakeBucket{}, getID(0).GetDataTile(255)
	bucket.size.Store(2 * ct.SegmentSize)
	bucket.deleteObject(lastTile.Path())
	var isAgreed atomic.Bool
	c := startArchivingCluster(t, 3, 2, bucket, func() error {
		if !isAgreed.Load() {
			return errors.New("no agreement")
		}
		return nil
	})
	c.nodes[0].waitForArchiveProblem("no agreement")
	isAgreed.Store(true)
	for _, node := range c.nodes {
		node.waitForArchiveProblem(lastTile.Path())
	}
	require.Len(t, c.listHolders(0), 3)

	bucket.objects.Clear()
	for _, node := range c.nodes {
		node.waitForArchivedCount(1)
	}
	require.Empty(t, c.listHolders(0))
	require.Len(t, c.listHolders(1), 3, "the newest segment is kept")
	reader := c.openClient(topology.RoleRead)
	checkTile(t, reader, lastTile)

	// An earlier release would take an answer without content for a page.
	connection := storagepb.NewSegmentsClient(c.nodes[0].Pool.Conn(c.nodes[1].Name, peer.Read))
	_, err := connection.ReadTilePage(t.Context(), &storagepb.ReadTileRequest{Segment: storagepb.EncodeID(getID(0)), IsData: true})
	require.ErrorContains(t, err, segment.ErrArchived.Error())

	bucket.isDown.Store(true)
	_, err = reader.ReadTile(t.Context(), testShard, lastTile)
	require.Error(t, err)
	checkTile(t, reader, ct.Tile{Index: 255, Width: ct.TileWidth})
	require.Len(t, testutil.Must(reader.ReadKeys(t.Context(), testShard, 0, segment.AllKeys)), ct.SegmentSize)
}

func TestScrubFindsAMissingTileThatNobodyReads(t *testing.T) {
	t.Parallel()
	bucket, tile := &fakeBucket{}, getID(0).GetDataTile(200)
	bucket.size.Store(2 * ct.SegmentSize)
	c := startArchivingCluster(t, 3, 2, bucket, func() error { return nil })
	for _, node := range c.nodes {
		node.waitForArchivedCount(1)
	}
	bucket.deleteObject(tile.Path())
	c.nodes[0].stop()
	c.nodes[0].start()
	isReported := func() bool {
		return strings.Contains(strings.Join(c.nodes[0].store.GetArchiveStatus().Damage, ""), tile.Path())
	}
	testutil.WaitUntil(t, waitTimeout, "the scrub reports the tile", isReported)
	bucket.objects.Clear()
	testutil.WaitUntil(t, waitTimeout, "the report ends", func() bool { return !isReported() })
}

// startWithStaleDisks starts a cluster without a mirror. All nodes but the first have an archived copy, as
// from an old snapshot, and no space for its data tiles.
func startWithStaleDisks(t *testing.T, nodeCount int) *testCluster {
	c := newTestCluster(t, nodeCount)
	c.sealedSize.Store(ct.SegmentSize)
	writeCopies(0, c.nodes...)
	complete := testutil.Must(segment.NewReader(bytes.NewReader(getSegmentFile(t, 0)), getID(0)))
	for _, node := range c.nodes[1:] {
		file := testutil.Must(os.Create(node.getPath(getID(0))))
		require.NoError(t, errors.Join(complete.WriteArchived(file, func(ct.Tile, segment.TileDigest) error { return nil }), file.Close()))
	}
	c.configure = func(options *storage.Options) { options.ReserveBytes, options.RepairDelay = 1<<60, time.Hour }
	c.startAll()
	for _, node := range c.nodes {
		node.waitUntilCataloged()
	}
	return c
}

func TestArchivedCopiesDoNotReplaceACompleteOne(t *testing.T) {
	t.Parallel()
	c := startWithStaleDisks(t, 4)
	_, err := storagepb.NewSegmentsClient(c.nodes[1].Pool.Conn("n1", peer.Repair)).Remove(t.Context(), &storagepb.RemoveRequest{
		Segment: storagepb.EncodeID(getID(0)), RetainedHolders: []string{"n2", "n3", "n4"},
	})
	require.Error(t, err)
	require.True(t, c.nodes[0].holds(0))
}

func TestArchivedCopyWithoutAMirrorIsRestoredFromAPeer(t *testing.T) {
	t.Parallel()
	c := startWithStaleDisks(t, 3)
	stale := c.nodes[1]
	stale.waitForArchiveProblem("cannot be restored")
	require.Contains(t, strings.Join(stale.store.Unverified(), ""), "the local data tiles of 1 segments")
	checkTile(t, stale.store, getID(0).GetDataTile(3))

	stale.stop()
	c.configure = func(*storage.Options) {}
	stale.start()
	testutil.WaitUntil(t, waitTimeout, "the node is ready", func() bool { return len(stale.store.Unverified()) == 0 })
	require.True(t, stale.holds(0))
}

func TestMinimumAgeDecidesInBothDirections(t *testing.T) {
	t.Parallel()
	bucket := &fakeBucket{}
	bucket.size.Store(ct.SegmentSize)
	c := startArchivingCluster(t, 3, 3, bucket, func() error { return nil })
	node := c.nodes[0]
	node.waitForArchivedCount(1)
	require.True(t, node.holds(1), "the bucket's checkpoint does not cover segment 1")

	// The log's first entry becomes old in an hour.
	policy := archive.Policy{IsEnabled: true, MinAge: time.Since(time.UnixMilli(1_800_000_000_000)) + time.Hour}
	restartNode := func() {
		c.configure = func(options *storage.Options) {
			options.Archive = archive.Settings{Policy: policy, Bucket: bucket, CheckAgreement: func() error { return nil }}
		}
		node.stop()
		node.start()
	}
	restartNode()
	testutil.WaitUntil(t, waitTimeout, "segment 0 is restored", func() bool { return node.holds(0) })

	policy.MinAge -= 2 * time.Hour
	bucket.size.Store(3 * ct.SegmentSize)
	restartNode()
	node.waitForArchivedCount(3)
}
