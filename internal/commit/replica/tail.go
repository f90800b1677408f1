package replica

import (
	"fmt"
	"iter"
	"slices"

	"navarretrust.example/tilelog/internal/commit/block"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
)

// entry is what a member keeps in memory for each unsealed entry.
type entry struct {
	ct.KeyRecord
	location
	length uint32
	// checksum covers the log up to and including this entry.
	checksum protocol.Checksum
}

// tail indexes the entries from a segment boundary to the end of a log. It is a
// value: methods return a new tail and never change elements that an existing
// one can see, so readers need no lock. Only one extension of a tail may be live.
// Locations are the exception: they change under Replica.filesMutex and writeMutex.
type tail struct {
	tileHeight int

	base         tree.Frontier
	baseChecksum protocol.Checksum
	end          tree.Frontier
	// entries, leafHashes and tileRoots start at base; segmentRoots starts at 0. A page is a tile.
	entries      pagedList[entry]
	leafHashes   pagedList[ct.Hash]
	tileRoots    []ct.Hash
	segmentRoots rootTree
}

// newTail returns an empty tail whose base is the end of segmentRoots.
func newTail(segmentRoots rootTree, baseChecksum protocol.Checksum) *tail {
	created := &tail{tileHeight: segmentRoots.tileHeight, baseChecksum: baseChecksum, segmentRoots: segmentRoots}
	created.entries.pageLength, created.leafHashes.pageLength = 1<<created.tileHeight, 1<<created.tileHeight
	created.base = segmentRoots.computeFrontier()
	created.end = created.base
	return created
}

// replaceBase returns an empty tail whose base has the segment roots of t that precede page, and those of page.
func (t *tail) replaceBase(page *protocolpb.Base) (*tail, error) {
	roots, err := ct.ParseHashes(page.SegmentRoots)
	if err != nil {
		return nil, err
	}
	if first, count := page.FirstSegment, uint64(t.segmentRoots.countRoots()); first > count || first%(1<<t.tileHeight) != 0 ||
		first+uint64(len(roots)) >= ct.MaxTreeSize>>(2*t.tileHeight) {
		return nil, fmt.Errorf("%d roots from segment %d do not extend whole tiles of the %d known ones", len(roots), first, count)
	}
	return newTail(t.segmentRoots.truncate(int(page.FirstSegment)).extend(roots...), protocol.Checksum(page.Checksum)), nil
}

// encodeLastBasePage returns the base's partial tile of segment roots, which is always in memory.
func (t *tail) encodeLastBasePage() *protocolpb.Base {
	count := t.countSegments(t.base.Size())
	first := count >> t.tileHeight << t.tileHeight
	roots := t.segmentRoots.getTile(0, first>>t.tileHeight, count-first)
	return &protocolpb.Base{FirstSegment: uint64(first), SegmentRoots: ct.EncodeHashes(roots), Checksum: uint32(t.baseChecksum)}
}

// countSegments returns the number of full segments below size.
func (t *tail) countSegments(size ct.TreeSize) int { return int(size >> (2 * t.tileHeight)) }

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
	prefix.segmentRoots = t.segmentRoots.truncate(t.countSegments(size))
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

// extend appends the entries of added, computing every hash from their bytes. Their
// positions are offsets in added, until the caller calls setPositions. Only then may it share the result.
func (t *tail) extend(added payload, hasIssuer func(ct.Fingerprint) bool) (*tail, error) {
	next, checksum := *t, t.getChecksum(t.end.Size())
	var start wal.Position
	err := added.scan(block.Hashes|block.Keys|block.Fingerprints, func(content *block.Content) error {
		for _, fingerprint := range content.Fingerprints {
			if !hasIssuer(fingerprint) {
				return fmt.Errorf("an entry from %d on has unknown issuer %x", next.end.Size(), fingerprint)
			}
		}
		current := location{position: start, blockLength: uint32(len(content.Block))}
		for i, leaf := range content.Leaves {
			if leaf.Index() != ct.LeafIndex(next.end.Size()) {
				return fmt.Errorf("entry %d has leaf_index %d", next.end.Size(), leaf.Index())
			}
			checksum = checksum.Extend(leaf.Bytes())
			record, length := ct.KeyRecord{Key: content.Keys[i], Timestamp: leaf.Timestamp()}, uint32(len(leaf.Bytes()))
			next.appendEntry(entry{KeyRecord: record, location: current, length: length, checksum: checksum}, content.Hashes[i])
			current = current.advance(length)
		}
		start = start.Advance(len(content.Block))
		return nil
	})
	return &next, err
}

// appendEntry modifies a tail that is not yet shared.
func (t *tail) appendEntry(added entry, hash ct.Hash) {
	tileWidth := 1 << t.tileHeight
	t.entries.append(added)
	t.leafHashes.append(hash)
	if t.leafHashes.length%tileWidth == 0 {
		t.tileRoots = append(t.tileRoots, t.end.ComputeSubtreeRoot(t.tileHeight, hash))
		if len(t.tileRoots)%tileWidth == 0 {
			t.segmentRoots = t.segmentRoots.extend(tree.ComputeRoot(t.tileRoots[len(t.tileRoots)-tileWidth:]))
		}
	}
	t.end.Append(0, hash)
}

// findEntry returns the entry at index, or nil.
func (t *tail) findEntry(index ct.TreeSize) *entry {
	if index < t.base.Size() || index >= t.end.Size() {
		return nil
	}
	return t.entries.get(t.countEntries(index))
}

// setPositions records that the argument of extend, whose first entry is start, is stored at position.
func (t *tail) setPositions(start ct.TreeSize, position wal.Position) {
	for entry := range t.iterateEntries(start, t.end.Size()) {
		entry.position = position.Advance(int(entry.position.Offset))
	}
}
