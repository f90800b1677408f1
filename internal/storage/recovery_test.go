package storage_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// disableRepair leaves the work to recovery: the coordinator acts at its second
// poll, which then never comes.
func disableRepair(options *storage.Options) { options.RepairDelay = 24 * time.Hour }

// waitForSilentPeers is disableRepair for a test whose late peer must start before the timeout.
func waitForSilentPeers(options *storage.Options) {
	disableRepair(options)
	options.SilentPeerTimeout = 24 * time.Hour
}

// Snapshot all nodes, seal a segment and trim the WAL. Restore the nodes in
// turn, each as soon as the previous one is ready.
func TestSchedule07RestoringNodesInTurnKeepsSealedSegment(t *testing.T) {
	t.Parallel()
	for name, restoresCatalog := range map[string]bool{"current catalog": false, "catalog restored with each node": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t, 3)
			cluster.configure = disableRepair
			cluster.startAll()
			snapshots := make([]string, len(cluster.nodes))
			for i, node := range cluster.nodes {
				snapshots[i] = t.TempDir()
				require.NoError(t, os.CopyFS(snapshots[i], os.DirFS(node.directory)))
			}
			cluster.publish(ct.SegmentSize)
			for _, node := range cluster.nodes {
				node.waitUntilTrimmed(ct.SegmentSize)
			}
			for i, node := range cluster.nodes {
				node.wipe()
				require.NoError(t, os.CopyFS(node.directory, os.DirFS(snapshots[i])))
				if restoresCatalog {
					cluster.wipeCatalog()
				}
				node.start()
				node.waitUntilReady()
				if copyCount := len(cluster.listHolders(0)); copyCount < 2 {
					t.Fatalf("node %s is ready while the segment has %d copies", node.Name, copyCount)
				}
			}
			checkTile(t, cluster.nodes[0].store, getID(0).GetDataTile(7))
		})
	}
}

func TestLossSurvivesRestartsUntilEnoughCopiesAreVerified(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	cluster.configure = disableRepair
	writeCopies(0, cluster.nodes...)
	cluster.startAll()
	wiped := cluster.nodes[0]
	cluster.nodes[1].stop()
	cluster.nodes[2].stop()
	for range 2 {
		wiped.wipe()
		wiped.start()
		wiped.waitUntilBlockedBy(storage.ErrUnavailable.Error())
	}
	cluster.nodes[1].start()
	wiped.waitUntilReady()
	if !wiped.holds(0) {
		t.Fatal("node is ready with a single copy in the cluster")
	}
}

// A cold start empties the catalog, and the nodes return at different times.
func TestColdStartWaitsForPeersBeforePresumingLoss(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 4)
	cluster.configure = waitForSilentPeers
	writeCopies(1, cluster.nodes[1:]...)
	first := cluster.nodes[0]
	cluster.nodes[1].start()
	first.start()
	testutil.WaitUntil(t, waitTimeout, "the node names its silent peers", func() bool {
		return strings.Contains(strings.Join(first.store.Waiting(), ""), "[n3 n4]")
	})
	// Segment 0 has no known copy and segment 1 has one, so n3 may hold the others.
	testutil.WaitUntil(t, waitTimeout, "removing a silent node is reported as unsafe", func() bool {
		remaining, err := first.store.InspectNode(t.Context(), "n3")
		return err == nil && remaining == topology.Redundancy{1, 1}
	})
	cluster.nodes[2].start()
	first.waitUntilReady()
	if first.holds(1) {
		t.Fatal("node copied a segment that it never lost")
	}
}

func TestNodePresumesLossOnceDefaultSilentPeerTimeoutHasPassed(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 4)
	cluster.configure = disableRepair
	writeCopies(0, cluster.nodes[1:]...)
	cluster.nodes[1].start()
	first, startTime := cluster.nodes[0], time.Now()
	first.start()
	first.waitUntilReady()
	if elapsed := time.Since(startTime); elapsed < 10*time.Second {
		t.Fatalf("node waited %v for its silent peers, expected at least 10s", elapsed)
	}
	if !first.holds(0) {
		t.Fatal("node is ready while the segment has a single known copy")
	}
}

func TestLossIsFoundInLargeClusterAfterCatalogIsEmptied(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 20)
	cluster.configure = func(options *storage.Options) {
		disableRepair(options)
		options.LockNeverRollsBack = true
	}
	writeCopies(0, cluster.nodes[:2]...)
	// The holders rank outside the search width, so the coordinator's only poll must find their records.
	for _, holder := range cluster.nodes[:2] {
		holder.start()
		holder.waitUntilCataloged()
	}
	cluster.startAll()
	cluster.sealedSize.Store(ct.SegmentSize)
	stale := cluster.nodes[0]
	stale.wipe()
	cluster.wipeCatalog()
	stale.start()
	stale.waitUntilReady()
	if copyCount := len(cluster.listHolders(0)); copyCount < 2 {
		t.Fatalf("node is ready while the segment has %d copies", copyCount)
	}
}

// After a power cut, one holder returns empty and the other is late.
func TestSealedSegmentThatNoNodeReportsIsPresumedLost(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	cluster.configure = waitForSilentPeers
	cluster.sealedSize.Store(ct.SegmentSize)
	cluster.isWriteSetDown.Store(true)
	stale, holder := cluster.nodes[0], cluster.nodes[2]
	writeCopies(0, holder)
	cluster.nodes[1].start()
	stale.start()
	stale.waitUntilBlockedBy(errWriteSetDown.Error())
	cluster.isWriteSetDown.Store(false)
	stale.waitUntilBlockedBy("[n3]")
	holder.start()
	stale.waitUntilReady()
	if copyCount := len(cluster.listHolders(0)); copyCount < 2 {
		t.Fatalf("node is ready while the segment has %d copies", copyCount)
	}
}

