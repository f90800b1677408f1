package sealing

import (
	"time"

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

// measureFillDuration returns the time between the first entries of a segment's first and last tiles, and at least minFillDuration.
func measureFillDuration(replica Replica, id segment.ID) (time.Duration, error) {
	// The entries of one batch have one timestamp.
	const minFillDuration = 100 * time.Millisecond
	var times [2]time.Time
	for i, position := range []int{0, ct.TileWidth - 1} {
		content, _, err := replica.ReadDataPage(nil, id.GetDataTile(position), 0, 1)
		if err != nil {
			return 0, err
		}
		leaf, _, err := ct.CutLeaf(content)
		if err != nil {
			return 0, err
		}
		times[i] = leaf.Timestamp().Time()
	}
	return max(minFillDuration, times[1].Sub(times[0])), nil
}
