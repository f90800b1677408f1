package sealing

import (
	"bytes"
	"fmt"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// walReader reads the entries of one segment in order. No leaf hash covers chains and precertificates, and
// every copy derives from one build, so each page is compared with the WAL again after its use.
type walReader struct {
	replica Replica
	// page is the last result, which starts at startOffset of tile.
	page                   []byte
	tile                   ct.Tile
	startOffset, endOffset int
}

func (r *walReader) readEntries(tile ct.Tile) (_ []byte, err error) {
	if err := r.verifyLastPage(); err != nil {
		return nil, err
	}
	r.tile, r.startOffset = tile, r.endOffset%ct.TileWidth
	r.page, r.endOffset, err = r.replica.ReadTilePage(tile, r.startOffset, segment.PageBytes, nil)
	return r.page, err
}

func (r *walReader) verifyLastPage() error {
	if r.page == nil {
		return nil
	}
	expected, _, err := r.replica.ReadTilePage(r.tile, r.startOffset, segment.PageBytes, nil)
	if err == nil && !bytes.Equal(r.page, expected) {
		err = fmt.Errorf("two reads of %s from the WAL differ, so this host's memory may be faulty", r.tile.Path())
	}
	return err
}