// haltedWriteSet is a write set in which one shard has no recovered majority.
type haltedWriteSet struct {
	storage.WriteSet
	haltedShard ct.ShardName
}

func (w haltedWriteSet) ReadBounds(ctx context.Context, shard ct.ShardName) (sealed, published ct.TreeSize, err error) {
	if shard == w.haltedShard {
		return 0, 0, errWriteSetDown
	}
	return w.WriteSet.ReadBounds(ctx, shard)
}

func TestHaltedShardStopsNeitherScrubbingNorRestoration(t *testing.T) {
	t.Parallel()
	otherLog := &ct.Log{Name: "2026h2", ID: ct.LogID{2}}
	for _, haltedShard := range []ct.ShardName{otherLog.Name, testShard} {
		t.Run(string(haltedShard), func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t, 3)
			cluster.configure = func(options *storage.Options) {
				disableRepair(options)
				options.Logs, options.WriteSet = []*ct.Log{otherLog, testLog}, haltedWriteSet{cluster, haltedShard}
			}
			writeCopies(0, cluster.nodes[1:]...)
			// The checksums are valid, so only a scrubber that reads the published root finds this.
			damaged := cluster.nodes[0]
			damaged.writeFile(getID(0), buildForeignSegment(t))
			for _, node := range slices.Backward(cluster.nodes) {
				node.start()
			}
			cluster.waitForCopies(0, 3)
			testutil.WaitUntil(t, waitTimeout, "the node waits only for the halted shard", func() bool {
				waiting := damaged.store.Waiting()
				require.NotEmpty(t, waiting)
				return len(waiting) == 1 && strings.Contains(waiting[0], string(haltedShard)) && strings.Contains(waiting[0], errWriteSetDown.Error())
			})
		})
	}
}

func TestCopyOfAnotherTreeIsNeitherCountedNorCopiedWithoutTheWriteSet(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 4)
	wiped, intact := cluster.nodes[0], cluster.nodes[1]
	// A fourth running copy would be removed as surplus.
	writeCopies(0, wiped, cluster.nodes[2], cluster.nodes[3])
	cluster.startAll()
	cluster.isWriteSetDown.Store(true)
	intact.stop()
	writeCopies(0, intact)
	foreign := buildForeignSegment(t)
	for _, node := range cluster.nodes[2:] {
		node.stop()
		node.writeFile(getID(0), foreign)
		node.start()
	}
	require.NoError(t, os.Remove(wiped.getPath(getID(0))))
	for _, report := range wiped.store.VerifyCopies(t.Context(), getID(0), getRoot(t, 0)) {
		if report.Err == nil {
			t.Fatalf("node %s reported a verified copy", report.Node)
		}
	}
	requireNoCopy := func() {
		time.Sleep(observationPeriod)
		for _, node := range cluster.nodes[2:] {
			_, err := os.Stat(node.getPath(getID(0)))
			require.NoError(t, err) // The foreign copies must still be on offer.
		}
		if _, err := os.Stat(wiped.getPath(getID(0))); err == nil || len(wiped.store.Waiting()) == 0 {
			t.Fatalf("node accepted an unverified copy (Stat error %v)", err)
		}
	}
	wiped.waitUntilBlockedBy(errWriteSetDown.Error())
	requireNoCopy()
	wiped.wipe()
	wiped.start()
	requireNoCopy()
	cluster.isWriteSetDown.Store(false)
	intact.start()
	wiped.waitUntilReady()
	cluster.waitForCopies(0, 3)
}

func TestCorruptCopyIsNotServedAndIsReplaced(t *testing.T) {
	t.Parallel()
	tile := getID(0).GetDataTile(200)
	for name, damage := range map[string]func(*testNode){
		"bit flip":  func(node *testNode) { node.corruptTile(tile) },
		"truncated": func(node *testNode) { require.NoError(node.cluster.t, os.Truncate(node.getPath(getID(0)), 10_000)) },
		"deleted":   func(node *testNode) { require.NoError(node.cluster.t, os.Remove(node.getPath(getID(0)))) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t, 3)
			writeCopies(0, cluster.nodes...)
			cluster.startAll()
			cluster.etcd.isDown.Store(true)
			damage(cluster.nodes[0])
			checkTile(t, cluster.nodes[0].store, tile)
			cluster.waitForCopies(0, 3)
			cluster.nodes[0].waitUntilReady()
		})
	}
}

func TestSegmentIsSalvagedFromThreeDamagedCopies(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	writeCopies(0, cluster.nodes...)
	for position, node := range cluster.nodes {
		node.corruptTile(getID(0).GetDataTile(position))
	}
	cluster.startAll()
	cluster.waitForCopies(0, 3)
}

func TestFileOfNewerVersionIsLeftUntouched(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	newer := appendChecksum(append([]byte("TLOGSEG\n\x00\x00\x00"), segment.Version+1))
	node := cluster.nodes[0]
	node.writeFile(getID(0), newer)
	writeCopies(0, cluster.nodes[1])
	cluster.startAll()
	cluster.publish(ct.SegmentSize)
	node.waitUntilTrimmed(ct.SegmentSize)
	checkTile(t, node.store, getID(0).GetDataTile(0))
	if actual, err := os.ReadFile(node.getPath(getID(0))); !bytes.Equal(actual, newer) {
		t.Fatalf("file of a newer version now has %d bytes (error %v)", len(actual), err)
	}
}

func appendChecksum(content []byte) []byte {
	return binary.BigEndian.AppendUint32(content, crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli)))
}
