package replica

import (
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/format/ct"
)

// A base travels in pages of segment roots, each of which replaces the roots from its first segment on.
// The receiver keeps the earlier ones that it has staged or accepted; the next head verifies them all.

// rootPage locates the segment roots of a page in the journal.
type rootPage struct {
	firstSegment uint64
	extent
}

// addRootPages counts pages like entries, because the record of the next head refers to them.
func (u fileUsage) addRootPages(pages []rootPage) {
	for _, page := range pages {
		u[page.position.File] += int64(page.length)
	}
}

func encodeRootPages(pages []rootPage) (encoded []*protocolpb.RootPage) {
	for _, page := range pages {
		encoded = append(encoded, &protocolpb.RootPage{FirstSegment: page.firstSegment, Extent: encodeExtents([]extent{page.extent})[0]})
	}
	return encoded
}

// fillBasePage adds the page of t's base that has the segment at chunk.Start. The caller holds filesMutex.
func (r *Replica) fillBasePage(chunk *protocolpb.Chunk, t *tail) error {
	tileWidth := 1 << t.tileHeight
	pageLength := max(1, r.options.MaxChunkBytes/ct.HashSize/tileWidth) * tileWidth
	first := t.countSegments(ct.TreeSize(chunk.Start)) / pageLength * pageLength
	end := min(first+pageLength, t.countSegments(t.base.Size()))
	chunk.Base, chunk.Start = &protocolpb.Base{FirstSegment: uint64(first), Checksum: uint32(t.baseChecksum)}, uint64(end)<<(2*t.tileHeight)
	for start := first; start < end; start += tileWidth {
		roots, err := r.readRootTile(t.segmentRoots, 0, start/tileWidth, min(tileWidth, end-start))
		if err != nil {
			return err
		}
		chunk.Base.SegmentRoots = append(chunk.Base.SegmentRoots, ct.EncodeHashes(roots)...)
	}
	return nil
}

// beginBase returns the staging of page, which must end at size.
func (r *Replica) beginBase(page *protocolpb.Base, size ct.TreeSize) (*staging, error) {
	previous := r.getQueuedState().tail
	if r.staged != nil && uint64(r.staged.segmentRoots.countRoots()) >= page.FirstSegment {
		previous = r.staged.tail
	}
	created, err := previous.replaceBase(page)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errMismatch, err)
	} else if created.end.Size() != size {
		return nil, fmt.Errorf("%w: the base ends at %d, expected %d", errMismatch, created.end.Size(), size)
	}
	return &staging{tail: created, start: size, newBase: page}, nil
}

// storeEarlierRoots queues those segment roots of r.staged that next has kept and that the journal lacks.
// The caller holds writeMutex.
func (r *Replica) storeEarlierRoots(next *staging, queued storedState) error {
	previous, end := r.staged, int(next.newBase.FirstSegment)
	if previous == nil || end == 0 || previous.segmentRoots.countRoots() < end {
		return nil
	}
	next.rootPages = slices.DeleteFunc(slices.Clone(previous.rootPages), func(page rootPage) bool { return page.firstSegment >= uint64(end) })
	first, tileWidth := previous.countSegments(previous.start), 1<<previous.tileHeight
	if previous.newBase != nil {
		first = int(previous.newBase.FirstSegment)
	}
	var content []byte
	for index := first / tileWidth; index < end/tileWidth; index++ {
		content = append(content, ct.EncodeHashes(previous.segmentRoots.getTile(0, index, tileWidth))...)
	}
	if len(content) == 0 {
		return nil
	}
	return r.queueChange(&change{storedState: queued}, &protocolpb.WALRecord{}, content, func(position wal.Position) {
		next.rootPages = append(next.rootPages, rootPage{uint64(first / tileWidth * tileWidth), extent{location{position: position}, uint32(len(content))}})
	})
}

// replayEarlierRoots stages the segment roots that precede the base of record.
func (r *Replica) replayEarlierRoots(record *protocolpb.WALRecord) error {
	if record.Snapshot != nil && record.Chunk.Base != nil {
		tileRoots, err := ct.ParseHashes(record.Snapshot.RootTileRoots)
		if err != nil {
			return fmt.Errorf("%w: %w", wal.ErrCorrupt, err)
		}
		r.staged = &staging{tail: newTail(restoreRootTree(r.options.TileHeight, tileRoots), 0)}
		return r.rootFile.restore(tileRoots)
	}
	for _, page := range record.RootPages {
		roots, err := r.readExtents(nil, []extent{{getLocation(page.Extent), page.Extent.GetLength()}})
		if err != nil {
			return err
		}
		size := ct.TreeSize(page.FirstSegment+uint64(len(roots)/ct.HashSize)) << (2 * r.options.TileHeight)
		if r.staged, err = r.beginBase(&protocolpb.Base{FirstSegment: page.FirstSegment, SegmentRoots: roots}, size); err != nil {
			return err
		}
	}
	return nil
}

// storeBase makes the full tiles of t's base durable, and lists them in snapshot. It returns the rest of the base.
func (r *Replica) storeBase(t *tail, snapshot *protocolpb.Snapshot) (*protocolpb.Base, error) {
	base := t.encodeLastBasePage()
	err := r.rootFile.storeTiles(t.segmentRoots, int(base.FirstSegment>>t.tileHeight))
	snapshot.RootTileRoots = ct.EncodeHashes(r.rootFile.tileRoots)
	return base, err
}
