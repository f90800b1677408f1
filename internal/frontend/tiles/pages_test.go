package tiles_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/paged"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestLargeTileHasTheSameBytesBeforeDuringAndAfterSealing(t *testing.T) {
	const entryBytes = 30_000
	log := tilestest.NewLog(t)
	log.AppendRandomEntries(ct.TileWidth, entryBytes)
	log.GrowTo(ct.SegmentSize)
	checkPages := func(tile ct.Tile, readPage paged.Reader) {
		var actual []byte
		for isLast := false; !isLast; {
			var page []byte
			var err error
			page, isLast, err = readPage(t.Context())
			require.NoError(t, err)
			require.LessOrEqual(t, len(page), segment.PageBytes)
			actual = append(actual, page...)
		}
		require.True(t, bytes.Equal(segment.CompressTile(log.BuildTile(tile)), actual), tile.Path())
	}
	begun := map[ct.Tile]paged.Reader{}
	for _, width := range []int{1, 70, 71, ct.TileWidth - 1, ct.TileWidth} {
		tile := ct.Tile{Kind: ct.DataTile, Width: width}
		checkPages(tile, log.NewReader().OpenTile(shard, tile))
		readPage := log.NewReader().OpenTile(shard, tile)
		page, isLast, err := readPage(t.Context())
		require.NoError(t, err)
		begun[tile] = paged.Prepend(page, isLast, readPage)
	}
	log.SealSegments()
	for tile, readPage := range begun {
		checkPages(tile, readPage)
		checkPages(tile, log.NewReader().OpenTile(shard, tile))
		entry := testutil.Must(log.NewReader().ReadEntry(t.Context(), shard, ct.LeafIndex(tile.Width-1)))
		require.True(t, bytes.Equal(log.GetLeaf(tile.Width-1).Bytes(), entry), "entry %d", tile.Width-1)
	}
}
