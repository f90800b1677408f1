package replica

import (
	"fmt"
	"iter"
	"slices"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
)

// entry is what a member keeps in memory for each unsealed entry.
type entry struct {
	ct.KeyRecord
	position wal.Position
	length   uint32
	// checksum covers the log up to and including this entry.
	checksum protocol.Checksum
}

// tail indexes the entries from a segment boundary to the end of a log. It is a
// value: methods return a new tail and never change elements that an existing
// one can see, so readers need no lock. Only one extension of a tail may be live.
// Positions are the exception: they change under Replica.filesMutex and writeMutex.
type tail struct {
	tileHeight int

	base         tree.Frontier
	baseChecksum protocol.Checksum
	end          tree.Frontier
	// entries, leafHashes and tileRoots start at base; segmentRoots starts at 0. A page is a tile.
	entries                 pagedList[entry]
	leafHashes              pagedList[ct.Hash]
	tileRoots, segmentRoots []ct.Hash
}

func newTail(tileHeight int, base *protocolpb.Base) (*tail, error) {
	roots, err := ct.ParseHashes(base.GetSegmentRoots())
	if err != nil {
		return nil, err
	}
	created := &tail{tileHeight: tileHeight, baseChecksum: protocol.Checksum(base.GetChecksum()), segmentRoots: roots}
	created.entries.pageLength, created.leafHashes.pageLength = 1<<tileHeight, 1<<tileHeight
	created.base.Append(2*tileHeight, roots...)
	created.end = created.base
	return created, nil
}

func (t *tail) encodeBase() *protocolpb.Base {
	roots := t.segmentRoots[:t.base.Size()>>(2*t.tileHeight)]
	return &protocolpb.Base{SegmentRoots: ct.EncodeHashes(roots), Checksum: uint32(t.baseChecksum)}
}

func (t *tail) contains(size ct.TreeSize) bool { return t.base.Size() <= size && size <= t.end.Size() }

// countEntries returns the number of the tail's entries below size.
func (t *tail) countEntries(size ct.TreeSize) int { return int(size - t.base.Size()) }

// iterateEntries yields the entries [start, end), which the tail must contain.
func (t *tail) iterateEntries(start, end ct.TreeSize) iter.Seq[*entry] {
	return t.entries.iterate(t.countEntries(start), t.countEntries(end))
}

// computeFrontier returns the frontier at size, which the tail must contain.
func (t *tail) computeFrontier(size ct.TreeSize) *tree.Frontier {
	if size == t.end.Size() {
		return &t.end
	}
	frontier, count := t.base, t.countEntries(size)
	tileCount := count >> t.tileHeight
	frontier.Append(t.tileHeight, t.tileRoots[:tileCount]...)
	frontier.Append(0, t.leafHashes.slicePage(tileCount, count-tileCount<<t.tileHeight)...)
	return &frontier
}

// getChecksum returns the checksum at size, which the tail must contain.
func (t *tail) getChecksum(size ct.TreeSize) protocol.Checksum {
	if size == t.base.Size() {
		return t.baseChecksum
	}
	return t.entries.get(t.countEntries(size) - 1).checksum
}

func (t *tail) matches(head protocol.Head) bool {
	return t.end.Size() == head.Size && t.end.Root() == head.Root && t.getChecksum(head.Size) == head.Checksum
}

// truncate returns the prefix up to size, which the tail must contain.
func (t *tail) truncate(size ct.TreeSize) *tail {
	if size == t.end.Size() {
		return t
	}
	prefix, count := *t, t.countEntries(size)
	prefix.end = *t.computeFrontier(size)
	prefix.entries, prefix.leafHashes = t.entries.truncate(count), t.leafHashes.truncate(count)
	prefix.tileRoots = slices.Clip(t.tileRoots[:count>>t.tileHeight])
	prefix.segmentRoots = slices.Clip(t.segmentRoots[:size>>(2*t.tileHeight)])
	return &prefix
}

// trim returns the suffix from size, a segment boundary that the tail must contain.
func (t *tail) trim(size ct.TreeSize) *tail {
	suffix, tileCount := *t, t.countEntries(size)>>t.tileHeight
	suffix.base, suffix.baseChecksum = *t.computeFrontier(size), t.getChecksum(size)
	suffix.entries, suffix.leafHashes = t.entries.dropPages(tileCount), t.leafHashes.dropPages(tileCount)
	suffix.tileRoots = slices.Clone(t.tileRoots[tileCount:])
	return &suffix
}

// extend appends serialized entries, computing every hash from their bytes. The
// caller must then setPositions, before it shares the result.
func (t *tail) extend(encoded []byte, hasIssuer func(ct.Fingerprint) bool) (*tail, error) {
	next := *t
	checksum := t.getChecksum(t.end.Size())
	for len(encoded) > 0 {
		leaf, rest, err := ct.CutLeaf(encoded)
		if err != nil {
			return nil, fmt.Errorf("entry %d: %w", next.end.Size(), err)
		}
		if leaf.Index() != ct.LeafIndex(next.end.Size()) {
			return nil, fmt.Errorf("entry %d has leaf_index %d", next.end.Size(), leaf.Index())
		}
		for fingerprint := range leaf.Fingerprints() {
			if !hasIssuer(fingerprint) {
				return nil, fmt.Errorf("entry %d has unknown issuer %x", leaf.Index(), fingerprint)
			}
		}
		encoded, checksum = rest, checksum.Extend(leaf.Bytes())
		record := ct.KeyRecord{Key: leaf.Key(), Timestamp: leaf.Timestamp()}
		next.appendEntry(entry{KeyRecord: record, length: uint32(len(leaf.Bytes())), checksum: checksum}, leaf.Hash())
	}
	return &next, nil
}

// appendEntry modifies a tail that is not yet shared.
func (t *tail) appendEntry(added entry, hash ct.Hash) {
	tileWidth := 1 << t.tileHeight
	t.entries.append(added)
	t.leafHashes.append(hash)
	t.end.Append(0, hash)
	if t.leafHashes.length%tileWidth == 0 {
		t.tileRoots = append(t.tileRoots, tree.ComputeRoot(t.leafHashes.slicePage(len(t.tileRoots), tileWidth)))
		if len(t.tileRoots)%tileWidth == 0 {
			t.segmentRoots = append(t.segmentRoots, tree.ComputeRoot(t.tileRoots[len(t.tileRoots)-tileWidth:]))
		}
	}
}

// findEntry returns the entry at index, or nil.
func (t *tail) findEntry(index ct.TreeSize) *entry {
	if index < t.base.Size() || index >= t.end.Size() {
		return nil
	}
	return t.entries.get(t.countEntries(index))
}

// setPositions records that the entries from start on are stored consecutively
// at position.
func (t *tail) setPositions(start ct.TreeSize, position wal.Position) {
	for entry := range t.iterateEntries(start, t.end.Size()) {
		entry.position = position
		position.Offset += int64(entry.length)
	}
}

// listExtents returns the WAL ranges that hold the entries [start, end).
func (t *tail) listExtents(start, end ct.TreeSize) (extents []*protocolpb.Extent) {
	var next wal.Position
	for entry := range t.iterateEntries(start, end) {
		if entry.position != next {
			next = entry.position
			extents = append(extents, &protocolpb.Extent{File: uint64(next.File), Offset: next.Offset})
		}
		extents[len(extents)-1].Length += entry.length
		next.Offset += int64(entry.length)
	}
	return extents
}
