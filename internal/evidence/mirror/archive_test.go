package mirror

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/paged"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
	"navarretrust.example/tilelog/internal/storage/archive"
	"navarretrust.example/tilelog/internal/storage/remote"
)

// lostTileLog has lost the first data tile, which only the bucket had.
type lostTileLog struct{ *tilestest.Log }

func (l lostTileLog) ReadTilePage(ctx context.Context, shard ct.ShardName, tile ct.Tile, offset int) (writeset.TilePage, error) {
	if tile.Kind == ct.DataTile && tile.Index == 0 {
		return writeset.TilePage{}, writeset.ErrSealed
	}
	return l.Log.ReadTilePage(ctx, shard, tile, offset)
}

type lostTileSegments struct{ tiles.Segments }

func (lostTileSegments) OpenTile(ct.ShardName, ct.Tile) paged.Reader {
	return func(context.Context) ([]byte, bool, error) { return nil, false, remote.ErrBucketDamaged }
}

func TestLostTileDoesNotPreventTheRepairOfOthers(t *testing.T) {
	f := newFixture(t)
	const tileCount = 3 * workerCount
	checkpoint := f.growLog(tileCount * ct.TileWidth)
	require.NoError(t, f.newUploader().Upload(t.Context(), checkpoint))
	first := ct.Tile{Kind: ct.DataTile, Width: ct.TileWidth}
	f.mutex.Lock()
	for tile := first; tile.Index < tileCount; tile.Index++ {
		delete(f.objects, tile.Path())
	}
	f.mutex.Unlock()

	reader := tiles.NewReader(tiles.Options{Logs: []*ct.Log{f.Signer.Log}, WriteSet: lostTileLog{f.Log}, Segments: lostTileSegments{}})
	_, err := f.bucket.OpenShard(f.Signer, reader).RepairTiles(t.Context(), checkpoint, first)
	require.ErrorIs(t, err, remote.ErrBucketDamaged)
	for tile := first; tile.Index < tileCount; tile.Index++ {
		require.Equal(t, tile != first, f.getObject(tile.Path()) != nil, tile.Path())
	}
}

func TestAbsentAndOverlongObjectsAreNoDataTiles(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.newUploader().Upload(t.Context(), f.growLog(ct.TileWidth)))
	tile := ct.Tile{Kind: ct.DataTile, Width: ct.TileWidth}
	stored := f.getObject(tile.Path())
	content, err := f.bucket.ReadDataTile(t.Context(), tilestest.Shard, tile, int64(len(stored)))
	require.NoError(t, err)
	require.Equal(t, stored, content)
	_, err = f.bucket.ReadDataTile(t.Context(), tilestest.Shard, tile, int64(len(stored))-1)
	require.ErrorIs(t, err, archive.ErrNoTile)
	tile.Index++
	_, err = f.bucket.ReadDataTile(t.Context(), tilestest.Shard, tile, int64(len(stored)))
	require.ErrorIs(t, err, archive.ErrNoTile)

	_, err = f.bucket.ReadSize(t.Context(), tilestest.NewLog(t).Signer.Log)
	require.Error(t, err, "the checkpoint of another key")
}
