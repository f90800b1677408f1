package tiles_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestOldTileIsCachedFromItsSecondRequest(t *testing.T) {
	log := tilestest.NewLog(t)
	log.GrowTo(2*ct.SegmentSize + 1)
	tile := ct.Tile{Kind: ct.DataTile, Width: ct.TileWidth}
	expected := segment.CompressTile(log.BuildTile(tile))
	unsealed := testutil.Must(log.NewReader().ReadUnpopularTile(t.Context(), shard, tile, time.Minute))
	require.Equal(t, segment.NewExtent(expected, false), unsealed, "the write set shares its bytes")

	log.SealSegments()
	log.TileReads.Store(0)
	reader := log.NewReader()
	require.Equal(t, segment.NewExtent(expected, true), testutil.Must(reader.ReadUnpopularTile(t.Context(), shard, tile, time.Minute)))
	for range 10 {
		require.Zero(t, testutil.Must(reader.ReadUnpopularTile(t.Context(), shard, tile, time.Minute)))
		checkTile(t, log, reader, tile)
	}
	require.EqualValues(t, 2, log.TileReads.Load())

	tile.Index = 2*ct.TileWidth - 1
	require.Zero(t, testutil.Must(reader.ReadUnpopularTile(t.Context(), shard, tile, time.Minute)), "a recent tile is cached at once")
}
