package storage_test

import (
	"math"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestSealingContinuesWithOneNodeDownWhichCatchesUp(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	cluster.startAll()
	cluster.nodes[2].wipe()
	for _, node := range cluster.nodes[:2] {
		node.replica.published.Store(3*ct.SegmentSize - 1)
	}
	for _, node := range cluster.nodes[:2] {
		node.waitUntilTrimmed(2 * ct.SegmentSize)
		if len(cluster.listHolders(0)) != 2 || len(cluster.listHolders(1)) != 2 {
			t.Fatalf("node %s trimmed before both survivors held both segments", node.Name)
		}
	}
	cluster.nodes[2].start()
	cluster.waitForCopies(0, 3)
	cluster.waitForCopies(1, 3)
}

func TestWALIsNotTrimmedOnTheCatalogAlone(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	writeCopies(0, cluster.nodes...)
	cluster.startAll()
	survivor, second := cluster.nodes[0], cluster.nodes[1]
	for _, node := range cluster.nodes[1:] {
		node.stop()
		node.updateRow(func(row *topology.Node) { row.State = topology.StateReady })
	}
	cluster.publish(ct.SegmentSize)
	checkNotTrimmed := func(condition string) {
		time.Sleep(observationPeriod)
		if base, _ := survivor.replica.Bounds(); base != 0 {
			t.Fatalf("WAL was trimmed to %d with %s", base, condition)
		}
	}
	checkNotTrimmed("one reachable copy")

	second.updateRow(func(row *topology.Node) { row.Host = survivor.Host })
	second.start()
	checkNotTrimmed("two copies on one host")

	cluster.nodes[2].start()
	survivor.waitUntilTrimmed(ct.SegmentSize)
}

func TestCorruptWALIsNotSealed(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	for _, node := range cluster.nodes {
		node.replica.isCorrupt = node != cluster.nodes[0]
	}
	cluster.startAll()
	cluster.nodes[1].replica.published.Store(ct.SegmentSize)
	cluster.nodes[2].replica.published.Store(ct.SegmentSize)
	testutil.WaitUntil(t, waitTimeout, "a corrupt WAL has been read twice", func() bool {
		return max(cluster.nodes[1].replica.readCount.Load(), cluster.nodes[2].replica.readCount.Load()) > 2*ct.TileWidth+2 // A build reads two timestamps, and each tile twice.
	})
	for _, node := range cluster.nodes {
		if _, err := os.Stat(node.getPath(getID(0))); err == nil {
			t.Fatalf("node %s stores a segment that was built from a corrupt WAL", node.Name)
		}
	}
	cluster.publish(ct.SegmentSize)
	cluster.nodes[1].waitUntilTrimmed(ct.SegmentSize)
	cluster.waitForCopies(0, 3)
}

func TestSealingAvoidsNearlyFullDisks(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 6)
	isFull := map[topology.NodeName]bool{"n3": true, "n4": true, "n5": true}
	cluster.configure = func(options *storage.Options) {
		if isFull[options.Name] {
			options.ReserveBytes = math.MaxUint64
		}
	}
	cluster.startAll()
	cluster.publish(ct.SegmentSize)
	for _, node := range cluster.nodes[:3] {
		node.waitUntilTrimmed(ct.SegmentSize)
	}
	cluster.waitForCopies(0, 3)
	for _, node := range cluster.listHolders(0) {
		if isFull[node.Name] {
			t.Errorf("full node %s received a copy", node.Name)
		}
	}
}

func TestBuilderThatIsNotChosenStoresNoCopy(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 4)
	cluster.configure = func(options *storage.Options) {
		options.FirstTransferTimeout, options.RepairDelay = time.Hour, time.Hour
	}
	builder := cluster.nodes[0]
	for _, node := range cluster.nodes[1:] {
		node.updateRow(func(row *topology.Node) { row.FreeBytes = math.MaxInt64 })
	}
	cluster.startAll()
	builder.replica.published.Store(ct.SegmentSize)
	builder.waitUntilTrimmed(ct.SegmentSize)
	testutil.WaitUntil(t, waitTimeout, "the other nodes have copies, and the transient copy is deleted", func() bool {
		return len(testutil.Must(os.ReadDir(builder.directory+"/tmp"))) == 0 && len(cluster.listHolders(0)) >= 3
	})
	require.ElementsMatch(t, cluster.nodes[1:], cluster.listHolders(0))
}
