package replica

import (
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/format/ct"
)

func getPosition(extent *protocolpb.Extent) wal.Position {
	return wal.Position{File: wal.FileNumber(extent.File), Offset: extent.Offset}
}

func (r *Replica) readExtents(extents ...*protocolpb.Extent) ([]byte, error) {
	length := 0
	for _, extent := range extents {
		length += int(extent.Length)
	}
	content := make([]byte, length)
	rest := content
	for _, extent := range extents {
		files, position := r.wal, getPosition(extent)
		if position.File.IsJournal() {
			files = r.set.journal.Log
		}
		if err := files.ReadAt(rest[:extent.Length], position); err != nil {
			return nil, err
		}
		rest = rest[extent.Length:]
	}
	return content, nil
}

// fileUsage holds the length of the live entries in each WAL file that has any.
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
