package mirror

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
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
	f.deleteObjects(paths[firstTileIndex:]...)

	uploader, checkpoint = f.newUploader(), f.growLog(900)
	require.NoError(t, uploader.Upload(t.Context(), checkpoint))
	require.Equal(t, string(checkpoint.Note), string(f.getObject(ct.CheckpointPath)))
	testutil.ExpectFailure(t, func(t require.TestingT) { require.NotEmpty(t, f.getObject("tile/data/000")) })

	// The remedy of docs/outside-evidence.md. The first upload finds that the checkpoint is missing.
	f.deleteObjects(progressPath, ct.CheckpointPath)
	checkpoint = f.growLog(910)
	require.Error(t, uploader.Upload(t.Context(), checkpoint))
	require.NoError(t, uploader.Upload(t.Context(), checkpoint))
	f.requireComplete(checkpoint)
}
