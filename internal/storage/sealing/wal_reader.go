package sealing

import (
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// walReader reads the entries of one segment in order. No leaf hash covers chains and precertificates, and
// every copy derives from one build, so each page is compared with the WAL's checksum again after its use.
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
	r.page, r.endOffset, err = r.replica.ReadDataPage(r.page, tile, r.startOffset, segment.PageBytes)
	return r.page, err
}

func (r *walReader) verifyLastPage() error {
	if r.page == nil {
		return nil
	}
	start := r.tile.Start()
	return r.replica.VerifyEntries(start+ct.LeafIndex(r.startOffset), ct.TreeSize(start)+ct.TreeSize(r.endOffset), r.page)
}
