package mirror

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
)

func TestMirroredSizeFollowsTheBucket(t *testing.T) {
	f := newFixture(t)
	uploader := f.newUploader()
	getKnownSize := func() ct.TreeSize {
		size, isKnown := uploader.GetMirroredSize()
		require.True(t, isKnown)
		return size
	}
	denyWrites := func(prefix string) {
		f.interceptWrites(func(path string) bool { return !strings.HasPrefix(path, prefix) })
	}
	require.NoError(t, uploader.Upload(t.Context(), f.growLog(10)))
	require.Equal(t, ct.TreeSize(10), getKnownSize())
	restoreBackup, checkpoint := f.takeBackup(), f.growLog(300)

	denyWrites("issuer/")
	require.Error(t, uploader.Upload(t.Context(), checkpoint))
	require.Equal(t, ct.TreeSize(10), getKnownSize(), "an issuer is missing")
	f.interceptWrites(nil)
	require.NoError(t, uploader.Upload(t.Context(), checkpoint))
	require.Equal(t, ct.TreeSize(300), getKnownSize())

	restoreBackup()
	denyWrites("tile/")
	require.Error(t, uploader.Upload(t.Context(), checkpoint))
	require.Equal(t, ct.TreeSize(10), getKnownSize(), "the bucket was restored")
	f.interceptWrites(nil)
	require.NoError(t, uploader.Upload(t.Context(), checkpoint))

	f.deleteObjects("tile/0/000")
	denyWrites("tile/")
	_, err := uploader.RepairTiles(t.Context(), checkpoint, ct.Tile{Width: ct.TileWidth})
	require.Error(t, err)
	require.Zero(t, getKnownSize(), "a tile is missing")
	f.interceptWrites(nil)
	require.Equal(t, 1, f.repairAllTiles(uploader, checkpoint))
	require.Equal(t, ct.TreeSize(300), getKnownSize())

	uploader.ForgetState()
	_, isKnown := uploader.GetMirroredSize()
	require.False(t, isKnown, "the end of a term is no loss")
}
