package mirror

import (
	"fmt"
	"io"
	"maps"
	"net/url"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
)

func (f *fixture) deleteObjects(paths ...string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, path := range paths {
		delete(f.objects, path)
	}
}

func (f *fixture) listPaths() []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Sorted(maps.Keys(f.objects))
}

// The objects are deleted in key order, and the refill overtakes the deletion.
func TestGraduallyEmptiedBucketIsRefilled(t *testing.T) {
	f := newFixture(t)
	uploader, checkpoint := f.newUploader(), f.growLog(600)
	uploader.stepSize = ct.TileWidth // The bucket gets a progress record, like that of a large log.
	require.NoError(t, uploader.Upload(t.Context(), checkpoint))
	paths := f.listPaths()
	firstTileIndex := slices.Index(paths, "tile/0/000")
	require.Subset(t, paths[:firstTileIndex], []string{ct.CheckpointPath, progressPath})
	f.deleteObjects(paths[:firstTileIndex]...)
	uploader.stepSize = ct.TileWidth
	require.NoError(t, uploader.Upload(t.Context(), checkpoint))
	require.True(t, uploader.TakeRegression())
	f.deleteObjects(paths[firstTileIndex:]...)

	uploader, checkpoint = f.newUploader(), f.growLog(900)
	require.NoError(t, uploader.Upload(t.Context(), checkpoint))
	require.Equal(t, string(checkpoint.Note), string(f.getObject(ct.CheckpointPath)))
	require.Equal(t, 4, f.repairAllTiles(uploader, checkpoint))
	f.requireComplete(checkpoint)

	f.takeWriteCount()
	require.Zero(t, f.repairAllTiles(uploader, checkpoint))
	require.Zero(t, f.takeWriteCount())

	f.deleteObjects("tile/1/000.p/3", "tile/data/003.p/132")
	require.Equal(t, 2, f.repairAllTiles(uploader, checkpoint))
	f.requireComplete(checkpoint)
}

func (f *fixture) repairAllTiles(uploader *Shard, checkpoint ct.Checkpoint) (missingCount int) {
	for firstTile := range IterateTileGroups(checkpoint.Size) {
		count, err := uploader.RepairTiles(f.t.Context(), checkpoint, firstTile)
		require.NoError(f.t, err)
		missingCount += count
	}
	return missingCount
}

// writeListing answers ListObjectsV2 with the delimiter "/". The caller holds f.mutex.
func (f *fixture) writeListing(response io.Writer, query url.Values) {
	fmt.Fprint(response, "<ListBucketResult>")
	for _, objectPath := range slices.Sorted(maps.Keys(f.objects)) {
		if key := "logs/2027h1/" + objectPath; path.Dir(key)+"/" == query.Get("prefix") && key > query.Get("start-after") {
			fmt.Fprintf(response, "<Contents><Key>%s</Key></Contents>", key)
		}
	}
	fmt.Fprint(response, "</ListBucketResult>")
}

func TestTileGroupsBeginEachDirectory(t *testing.T) {
	var paths []string
	for tile := range IterateTileGroups(directoryTileCount*ct.TileWidth + 1) {
		paths = append(paths, tile.Path())
	}
	require.Equal(t, []string{"tile/0/000", "tile/data/000", "tile/0/x001/000", "tile/data/x001/000", "tile/1/000", "tile/2/000"}, paths)
}
