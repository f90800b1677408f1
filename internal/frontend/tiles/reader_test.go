package tiles_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"sync"
	"testing"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
)

const shard = tilestest.Shard

// checkTile decompresses with the standard library, as monitors do.
func checkTile(t *testing.T, log *tilestest.Log, reader *tiles.Reader, tile ct.Tile) {
	t.Helper()
	actual, err := reader.ReadTile(t.Context(), shard, tile)
	if err == nil && tile.Kind == ct.DataTile {
		var decompressor *gzip.Reader
		if decompressor, err = gzip.NewReader(bytes.NewReader(actual)); err == nil {
			actual, err = io.ReadAll(decompressor)
		}
	}
	if err != nil || !bytes.Equal(actual, log.BuildTile(tile)) {
		t.Errorf("%s: wrong content (%d bytes), error %v", tile.Path(), len(actual), err)
	}
}

func TestEveryWidthBeforeAndAfterSealing(t *testing.T) {
	const size = 2*ct.SegmentSize + 3*ct.TileWidth + 17
	log := tilestest.NewLog(t)
	log.GrowTo(size)
	for range 2 {
		reader := log.NewReader()
		for _, tile := range []ct.Tile{
			{Kind: ct.DataTile, Index: 511}, {Kind: ct.DataTile, Index: 512}, {Kind: ct.DataTile, Index: 515},
			{}, {Index: 511}, {Index: 515}, {Level: 1, Index: 1}, {Level: 1, Index: 2}, {Level: 2},
		} {
			for tile.Width = 1; tile.Width <= ct.TileWidth && tile.End() <= size; tile.Width++ {
				checkTile(t, log, reader, tile)
			}
			if err := reader.CheckExistence(t.Context(), shard, tile.Full()); errors.Is(err, tiles.ErrNotFound) != (tile.Full().End() > size) {
				t.Errorf("%s at size %d: CheckExistence returned %v", tile.Full().Path(), size, err)
			}
		}
		log.SealSegments()
	}
}

func TestConcurrentReadersFetchEachTileOnce(t *testing.T) {
	log := tilestest.NewLog(t)
	log.GrowTo(ct.TileWidth + 100)
	reader := log.NewReader()
	var group sync.WaitGroup
	for range 50 {
		group.Go(func() {
			for _, kind := range []ct.TileKind{ct.DataTile, ct.HashTile} {
				checkTile(t, log, reader, ct.Tile{Kind: kind, Width: ct.TileWidth})
				checkTile(t, log, reader, ct.Tile{Kind: kind, Index: 1, Width: 100})
			}
		})
	}
	group.Wait()
	if reads := log.TileReads.Load(); reads != 4 {
		t.Errorf("fetched %d tiles, expected 4", reads)
	}
}

func TestCommittedTilesWithoutMajority(t *testing.T) {
	log := tilestest.NewLog(t)
	log.GrowTo(ct.SegmentSize + 10)
	log.SealSegments()
	log.HasNoMajority.Store(true)
	log.IsLatestUnknown.Store(true)
	reader := log.NewReader()
	checkTile(t, log, reader, ct.Tile{Kind: ct.DataTile, Width: ct.TileWidth})
	checkTile(t, log, reader, ct.Tile{Kind: ct.DataTile, Index: 256, Width: 10})

	log.AreSegmentsDown.Store(true)
	for _, tile := range []ct.Tile{{Index: 256, Width: 11}, {Index: 1, Width: ct.TileWidth}} {
		existenceErr := reader.CheckExistence(t.Context(), shard, tile)
		if _, err := reader.ReadTile(t.Context(), shard, tile); existenceErr != nil || err == nil || errors.Is(err, tiles.ErrNotFound) {
			t.Errorf("%s: errors are %v and %v, expected nil and a transient error", tile.Path(), existenceErr, err)
		}
	}
}
