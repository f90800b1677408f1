package tiles_test

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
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
		require.True(t, bytes.Equal(segment.CompressTile(log.BuildTile(tile)), joinBoundedPages(t, readPage)), tile.Path())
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

func TestCompressedPagesAreBoundedAtAnyRatio(t *testing.T) {
	random := make([]byte, 2*segment.PageBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	// The first expands, and two pages of the second compress to slightly more than one.
	for _, content := range [][]byte{random, hex.AppendEncode(nil, random)} {
		readPage := tilestest.NewLog(t).NewReader().CompressPages(paged.Prepend(content, true, nil).LimitPages(segment.PageBytes))
		require.True(t, bytes.Equal(segment.CompressTile(content), joinBoundedPages(t, readPage)))
	}
}

func joinBoundedPages(t *testing.T, readPage paged.Reader) (content []byte) {
	for {
		page, isLast, err := readPage(t.Context())
		require.NoError(t, err)
		require.LessOrEqual(t, len(page), segment.PageBytes)
		if content = append(content, page...); isLast {
			return content
		}
	}
}
