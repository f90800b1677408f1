package catalog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock/locktest"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// hugeSegmentCount segments have 10^11 entries.
const hugeSegmentCount = 100_000_000_000 / ct.SegmentSize

// newHugeDisk returns a disk with a random share of the segments.
func newHugeDisk(seed uint64, share float64) *fakeDisk {
	disk, random := &fakeDisk{NewInventory()}, rand.New(rand.NewPCG(seed, 0))
	for index := 0.0; index < hugeSegmentCount; index += 1 + random.Float64()*2*(1/share-1) {
		disk.Held.Add(uint32(index))
	}
	return disk
}

// publishWithRetries repeats Publish like a node, whose first call may time out on a busy machine.
func publishWithRetries(t testing.TB, publisher *Publisher) {
	err := publisher.Publish(t.Context())
	for errors.Is(err, context.DeadlineExceeded) {
		err = publisher.Publish(t.Context())
	}
	require.NoError(t, err)
}

func TestRecordsOf100BillionEntriesChangeByOnePage(t *testing.T) {
	etcd, disk := locktest.Start(t).Etcd(), newHugeDisk(1, 0.6)
	// Together, the records exceed the limit of one transaction.
	hugeLogIDs := append([]ct.LogID{{9}, {10}}, logIDs...)
	publisher := NewPublisher(etcd, "n1", hugeLogIDs, disk)
	publishWithRetries(t, publisher)
	publishAll(t, NewPublisher(etcd, "n1-b", logIDs, &fakeDisk{NewInventory()}))

	_, revision := measureCatalog(t, etcd)
	disk.Held.Flip(1_000_000, 1_000_001)
	publishWithRetries(t, publisher)
	written := testutil.Must(etcd.Get(t.Context(), formatKey(logIDs[0], ""), clientv3.WithPrefix(), clientv3.WithMinModRev(revision+1)))
	require.Len(t, written.Kvs, 1)
	require.Less(t, len(written.Kvs[0].Value), 9000)
	require.True(t, testutil.Must(ReadView(t.Context(), etcd, logIDs[0]))["n1"].Equal(disk.Inventory))

	wiped := &fakeDisk{NewInventory()}
	publishWithRetries(t, NewPublisher(etcd, "n1", logIDs[:1], wiped))
	require.True(t, testutil.Must(ReadView(t.Context(), etcd, logIDs[0]))["n1"].Equal(Inventory{Held: roaring.New(), Lost: disk.Held}))

	require.NoError(t, DeleteRecord(t.Context(), etcd, logIDs[0], "n1"))
	require.Len(t, testutil.Must(etcd.Get(t.Context(), formatKey(logIDs[0], ""), clientv3.WithPrefix())).Kvs, 1, "the record of n1-b")
}

func TestViewSpansResponsesAndOmitsIncompleteRecords(t *testing.T) {
	const nodeCount = 50
	etcd, expected := locktest.Start(t).Etcd(), View{}
	for i := range uint64(nodeCount) {
		name, disk := topology.NodeName(fmt.Sprint("n", i)), newHugeDisk(i, 0.001)
		publishWithRetries(t, NewPublisher(etcd, name, logIDs[:1], disk))
		expected[name] = disk.Inventory
	}
	testutil.Must(etcd.Delete(t.Context(), formatKey(logIDs[0], "n1")))
	testutil.Must(etcd.Put(t.Context(), formatPageKey(formatKey(logIDs[0], "n2"), 12), "malformed"))
	view := testutil.Must(ReadView(t.Context(), etcd, logIDs[0]))
	require.Len(t, view, nodeCount-2)
	for name, inventory := range view {
		require.True(t, inventory.Equal(expected[name]), name)
	}
}

func TestRecordOfAnEarlierReleaseIsSplitIntoPages(t *testing.T) {
	etcd, previous := locktest.Start(t).Etcd(), Inventory{Held: roaring.BitmapOf(1, 100_000, 200_000), Lost: roaring.New()}
	testutil.Must(etcd.Put(t.Context(), formatKey(logIDs[0], "n1"), string(testutil.Must(proto.Marshal(previous.Encode())))))
	require.True(t, testutil.Must(ReadView(t.Context(), etcd, logIDs[0]))["n1"].Equal(previous))
	publishWithRetries(t, NewPublisher(etcd, "n1", logIDs[:1], &fakeDisk{Inventory{Held: roaring.BitmapOf(1, 100_000), Lost: roaring.New()}}))
	require.True(t, testutil.Must(ReadView(t.Context(), etcd, logIDs[0]))["n1"].Equal(Inventory{Held: roaring.BitmapOf(1, 100_000), Lost: roaring.BitmapOf(200_000)}))
}

// BenchmarkHugeCatalog measures one shard of 10^11 entries on five nodes.
func BenchmarkHugeCatalog(b *testing.B) {
	etcd := locktest.Start(b).Etcd()
	var publisher *Publisher
	for i := range uint64(5) {
		publisher = NewPublisher(etcd, topology.NodeName(fmt.Sprint("n", i)), logIDs[:1], newHugeDisk(i, 0.6))
		publishWithRetries(b, publisher)
	}
	b.Run("new copy", func(b *testing.B) {
		for b.Loop() {
			publisher.disk.GetInventory(logIDs[0]).Held.Flip(1_000_000, 1_000_001)
			publishAll(b, publisher)
		}
	})
	b.Run("coordinator", func(b *testing.B) {
		for b.Loop() {
			testutil.Must(ReadView(b.Context(), etcd, logIDs[0]))
		}
	})
}
