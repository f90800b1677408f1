package replica

import (
	"cmp"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/format/ct"
)

var errClosed = errors.New("replica is closed")

func getPosition(extent *protocolpb.Extent) wal.Position {
	return wal.Position{File: wal.FileNumber(extent.File), Offset: extent.Offset}
}

func sumLengths(extents []*protocolpb.Extent) (length int) {
	for _, extent := range extents {
		length += int(extent.Length)
	}
	return length
}

func (r *Replica) readExtents(extents ...*protocolpb.Extent) ([]byte, error) {
	content := make([]byte, sumLengths(extents))
	rest := content
	for _, extent := range extents {
		if err := r.wal.ReadAt(rest[:extent.Length], getPosition(extent)); err != nil {
			return nil, err
		}
		rest = rest[extent.Length:]
	}
	return content, nil
}

// writeRecord returns the position of entries.
func (r *Replica) writeRecord(record *protocolpb.WALRecord, entries []byte, write func(wal.Record) (wal.Position, error)) (wal.Position, error) {
	metadata, err := proto.Marshal(record)
	if err = cmp.Or(r.failure, err); err != nil {
		return wal.Position{}, err
	}
	return write(wal.Record{Metadata: metadata, Payload: entries})
}

// checkWrite passes on the result of an operation under writeMutex. Anything but a
// refusal is a disk fault, after which nothing is written.
func (r *Replica) checkWrite(err error) error {
	if err != nil && !errors.Is(err, errMismatch) && r.failure == nil {
		r.failure = r.reportDiskFault(err)
	}
	return err
}

// findFirstEntryFrom returns the size from which all entries are stored in the
// file of position, at or after it. Positions increase with the index.
func findFirstEntryFrom(t *tail, position wal.Position) ct.TreeSize {
	size := t.end.Size()
	for ; size > t.base.Size(); size-- {
		if stored := t.entries.get(t.countEntries(size) - 1).position; stored.File != position.File || stored.Offset < position.Offset {
			break
		}
	}
	return size
}

// rotateFile starts a new file with next as the tail. If the current file holds
// few live entries, as in an idle shard, they move along so that it can be
// removed. That bounds the WAL by a constant multiple of the tail.
func (r *Replica) rotateFile(next *tail) error {
	const maxSpaceAmplification = 16
	copyStart := findFirstEntryFrom(next, wal.Position{File: r.wal.End().File})
	if sumLengths(next.listExtents(copyStart, next.end.Size())) > int(r.options.MaxFileBytes/maxSpaceAmplification) {
		copyStart = next.end.Size()
	}
	return r.writeSnapshot(next, copyStart)
}

// writeSnapshot starts a file that holds the whole state with next as the tail:
// entries from copyStart on by value, earlier ones by position. It then removes
// the files that nothing refers to.
func (r *Replica) writeSnapshot(next *tail, copyStart ct.TreeSize) error {
	if r.failure != nil {
		return r.failure
	}
	entries, err := r.readEntries(next, copyStart, next.end.Size())
	if err != nil {
		return err
	}
	issuers, err := r.issuers.Flush()
	if err != nil {
		return err
	}
	current, extents := r.getState(), next.listExtents(next.base.Size(), copyStart)
	position, err := r.writeRecord(&protocolpb.WALRecord{
		Snapshot: &protocolpb.Snapshot{
			LogId: r.log.ID[:], Origin: r.log.Origin, Suspect: current.suspect,
			IssuerLength: issuers.Length, IssuerCount: issuers.Count, IssuerSalt: issuers.Salt,
		},
		Extents:  extents,
		Promised: current.promised.Encode(),
		Chunk:    &protocolpb.Chunk{Base: next.encodeBase(), Start: uint64(next.base.Size())},
		Head:     current.head.Encoded,

		CommittedHead: current.encodeCommittedHead(),
	}, entries, r.wal.StartFile)
	if err != nil {
		return err
	}
	relocated := *next
	if len(entries) > 0 {
		relocated.entries = next.entries.truncate(next.countEntries(copyStart))
		for entry := range next.iterateEntries(copyStart, next.end.Size()) {
			relocated.entries.append(*entry)
		}
		relocated.setPositions(copyStart, position)
	}
	if r.staged != nil {
		extents = append(extents, r.staged.listExtents(r.staged.base.Size(), r.staged.end.Size())...)
	}
	r.updateState(func(s *state) { s.tail = &relocated })

	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	err = r.wal.RemoveFiles(func(number wal.FileNumber) bool {
		return slices.ContainsFunc(extents, func(extent *protocolpb.Extent) bool { return extent.File == uint64(number) })
	})
	if err != nil {
		return r.reportDiskFault(err)
	}
	return nil
}

// Trim discards the entries of the published segments below size. The caller
// guarantees that those segments are durable on f+1 nodes.
func (r *Replica) Trim(size ct.TreeSize) error {
	defer r.wal.CloseRemovedFiles() // After the unlock, so that no append waits for it.
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	current, segmentHeight := r.getState(), 2*r.options.TileHeight
	size = min(size, current.published) >> segmentHeight << segmentHeight
	if size <= current.tail.base.Size() {
		return nil
	}
	r.staged = nil
	return r.checkWrite(r.rotateFile(current.tail.trim(size)))
}

func (r *Replica) close() error {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	r.failure = errClosed
	r.updateState(func(s *state) { s.tail, s.published, s.recovered = &tail{}, 0, false })
	return r.closeFiles()
}

func (r *Replica) closeFiles() error {
	if r.issuers == nil {
		return r.wal.Close()
	}
	return errors.Join(r.wal.Close(), r.issuers.Close())
}
