package mirror

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// takeBackup returns a function that restores the bucket's current objects.
func (f *fixture) takeBackup() (restoreBackup func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	backup := maps.Clone(f.objects)
	return func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.objects = maps.Clone(backup)
	}
}

func TestRestoredBucketGetsItsIssuersAgain(t *testing.T) {
	f := newFixture(t)
	uploader := f.newUploader()
	require.NoError(t, uploader.Publish(t.Context(), protocol.Generation{}, f.growLog(10)))
	restoreBackup := f.takeBackup()
	require.NoError(t, uploader.Publish(t.Context(), protocol.Generation{}, f.growLog(300)))
	restoreBackup()
	checkpoint := f.growLog(600)
	require.Error(t, uploader.Publish(t.Context(), protocol.Generation{}, checkpoint))
	require.NoError(t, uploader.Publish(t.Context(), protocol.Generation{}, checkpoint))
	f.requireComplete(checkpoint)
}

func TestUnchangedCheckpointRefillsRestoredBucket(t *testing.T) {
	f := newFixture(t)
	uploader, checkpoint, restoreBackup := f.newUploader(), f.growLog(300), f.takeBackup()
	require.NoError(t, uploader.Upload(t.Context(), checkpoint))
	restoreBackup()
	require.NoError(t, uploader.Upload(t.Context(), checkpoint))
	f.requireComplete(checkpoint)
}

func TestRestoreDuringLongUploadLeavesNoGap(t *testing.T) {
	f := newFixture(t)
	uploader, checkpoint, restoreBackup := f.newUploader(), f.growLog(ct.SegmentSize+600), f.takeBackup()
	f.interceptWrites(func(path string) bool {
		if path == "tile/data/257" {
			f.interceptWrites(nil)
			restoreBackup()
		}
		return true
	})
	require.Error(t, uploader.Upload(t.Context(), checkpoint))
	require.NoError(t, uploader.Upload(t.Context(), checkpoint))
	f.requireComplete(checkpoint)
}
