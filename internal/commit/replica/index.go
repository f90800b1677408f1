package replica

import (
	"encoding/binary"
	"fmt"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/format/ct"
)

// A snapshot has one row per entry, so that Open need not read the entries: the key,
// the leaf hash, and the big-endian timestamp, length and checksum.
const (
	rowHashOffset      = len(ct.DedupKey{})
	rowTimestampOffset = rowHashOffset + ct.HashSize
	rowLengthOffset    = rowTimestampOffset + 8
	rowChecksumOffset  = rowLengthOffset + 4
	rowLength          = rowChecksumOffset + 4
)

var errInvalidIndex = fmt.Errorf("%w: a snapshot's rows do not match its extents and relocations", wal.ErrCorrupt)

// encodeRows returns the rows of the entries from start on.
func (t *tail) encodeRows(start ct.TreeSize) []byte {
	rows := make([]byte, 0, int(t.end.Size()-start)*rowLength)
	for i := t.countEntries(start); i < t.entries.length; i++ {
		entry := t.entries.get(i)
		rows = append(append(rows, entry.Key[:]...), t.leafHashes.get(i)[:]...)
		rows = binary.BigEndian.AppendUint64(rows, uint64(entry.Timestamp))
		rows = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(rows, entry.length), uint32(entry.checksum))
	}
	return rows
}

// extendFromSnapshot appends the entries that a snapshot's rows describe, and applies its relocations.
func (t *tail) extendFromSnapshot(record *protocolpb.WALRecord, stored wal.Record) (*tail, error) {
	next, rows := *t, stored.Payload
	for _, extent := range record.Extents {
		for current, length := getLocation(extent), uint32(0); length < extent.Length; rows = rows[rowLength:] {
			if len(rows) < rowLength {
				return nil, errInvalidIndex
			}
			added := entry{
				KeyRecord: ct.KeyRecord{Key: ct.DedupKey(rows), Timestamp: ct.Timestamp(binary.BigEndian.Uint64(rows[rowTimestampOffset:]))},
				location:  current,
				length:    binary.BigEndian.Uint32(rows[rowLengthOffset:]),
				checksum:  protocol.Checksum(binary.BigEndian.Uint32(rows[rowChecksumOffset:])),
			}
			next.appendEntry(added, ct.Hash(rows[rowHashOffset:]))
			current, length = current.advance(added.length), length+added.length
		}
	}
	position := stored.Position.Advance(len(stored.Payload) - len(rows))
	for _, relocation := range record.Snapshot.Relocations {
		start, end := ct.TreeSize(relocation.Start), ct.TreeSize(relocation.End)
		if !next.contains(start) || !next.contains(end) {
			return nil, errInvalidIndex
		}
		for entry := range next.iterateEntries(start, end) {
			entry.location, position = location{position: position}, position.Advance(int(entry.length))
		}
	}
	if position != stored.Position.Advance(len(stored.Payload)) {
		return nil, errInvalidIndex
	}
	return &next, nil
}
