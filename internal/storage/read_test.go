package storage_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/segment"
)

func TestAnyNodeReadsWhileTheLockIsDown(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 6)
	writeCopies(1, cluster.nodes[3:]...)
	cluster.etcd.isDown.Store(true)
	stores := []*storage.Store{cluster.openClient(topology.RoleRead)}
	for _, node := range cluster.nodes[:4] {
		node.start()
		stores = append(stores, node.store)
	}
	reader, err := segment.NewReader(bytes.NewReader(getSegmentFile(t, 1)), getID(1))
	require.NoError(t, err)
	keyRange := segment.KeyRange{First: 0x1280, Last: 0x147f}
	expectedKeys, err := reader.ReadKeys(keyRange)
	require.NoError(t, err)

	for _, store := range stores {
		checkTile(t, store, getID(1).GetDataTile(255))
		checkTile(t, store, ct.Tile{Level: 0, Index: 256, Width: ct.TileWidth})
		keys, err := store.ReadKeys(t.Context(), testShard, 1, keyRange)
		if err != nil || !slices.Equal(keys, expectedKeys) {
			t.Fatalf("ReadKeys returned %d keys and error %v, expected %d keys", len(keys), err, len(expectedKeys))
		}
		if _, err := store.ReadTile(t.Context(), testShard, getID(2).GetDataTile(0)); !errors.Is(err, storage.ErrUnavailable) {
			t.Fatalf("reading an absent segment returned %v, expected ErrUnavailable", err)
		}
	}
	checkTile(t, stores[0], ct.Tile{Level: 1, Index: 1, Width: ct.TileWidth})
}

func TestReadsAreHedgedAroundAStalledReplica(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	writeCopies(0, cluster.nodes...)
	cluster.startAll()
	pool := &stallingPool{Pool: cluster.peers.Add("reader", topology.RoleRead).Pool, stalledNode: "n1"}
	options := cluster.getClientOptions(nil)
	options.Pool = pool
	store, err := storage.Open(options)
	require.NoError(t, err)
	const readCount = 200
	for position := range readCount {
		checkTile(t, store, getID(0).GetDataTile(position))
	}
	if count := pool.stalledCount.Load(); count == 0 || count > readCount/10 {
		t.Fatalf("%d of %d reads went to the stalled node, expected at least one and then avoidance", count, readCount)
	}
}
