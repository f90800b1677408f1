package segment_test

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/segment/segmenttest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func archiveSegment(t testing.TB, complete *segment.Reader) []byte {
	file := testutil.Must(os.Create(filepath.Join(t.TempDir(), "archived")))
	require.NoError(t, errors.Join(complete.WriteArchived(file, func(ct.Tile, segment.TileDigest) error { return nil }), file.Close()))
	return testutil.Must(os.ReadFile(file.Name()))
}

func TestArchivedFile(t *testing.T) {
	t.Parallel()
	completeFile := new(segmenttest.Log).BuildSegment(t, testID)
	complete := openSegment(t, completeFile)
	file := archiveSegment(t, complete)
	archived, tile := openSegment(t, file), testID.GetDataTile(5)
	require.Equal(t, []byte{1, 2}, []byte{completeFile[11], file[11]}, "format versions")
	require.Equal(t, splitBlocks(completeFile)[256:], splitBlocks(file)[256:])
	require.NoError(t, errors.Join(archived.VerifyEntries(nil), archived.VerifyRoot(complete.Root()), verifyChecksums(file)))
	require.False(t, archived.CanArchive())

	_, tileErr := archived.ReadTile(tile)
	_, extentErr := archived.ReadExtent(tile)
	_, pageErr := segment.NewPageReader().ReadPage(archived, tile, 0)
	for _, err := range []error{tileErr, extentErr, pageErr} {
		require.ErrorIs(t, err, segment.ErrArchived)
	}

	digest, stored := testutil.Must(archived.ReadTileDigest(tile)), testutil.Must(complete.ReadTile(tile))
	entries := testutil.Must(segment.DecompressTile(stored))
	var otherEncoding bytes.Buffer
	writer := gzip.NewWriter(&otherEncoding)
	writer.Comment = "not verified"
	testutil.Must(writer.Write(entries))
	require.NoError(t, writer.Close())
	for _, object := range [][]byte{stored, otherEncoding.Bytes()} {
		require.Equal(t, stored, testutil.Must(digest.VerifyTile(object)))
	}
	for _, object := range [][]byte{
		nil, entries, stored[:len(stored)-1], slices.Concat(stored, []byte("trailer")), slices.Concat(stored, stored),
		testutil.Must(complete.ReadTile(testID.GetDataTile(6))),
	} {
		_, err := digest.VerifyTile(object)
		require.ErrorIs(t, err, segment.ErrWrongTile)
		require.NotErrorIs(t, err, segment.ErrCorrupt)
	}

	// A hash tile that is wrong despite its checksum.
	block := splitBlocks(file)[300]
	block[0] ^= 1
	putChecksum(file[tableOffset+8*300+4:], block)
	putChecksum(file[headerSize-4:], file[:headerSize-4])
	require.ErrorIs(t, openSegment(t, file).VerifyEntries(nil), segment.ErrCorrupt)

	highest := ct.Timestamp(1_800_000_000_000 + (testID.Index.End()-1)/3)
	for limit, expected := range map[ct.Timestamp]bool{0: false, highest - 1: false, highest: true, 2 * highest: true} {
		require.Equal(t, expected, testutil.Must(archived.IsOlder(limit)), limit)
	}
}

func BenchmarkArchivedTile(b *testing.B) {
	complete := openSegment(b, segmenttest.NewRealisticLog(b).BuildSegment(b, testID))
	archived, tile := openSegment(b, archiveSegment(b, complete)), testID.GetDataTile(0)
	digest, stored := testutil.Must(archived.ReadTileDigest(tile)), testutil.Must(complete.ReadTile(tile))
	otherEncoding := bytes.Clone(stored)
	otherEncoding[4]++ // The modification time.
	for name, object := range map[string][]byte{"same encoding": stored, "other encoding": otherEncoding} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				testutil.Must(digest.VerifyTile(object))
			}
			b.ReportMetric(float64(complete.Size())/ct.SegmentSize, "complete-B/entry")
			b.ReportMetric(float64(archived.Size())/ct.SegmentSize, "archived-B/entry")
		})
	}
}

func TestSegmentWithATileOfSeveralPagesIsNotArchived(t *testing.T) {
	t.Parallel()
	file := new(segmenttest.Log).BuildSegment(t, testID)
	binary.BigEndian.PutUint32(file[tableOffset+8*255:], segment.PageBytes+1)
	putChecksum(file[headerSize-4:], file[:headerSize-4])
	require.False(t, openSegment(t, file).CanArchive())
	require.ErrorContains(t, openSegment(t, file).WriteArchived(nil, nil), "data tile of over")
}
