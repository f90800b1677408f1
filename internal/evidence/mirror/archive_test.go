package mirror

import (
	"context"
	"io"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/paged"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
	"navarretrust.example/tilelog/internal/storage/archive"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/testkit/harness/s3"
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

func TestRangesOfObjects(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.newUploader().Upload(t.Context(), f.growLog(1)))
	server := httptest.NewServer(new(s3.MemoryServer))
	defer server.Close()
	bucket, err := OpenBucket(config.Mirror{Endpoint: server.URL, Region: "test", Bucket: "bucket", CredentialsFile: f.credentialsFile})
	require.NoError(t, err)
	readRange := func(path string, offset, maxLength int64) (content []byte, err error) {
		err = bucket.ReadRange(t.Context(), tilestest.Shard, path, offset, maxLength, func(input io.Reader, length int64) (err error) {
			content, err = io.ReadAll(input)
			require.Len(t, content, int(length))
			return err
		})
		return content, err
	}
	require.NoError(t, bucket.WriteObject(t.Context(), tilestest.Shard, "object", []byte("012345")))
	for bounds, expected := range map[[2]int64]string{{0, 100}: "012345", {0, 1}: "0", {2, 3}: "234", {4, 100}: "45", {6, 1}: ""} {
		content, err := readRange("object", bounds[0], bounds[1])
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
	_, err = readRange("absent", 0, 1)
	require.ErrorIs(t, err, archive.ErrNoObject)

	_, err = f.bucket.ReadSize(t.Context(), tilestest.NewLog(t).Signer.Log)
	require.Error(t, err, "the checkpoint of another key")
}
