package replica

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"navarretrust.example/tilelog/internal/commit/block"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/format/ct"
)

// payload is consecutive entries, as a request carries them and the journal stores them.
type payload struct {
	content []byte
	// hasBlocks means that content is a concatenation of blocks, and not of entries.
	hasBlocks bool
}

func getPayload(chunk *protocolpb.Chunk) payload {
	if blocks := chunk.GetBlocks(); len(blocks) > 0 {
		return payload{content: blocks, hasBlocks: true}
	}
	return payload{content: chunk.GetEntries()}
}

// scan is like block.Scan. Uncompressed entries are one Content without a Block.
func (p payload) scan(fields block.Fields, visit func(*block.Content) error) error {
	if p.hasBlocks {
		return block.Scan(p.content, fields, visit)
	}
	var content block.Content
	if err := content.Parse(p.content, fields); err != nil {
		return err
	}
	return visit(&content)
}

// location says where an entry is stored: at position, or if blockLength is not zero,
// after skippedLength uncompressed bytes of the block at position.
type location struct {
	position                   wal.Position
	blockLength, skippedLength uint32
}

func getLocation(extent *protocolpb.Extent) location {
	return location{wal.Position{File: wal.FileNumber(extent.File), Offset: extent.Offset}, extent.BlockLength, extent.SkippedLength}
}

// advance returns the location that follows an entry of length bytes, in the same block if there is one.
func (l location) advance(length uint32) location {
	if l.blockLength == 0 {
		l.position = l.position.Advance(int(length))
	} else {
		l.skippedLength += length
	}
	return l
}

// extent is consecutive entries of length bytes, which are either uncompressed or in one block.
type extent struct {
	location
	length uint32
}

func (e extent) getStoredLength() int { return int(cmp.Or(e.blockLength, e.length)) }

// listExtents returns the extents of the entries [start, end).
func (t *tail) listExtents(start, end ct.TreeSize) (extents []extent) {
	var next location
	for entry := range t.iterateEntries(start, end) {
		if entry.location != next {
			extents = append(extents, extent{location: entry.location})
		}
		extents[len(extents)-1].length += entry.length
		next = entry.advance(entry.length)
	}
	return extents
}

func encodeExtents(extents []extent) (encoded []*protocolpb.Extent) {
	for _, e := range extents {
		encoded = append(encoded, &protocolpb.Extent{
			File: uint64(e.position.File), Offset: e.position.Offset, Length: e.length, BlockLength: e.blockLength, SkippedLength: e.skippedLength,
		})
	}
	return encoded
}

// extentReader holds the buffers of readExtents.
type extentReader struct{ stored, decompressed []byte }

var extentReaders = sync.Pool{New: func() any { return new(extentReader) }}

// readExtents appends the uncompressed entries of extents to entries. Those that are adjacent in a file share one read.
func (r *Replica) readExtents(entries []byte, extents []extent) ([]byte, error) {
	length := 0
	for _, e := range extents {
		length += int(e.length)
	}
	entries = slices.Grow(entries, length)
	reader := extentReaders.Get().(*extentReader)
	defer extentReaders.Put(reader)
	for len(extents) > 0 {
		count, storedLength, start := 0, 0, extents[0].position
		for ; count < len(extents) && extents[count].position == start.Advance(storedLength); count++ {
			storedLength += extents[count].getStoredLength()
		}
		files := r.wal
		if start.File.IsJournal() {
			files = r.set.journal.Log
		}
		reader.stored = slices.Grow(reader.stored[:0], storedLength)[:storedLength]
		if err := files.ReadAt(reader.stored, start); err != nil {
			return nil, err
		}
		for _, e := range extents[:count] {
			var err error
			if entries, err = reader.appendEntries(entries, e, reader.stored[e.position.Offset-start.Offset:][:e.getStoredLength()]); err != nil {
				return nil, fmt.Errorf("%w: at %v: %w", wal.ErrCorrupt, e.position, err)
			}
		}
		extents = extents[count:]
	}
	return entries, nil
}

// appendEntries appends the entries of e, given its stored bytes.
func (reader *extentReader) appendEntries(entries []byte, e extent, stored []byte) ([]byte, error) {
	if e.blockLength == 0 {
		return append(entries, stored...), nil
	}
	first, _, err := block.Cut(stored)
	if err != nil {
		return nil, err
	}
	if reader.decompressed, err = first.AppendEntries(reader.decompressed[:0]); err != nil {
		return nil, err
	}
	if end := int(e.skippedLength) + int(e.length); end > len(reader.decompressed) {
		return nil, fmt.Errorf("the block has %d uncompressed bytes, expected at least %d", len(reader.decompressed), end)
	}
	return append(entries, reader.decompressed[e.skippedLength:][:e.length]...), nil
}

// fileUsage holds the uncompressed length of the live entries in each WAL file that has any.
type fileUsage map[wal.FileNumber]int64

// addEntries counts the entries of t from start on.
func (u fileUsage) addEntries(t *tail, start ct.TreeSize) fileUsage {
	var file wal.FileNumber
	var length int64
	for entry := range t.iterateEntries(min(max(start, t.base.Size()), t.end.Size()), t.end.Size()) {
		if entry.position.File != file {
			u[file] += length
			file, length = entry.position.File, 0
		}
		length += int64(entry.length)
	}
	u[file] += length
	delete(u, 0)
	return u
}
