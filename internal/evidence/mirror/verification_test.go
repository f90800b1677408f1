package mirror

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestEveryMissingOrAlteredObjectIsFoundAndReplaced(t *testing.T) {
	f := newFixture(t)
	checkpoint := f.growLog(2*ct.TileWidth + 10)
	require.NoError(t, f.newUploader().Upload(t.Context(), checkpoint))
	verify := func(reader *tiles.Reader) error {
		for _, bounds := range [][2]ct.TreeSize{{0, ct.TileWidth}, {ct.TileWidth, checkpoint.Size}} {
			verifier := f.bucket.OpenTileWriter(f.Signer.Name, reader).NewVerifier()
			issuers, err := verifier.VerifyTiles(t.Context(), checkpoint.TreeHead, bounds[0], bounds[1])
			if err == nil {
				err = verifier.VerifyIssuers(t.Context(), issuers)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	withShard, withoutShard := f.NewReader(), tiles.NewReader(tiles.Options{})
	f.takeWriteCount()
	require.NoError(t, verify(withShard))
	require.NoError(t, verify(withoutShard))
	require.Zero(t, f.takeWriteCount())

	for _, path := range f.listPaths() {
		if path == ct.CheckpointPath || path == probePath {
			continue
		}
		for _, isDeleted := range []bool{true, false} {
			if isDeleted {
				f.deleteObjects(path)
			} else {
				f.flipBit(path, 7)
			}
			require.ErrorAs(t, verify(withoutShard), new(*staticlog.ObjectError), path)
			require.NoError(t, verify(withShard), path)
			require.Equal(t, 1, f.takeWriteCount(), path)
			f.requireComplete(checkpoint)
		}
	}

	const lastTile = "tile/data/002.p/10"
	f.flipBit(lastTile, len(testutil.Must(segment.DecompressTile(f.getObject(lastTile))))-1) // No hash covers the last entry's chain.
	require.ErrorAs(t, verify(withoutShard), new(*staticlog.ObjectError))
	require.NoError(t, verify(withShard))
	f.requireComplete(checkpoint)
}

// flipBit alters the uncompressed content of an object.
func (f *fixture) flipBit(path string, offset int) {
	content := bytes.Clone(f.getObject(path))
	if entries, err := segment.DecompressTile(content); err == nil {
		entries[offset] ^= 1
		content = segment.CompressTile(entries)
	} else {
		content[min(offset, len(content)-1)] ^= 1
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.objects[path] = content
}
