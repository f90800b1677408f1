package storage_test

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// The leaf hash covers neither the chain nor the precertificate, so this copy has the log's root.
func TestChainThatWasDamagedBeforeItsChecksumIsNotServed(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	node, damagedTile := cluster.nodes[0], getID(0).GetDataTile(0)
	expected := testutil.Must(testContent.ReadTile(damagedTile))
	leaf, otherLeaves, err := ct.CutLeaf(expected)
	require.NoError(t, err)
	entry := leaf.Entry()
	entry.Chain = []ct.Fingerprint{{1}}
	damagedLeaf := testutil.Must(entry.Encode())
	damagedLeaf.Assign(leaf.Index(), leaf.Timestamp())
	require.Equal(t, leaf.Hash(), damagedLeaf.Hash())

	writeCopies(0, cluster.nodes...)
	file := testutil.Must(os.Create(node.getPath(getID(0))))
	defer file.Close()
	_, err = segment.Build(file, getID(0), func(tile ct.Tile) ([]byte, error) {
		if tile == damagedTile {
			return slices.Concat(damagedLeaf.Bytes(), otherLeaves), nil
		}
		return testContent.ReadTile(tile)
	})
	require.NoError(t, err)
	cluster.startAll()
	node.waitUntilVerified()
	actual := testutil.Must(segment.DecompressTile(testutil.Must(node.store.ReadTile(t.Context(), testShard, damagedTile))))
	testutil.ExpectFailure(t, func(t require.TestingT) {
		require.True(t, bytes.Equal(expected, actual), "%s differs from the log's content", damagedTile.Path())
	})
}
