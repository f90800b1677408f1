package replica

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
)

func TestRestartedMemberServesOnlyWhatACommittedRootCovers(t *testing.T) {
	f := newFixture(t, 0)
	f.appendEntries(10)
	committed := f.head.TreeHead
	f.appendEntries(5)
	f.reopen()
	otherTree, longerTree := ct.TreeHead{Size: 15, Root: committed.Root}, ct.TreeHead{Size: 16, Root: f.head.Root}
	for _, kind := range []ct.TileKind{ct.DataTile, ct.HashTile} {
		for width := 1; width <= 16; width++ {
			tile := ct.Tile{Kind: kind, Width: width}
			_, _, err := f.replica.ReadTilePage(nil, tile, 0, 1, []ct.TreeHead{{}, otherTree, longerTree})
			require.ErrorIs(t, err, ErrUnpublished, tile.Path())
			_, _, err = f.replica.ReadTilePage(nil, tile, 0, 1, []ct.TreeHead{otherTree, committed})
			require.Equal(t, width <= 10, err == nil, "%s: error %v", tile.Path(), err)
		}
	}
	page, endOffset, err := f.replica.ReadTilePage(nil, ct.Tile{Kind: ct.DataTile, Width: 10}, 4, len(f.entries[4])+1, []ct.TreeHead{committed})
	require.NoError(t, err)
	require.Equal(t, 6, endOffset)
	require.Equal(t, bytes.Join(f.entries[4:6], nil), page)
}
