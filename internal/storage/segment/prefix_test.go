package segment

import (
	"bytes"
	"compress/gzip"
	"encoding/hex"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// decompressOneMember uses the standard library, and refuses what follows the first gzip member, as some clients do.
func decompressOneMember(t *testing.T, compressed []byte) []byte {
	input := bytes.NewReader(compressed)
	decompressor := testutil.Must(gzip.NewReader(input))
	decompressor.Multistream(false)
	content, err := io.ReadAll(decompressor)
	require.NoError(t, err)
	require.Zero(t, input.Len())
	return content
}

func TestTruncatedTileHasTheFirstEntries(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	// The blocks are of every type, and end at every bit offset.
	for _, level := range []int{compressionLevel, gzip.NoCompression, gzip.HuffmanOnly, gzip.BestCompression} {
		var content []byte
		var compressed bytes.Buffer
		for range ct.TileWidth {
			certificate := make([]byte, 1+random.IntN(800))
			_, _ = source.Read(certificate)
			leaf := testutil.Must((&ct.Entry{Certificate: hex.AppendEncode(certificate, certificate[:random.IntN(len(certificate))])}).Encode())
			content = append(content, leaf.Bytes()...)
		}
		if compressor := testutil.Must(gzip.NewWriterLevel(&compressed, level)); level == compressionLevel {
			compressed.Write(CompressTile(content))
		} else {
			testutil.Must(compressor.Write(content))
			require.NoError(t, compressor.Close())
		}
		require.True(t, CanTruncate(compressed.Bytes()))
		for width := 1; width <= ct.TileWidth; width += 3 {
			expected := testutil.Must(ct.TruncateTile(ct.Tile{Kind: ct.DataTile, Width: width}, content))
			actual := decompressOneMember(t, testutil.Must(TruncateCompressed(compressed.Bytes(), width)))
			require.True(t, bytes.Equal(expected, actual), "level %d, width %d", level, width)
		}
	}
}

func TestEmptyBlockFollowsEveryBitOffset(t *testing.T) {
	for bitCount, expectedLength := range []int{5, 5, 5, 5, 5, 5, 6, 6} {
		encoded := encodeEmptyBlock(0xff, uint8(bitCount))
		require.Len(t, encoded, expectedLength)
		require.Equal(t, byte(0xff>>(8-bitCount)), encoded[0])
	}
}

func TestLongTileIsNotTruncatedInMemory(t *testing.T) {
	require.False(t, CanTruncate(CompressTile(make([]byte, PageBytes+1))))
}

func FuzzTruncateCompressedAgreesWithTruncateTile(f *testing.F) {
	f.Add(testutil.Must((&ct.Entry{Certificate: bytes.Repeat([]byte("entry"), 200)}).Encode()).Bytes(), uint8(255), uint8(200))
	f.Fuzz(func(t *testing.T, part []byte, repetitionCount, lastOffset uint8) {
		content, tile := bytes.Repeat(part, int(repetitionCount)), ct.Tile{Kind: ct.DataTile, Width: int(lastOffset) + 1}
		if CanTruncate(part) {
			_, _ = TruncateCompressed(part, tile.Width) // Arbitrary bytes cause no panic.
		}
		if compressed := CompressTile(content); CanTruncate(compressed) {
			expected, expectedErr := ct.TruncateTile(tile, content)
			actual, err := TruncateCompressed(compressed, tile.Width)
			require.Equal(t, expectedErr == nil, err == nil, "the errors are %v and %v", expectedErr, err)
			require.True(t, err != nil || bytes.Equal(expected, decompressOneMember(t, actual)))
		}
	})
}
