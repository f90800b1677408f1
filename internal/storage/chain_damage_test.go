package storage_test

import (
	"bytes"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// The leaf hash covers neither the chain nor the precertificate, so this copy has the log's root.
func TestChainThatWasDamagedBeforeItsChecksumIsNotServed(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	node, damagedTile := cluster.nodes[0], getID(0).GetDataTile(0)
	expected := testutil.Must(testContent.ReadTile(damagedTile))
	damaged := damageChain(t, expected)

	writeCopies(0, cluster.nodes...)
	file := testutil.Must(os.Create(node.getPath(getID(0))))
	defer file.Close()
	_, err := segment.Build(file, getID(0), func(tile ct.Tile) ([]byte, error) {
		if tile == damagedTile {
			return damaged, nil
		}
		return testContent.ReadTile(tile)
	})
	require.NoError(t, err)
	cluster.startAll()
	node.waitUntilVerified()
	// A slow local read is hedged, so some reads return an intact copy.
	readCount := 0
	testutil.ExpectFailure(t, func(check require.TestingT) {
		for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			if compressed, err := node.store.ReadTile(t.Context(), testShard, damagedTile); err == nil {
				readCount++
				actual := testutil.Must(segment.DecompressTile(compressed))
				require.True(check, bytes.Equal(expected, actual), "%s differs from the log's content", damagedTile.Path())
			}
		}
	})
	require.Positive(t, readCount)
}

// damageChain changes the first entry of a data tile, but not its leaf hash.
func damageChain(t *testing.T, tile []byte) []byte {
	leaf, otherLeaves, err := ct.CutLeaf(tile)
	require.NoError(t, err)
	entry := leaf.Entry()
	entry.Chain = []ct.Fingerprint{{1}}
	damagedLeaf := testutil.Must(entry.Encode())
	damagedLeaf.Assign(leaf.Index(), leaf.Timestamp())
	require.Equal(t, leaf.Hash(), damagedLeaf.Hash())
	return slices.Concat(damagedLeaf.Bytes(), otherLeaves)
}

// damagingReplica returns damaged for one read of tile.
type damagingReplica struct {
	storage.Replica
	tile    ct.Tile
	damaged *atomic.Pointer[[]byte]
}

func (r damagingReplica) ReadDataPage(buffer []byte, tile ct.Tile, offset, pageBytes int) ([]byte, int, error) {
	if tile == r.tile && pageBytes == segment.PageBytes {
		if damaged := r.damaged.Swap(nil); damaged != nil {
			return *damaged, tile.Width, nil
		}
	}
	return r.Replica.ReadDataPage(buffer, tile, offset, pageBytes)
}

// Each read verifies the previous page, so the last page needs a separate check.
func TestChainThatIsDamagedDuringSealingIsNotStored(t *testing.T) {
	t.Parallel()
	for name, position := range map[string]int{"first tile": 0, "last tile": ct.TileWidth - 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, tile := newTestCluster(t, 3), getID(0).GetDataTile(position)
			expected := testutil.Must(testContent.ReadTile(tile))
			var damaged atomic.Pointer[[]byte]
			damaged.Store(new(damageChain(t, expected)))
			cluster.configure = func(options *storage.Options) {
				replica := damagingReplica{options.GetReplica(testShard), tile, &damaged}
				options.GetReplica = func(ct.ShardName) storage.Replica { return replica }
			}
			cluster.startAll()
			cluster.publish(ct.SegmentSize)
			cluster.waitForCopies(0, 3)
			require.Nil(t, damaged.Load())
			for _, node := range cluster.nodes {
				checkTile(t, node.store, tile)
			}
		})
	}
}
