package segment

import (
	"bytes"
	"testing"

	"navarretrust.example/tilelog/internal/base/paged"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func FuzzDecoderAgreesWithTruncateTile(f *testing.F) {
	f.Add(bytes.Repeat(testutil.Must((&ct.Entry{Certificate: []byte("entry")}).Encode()).Bytes(), 3), uint8(1))
	f.Fuzz(func(t *testing.T, content []byte, lastOffset uint8) {
		tile := ct.Tile{Kind: ct.DataTile, Width: int(lastOffset) + 1}
		expected, expectedErr := ct.TruncateTile(tile, content)
		actual, _, err := NewEntryDecoder(paged.Prepend(CompressTile(content), true, nil)).ReadEntries(t.Context(), 0, tile.Width)
		if (err == nil) != (expectedErr == nil) || !bytes.Equal(actual, expected) {
			t.Errorf("got %d bytes and error %v, expected %d bytes and error %v", len(actual), err, len(expected), expectedErr)
		}
	})
}
