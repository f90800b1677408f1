package segment

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/gzip"

	"navarretrust.example/tilelog/internal/base/paged"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	initialBufferBytes = 64 << 10
	// maxLeafBytes exceeds what the length prefixes of a TileLeaf permit.
	maxLeafBytes = 33 << 20
)

// EntryDecoder decompresses a data tile only as far as its entries are read.
type EntryDecoder struct {
	input        paged.Stream
	decompressor *gzip.Reader
	// pending begins with the entry at position offset of the tile.
	pending []byte
	offset  int
}

// NewEntryDecoder returns a decoder of the gzip bytes of a data tile.
func NewEntryDecoder(compressed paged.Reader) *EntryDecoder {
	return &EntryDecoder{input: paged.Stream{ReadPage: compressed}}
}

// ReadEntries returns the next page of the entries at positions [start, end).
func (d *EntryDecoder) ReadEntries(ctx context.Context, start, end int) (page []byte, isLast bool, err error) {
	d.input.Context = ctx
	if d.decompressor == nil {
		if d.decompressor, err = gzip.NewReader(&d.input); err != nil {
			return nil, false, fmt.Errorf("decompress data tile: %w", err)
		}
	}
	length := 0
	for d.offset < end && length < PageBytes {
		leaf, rest, err := ct.CutLeaf(d.pending[length:])
		switch {
		case err != nil && len(d.pending)-length > maxLeafBytes:
			return nil, false, fmt.Errorf("entry %d of data tile: %w", d.offset, err)
		case err != nil:
			if err := d.extendPending(); err != nil {
				return nil, false, fmt.Errorf("decompress entry %d of data tile: %w", d.offset, err)
			}
		case d.offset < start:
			d.pending, d.offset = rest, d.offset+1
		default:
			length, d.offset = length+len(leaf.Bytes()), d.offset+1
		}
	}
	page, d.pending = d.pending[:length], bytes.Clone(d.pending[length:])
	return page, d.offset == end, nil
}

func (d *EntryDecoder) extendPending() error {
	length := len(d.pending)
	if length == cap(d.pending) {
		d.pending = slices.Grow(d.pending, max(initialBufferBytes, min(length, PageBytes-length)))
	}
	count, err := io.ReadAtLeast(d.decompressor, d.pending[length:cap(d.pending)], 1)
	d.pending = d.pending[:length+count]
	return err
}
