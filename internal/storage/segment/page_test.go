package segment_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/segment/segmenttest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

type memoryFile struct{ content []byte }

func (f *memoryFile) WriteAt(content []byte, offset int64) (int, error) {
	f.content = append(f.content, make([]byte, max(0, int(offset)+len(content)-len(f.content)))...)
	return copy(f.content[offset:], content), nil
}

func TestEveryPageOfALargeTileIsVerified(t *testing.T) {
	t.Parallel()
	const pageCount = 3
	var file memoryFile
	largeTile, random := testID.GetDataTile(0), rand.NewChaCha8([32]byte{})
	nextIndex := largeTile.Start()
	testutil.Must(segment.Build(&file, testID, func(tile ct.Tile) (content []byte, _ error) {
		if tile != largeTile {
			return new(segmenttest.Log).ReadTile(tile)
		}
		certificate := make([]byte, (pageCount-1)*segment.PageBytes/ct.TileWidth+100)
		for range ct.TileWidth / 4 {
			_, _ = random.Read(certificate)
			leaf := testutil.Must((&ct.Entry{Certificate: certificate}).Encode())
			leaf.Assign(nextIndex, 1_800_000_000_000)
			nextIndex++
			content = append(content, leaf.Bytes()...)
		}
		return content, nil
	}))
	source, pages := openSegment(t, file.content), segment.NewPageReader()
	_, err := source.ReadExtent(largeTile)
	require.Error(t, err)
	require.NoError(t, source.VerifyEntries(nil))

	var joined []byte
	for index := range pageCount {
		page, err := pages.ReadPage(source, largeTile, index)
		require.NoError(t, err)
		require.Equal(t, index == pageCount-1, page.IsLast)
		joined = append(joined, page.Content...)

		damagedByte := &file.content[headerSize+index*segment.PageBytes]
		*damagedByte ^= 1
		require.ErrorIs(t, source.VerifyEntries(nil), segment.ErrCorrupt)
		require.ErrorIs(t, verifyChecksums(file.content), segment.ErrCorrupt)
		_, err = pages.ReadPage(source, largeTile, index)
		require.ErrorIs(t, err, segment.ErrCorrupt)
		_, err = segment.NewPageReader().ReadPage(source, largeTile, 0)
		require.ErrorIs(t, err, segment.ErrCorrupt)
		*damagedByte ^= 1
	}
	require.True(t, bytes.Equal(testutil.Must(source.ReadTile(largeTile)), joined))
	_, err = pages.ReadPage(source, largeTile, pageCount)
	require.ErrorContains(t, err, "no page 3")
}
