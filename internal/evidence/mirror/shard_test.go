package mirror

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

func TestEveryPublishedTreeIsComplete(t *testing.T) {
	f := newFixture(t)
	uploader := f.newUploader()
	for _, size := range []int{1, 2, 255, 256, 257, 1000, 65535, 65536, 65537} {
		checkpoint := f.growLog(size)
		require.NoError(t, uploader.Publish(t.Context(), protocol.Generation{}, checkpoint))
		f.requireComplete(checkpoint)
	}
	f.takeWriteCount()
	require.NoError(t, f.newUploader().Publish(t.Context(), protocol.Generation{}, f.growLog(65538)))
	require.Equal(t, 6, f.takeWriteCount(), "a new uploader writes the generation record, two tiles, their two issuers and the checkpoint")
}

func TestCheckpointWaitsForEveryObject(t *testing.T) {
	f := newFixture(t)
	uploader := f.newUploader()
	var previous ct.Checkpoint
	for _, deniedPrefix := range []string{"issuer/", "tile/data/", "tile/0/", "tile/1/", ct.CheckpointPath} {
		next := f.growLog(f.GetSize() + 300)
		f.interceptWrites(func(path string) bool { return !strings.HasPrefix(path, deniedPrefix) })
		require.ErrorContains(t, uploader.Publish(t.Context(), protocol.Generation{}, next), deniedPrefix)
		f.requireComplete(previous)
		f.interceptWrites(nil)
		previous = f.growLog(f.GetSize() + 1)
		require.NoError(t, uploader.Publish(t.Context(), protocol.Generation{}, previous))
		f.requireComplete(previous)
	}
}

func TestDelayedWriteDoesNotMoveCheckpointBack(t *testing.T) {
	f := newFixture(t)
	// The first round creates the checkpoint, and the second replaces it.
	for range 2 {
		arrived, released, result := make(chan struct{}), make(chan bool), make(chan error)
		f.interceptWrites(func(path string) bool {
			if path != ct.CheckpointPath {
				return true
			}
			close(arrived)
			return <-released
		})
		stale, older := f.newUploader(), f.growLog(f.GetSize()+10)
		go func() { result <- stale.Publish(t.Context(), protocol.Generation{}, older) }()
		<-arrived
		f.interceptWrites(nil)
		newer := f.growLog(f.GetSize() + 10)
		require.NoError(t, f.newUploader().Publish(t.Context(), protocol.Generation{}, newer))
		released <- true
		require.Error(t, <-result)
		require.ErrorContains(t, stale.Publish(t.Context(), protocol.Generation{}, older), "is ahead")
		f.requireComplete(newer)
	}
}

func TestLongUploadResumes(t *testing.T) {
	f := newFixture(t)
	checkpoint := f.growLog(ct.SegmentSize + 600)
	f.interceptWrites(func(path string) bool { return path != "tile/data/257" })
	require.Error(t, f.newUploader().Publish(t.Context(), protocol.Generation{}, checkpoint))
	f.interceptWrites(nil)
	f.takeWriteCount()
	require.NoError(t, f.newUploader().Publish(t.Context(), protocol.Generation{}, checkpoint))
	require.Less(t, f.takeWriteCount(), 25)
	f.requireComplete(checkpoint)
}

func TestUnsafeBucketIsNotWritten(t *testing.T) {
	for expectedError, prepare := range map[string]func(*fixture){
		"ignores If-Match": func(f *fixture) { f.ignoresConditions = true },
		"another log":      func(f *fixture) { f.objects[ct.CheckpointPath] = []byte{} },
		"format version 2": func(f *fixture) { f.objects[progressPath] = []byte(`{"version": 2, "size": "new"}`) },
		"no prefix": func(f *fixture) {
			fork, err := f.Signer.SignCheckpoint(ct.TreeHead{Size: 5, Root: ct.Hash{1}, Timestamp: 1})
			require.NoError(f.t, err)
			f.objects[ct.CheckpointPath] = fork.Note
		},
		"does not match its leaf hashes": func(f *fixture) {
			f.ModifyTile = func(tile ct.Tile, content []byte) {
				if tile.Kind == ct.DataTile {
					content[7] ^= 1
				}
			}
		},
	} {
		t.Run(expectedError, func(t *testing.T) {
			f := newFixture(t)
			prepare(f)
			before := f.getObject(ct.CheckpointPath)
			require.ErrorContains(t, f.newUploader().Publish(t.Context(), protocol.Generation{}, f.growLog(256)), expectedError)
			require.Equal(t, before, f.getObject(ct.CheckpointPath))
			require.Nil(t, f.getObject("tile/data/000"))
		})
	}
}

func TestOnlySupersededPartialTilesAreDeleted(t *testing.T) {
	f := newFixture(t)
	uploader := f.newUploader()
	require.NoError(t, uploader.Publish(t.Context(), protocol.Generation{}, f.growLog(10)))
	require.NoError(t, uploader.Publish(t.Context(), protocol.Generation{}, f.growLog(260)))
	head := f.growLog(270).TreeHead
	require.NotNil(t, f.getObject("tile/data/000.p/10"))
	head.Timestamp += partialTileRetention
	later, err := f.Signer.SignCheckpoint(head)
	require.NoError(t, err)
	require.NoError(t, uploader.Publish(t.Context(), protocol.Generation{}, later))
	require.Nil(t, f.getObject("tile/data/000.p/10"))
	require.NotNil(t, f.getObject("tile/data/001.p/4"))
	f.requireComplete(later)
}

func TestTilesOfSeveralPagesAreUploaded(t *testing.T) {
	f := newFixture(t)
	f.AppendRandomEntries(ct.TileWidth+200, 30_000)
	checkpoint := f.growLog(f.GetSize() + 1)
	require.NoError(t, f.newUploader().Publish(t.Context(), protocol.Generation{}, checkpoint))
	f.requireComplete(checkpoint)
	require.True(t, f.bucket.tileMemory.TryAcquire(tileMemoryBytes), "all memory must be released")
}
