package tiles

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/gzip"

	"navarretrust.example/tilelog/internal/base/paged"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	initialBufferBytes = 64 << 10
	// maxLeafBytes exceeds what the length prefixes of a TileLeaf permit.
	maxLeafBytes = 33 << 20
)

// entryDecoder decompresses a data tile only as far as its entries are read.
type entryDecoder struct {
	input        pageStream
	decompressor *gzip.Reader
	// pending begins with the entry at position offset of the tile.
	pending []byte
	offset  int
}

func newEntryDecoder(compressed paged.Reader) *entryDecoder {
	return &entryDecoder{input: pageStream{readPage: compressed}}
}

// readEntries returns the next page of the entries at positions [start, end).
func (d *entryDecoder) readEntries(ctx context.Context, start, end int) (page []byte, isLast bool, err error) {
	d.input.readContext = ctx
	if d.decompressor == nil {
		if d.decompressor, err = gzip.NewReader(&d.input); err != nil {
			return nil, false, fmt.Errorf("decompress data tile: %w", err)
		}
	}
	length := 0
	for d.offset < end && length < segment.PageBytes {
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

func (d *entryDecoder) extendPending() error {
	length := len(d.pending)
	if length == cap(d.pending) {
		d.pending = slices.Grow(d.pending, max(initialBufferBytes, min(length, segment.PageBytes-length)))
	}
	count, err := io.ReadAtLeast(d.decompressor, d.pending[length:cap(d.pending)], 1)
	d.pending = d.pending[:length+count]
	return err
}

// pageStream is an io.Reader of pages.
type pageStream struct {
	readPage paged.Reader
	// readContext is that of the current call of readEntries.
	readContext context.Context
	page        []byte
	isLast      bool
}

func (s *pageStream) Read(buffer []byte) (count int, err error) {
	for len(s.page) == 0 {
		if s.isLast {
			return 0, io.EOF
		}
		if s.page, s.isLast, err = s.readPage(s.readContext); err != nil {
			return 0, err
		}
	}
	count = copy(buffer, s.page)
	s.page = s.page[count:]
	return count, nil
}
