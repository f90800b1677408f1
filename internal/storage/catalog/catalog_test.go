package catalog

import (
	"errors"
	"fmt"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock/locktest"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

// Eight logs of a billion entries have 122,072 segments.
const segmentsPerLog = 15259

var logIDs = []ct.LogID{{1}, {2}, {3}, {4}, {5}, {6}, {7}, {8}}

// fakeDisk has one inventory for all logs.
type fakeDisk struct{ Inventory }

func (d *fakeDisk) GetInventory(ct.LogID) Inventory { return d.Inventory }

func (d *fakeDisk) MarkMissingAsLost(_ ct.LogID, previous Inventory) {
	d.Lost = roaring.AndNot(roaring.Or(previous.Held, previous.Lost), d.Held)
}

// newPublishers returns nodes n0, n1 and so on, with three copies of each segment.
func newPublishers(etcd clientv3.KV, nodeCount int) []*Publisher {
	publishers := make([]*Publisher, nodeCount)
	for i := range publishers {
		publishers[i] = NewPublisher(etcd, topology.NodeName(fmt.Sprint("n", i)), logIDs, &fakeDisk{NewInventory()})
	}
	for copyIndex := range 3 * segmentsPerLog {
		publishers[copyIndex%nodeCount].disk.GetInventory(logIDs[0]).Held.AddInt(copyIndex / 3)
	}
	return publishers
}

func publishAll(t testing.TB, publishers ...*Publisher) {
	t.Helper()
	var group errgroup.Group
	group.SetLimit(32)
	for _, publisher := range publishers {
		group.Go(func() error { return publisher.Publish(t.Context()) })
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
}

func measureCatalog(t testing.TB, etcd clientv3.KV) (byteCount int, revision int64) {
	t.Helper()
	response, err := etcd.Get(t.Context(), "/segments/", clientv3.WithPrefix())
	if err != nil {
		t.Fatal(err)
	}
	for _, record := range response.Kvs {
		byteCount += len(record.Key) + len(record.Value)
	}
	return byteCount, response.Header.Revision
}

func TestCatalogOf122000SegmentsIsRebuiltFromInventories(t *testing.T) {
	etcd := locktest.Start(t).Etcd()
	publishers := newPublishers(etcd, 9)
	for _, fault := range []clientv3.Op{
		clientv3.OpDelete("/segments/", clientv3.WithPrefix()),
		clientv3.OpPut(formatKey(logIDs[0], "n0"), "malformed"),
	} {
		publishAll(t, publishers...)
		if _, err := etcd.Do(t.Context(), fault); err != nil {
			t.Fatal(err)
		}
		publishAll(t, publishers...)
		for _, logID := range logIDs {
			view, err := ReadView(t.Context(), etcd, logID)
			if err != nil {
				t.Fatal(err)
			}
			for index := range ct.SegmentIndex(segmentsPerLog) {
				if names := view.FindHolders(index); len(names) != 3 {
					t.Fatalf("segment %d has holders %v, expected 3", index, names)
				}
			}
		}
	}
	byteCount, revision := measureCatalog(t, etcd)
	publishAll(t, publishers...)
	if _, nextRevision := measureCatalog(t, etcd); nextRevision != revision || byteCount > 1<<20 {
		t.Fatalf("catalog has %d bytes (limit 1 MiB), and unchanged nodes wrote %d revisions", byteCount, nextRevision-revision)
	}

	held := publishers[0].disk.GetInventory(logIDs[0]).Held
	for restart := range 2 {
		wiped := &fakeDisk{NewInventory()}
		publishAll(t, NewPublisher(etcd, "n0", logIDs, wiped))
		if !wiped.Lost.Equals(held) {
			t.Fatalf("restart %d found %d lost segments, expected %d", restart, wiped.Lost.GetCardinality(), held.GetCardinality())
		}
	}
}

func TestRecordOfNewerVersionIsLeftUntouched(t *testing.T) {
	etcd := locktest.Start(t).Etcd()
	response, err := etcd.Put(t.Context(), formatKey(logIDs[0], "n0"), "\x08\x02")
	if err != nil {
		t.Fatal(err)
	}
	err = newPublishers(etcd, 3)[0].Publish(t.Context())
	if _, revision := measureCatalog(t, etcd); !errors.Is(err, ErrVersion) || revision != response.Header.Revision {
		t.Fatalf("Publish returned %v and wrote %d revisions, expected ErrVersion and none", err, revision-response.Header.Revision)
	}
}

func FuzzParseInventory(f *testing.F) {
	f.Add(encodeBitmap(roaring.BitmapOf(1, 2, 3, 4, 5, 70000)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		inventory, err := ParseInventory(&storagepb.Inventory{Held: encoded, Lost: encoded})
		if err != nil {
			return
		}
		if again, err := ParseInventory(inventory.Encode()); err != nil || !again.Equal(inventory) {
			t.Fatalf("accepted inventory does not survive encoding, error %v", err)
		}
	})
}

// BenchmarkCatalog measures the two periodic requests at 122,072 segments.
func BenchmarkCatalog(b *testing.B) {
	for _, nodeCount := range []int{3, 9, 3000} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			etcd := locktest.Start(b).Etcd()
			publishers := newPublishers(etcd, nodeCount)
			publishAll(b, publishers...)
			byteCount, _ := measureCatalog(b, etcd)
			b.Run("node", func(b *testing.B) {
				for b.Loop() {
					publishAll(b, publishers[0])
				}
				b.ReportMetric(float64(byteCount), "catalog-bytes")
			})
			b.Run("coordinator", func(b *testing.B) {
				for b.Loop() {
					if _, err := ReadView(b.Context(), etcd, logIDs[0]); err != nil {
						b.Fatal(err)
					}
				}
			})
		})
	}
}
