package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/format/ct"
)

// damagedSuffix names the directory to which an unusable WAL is moved.
const damagedSuffix = ".damaged"

var errClosed = errors.New("replica is closed")

// openReplica replays the shard's WAL and starts a new file.
func openReplica(options *Options, log *ct.Log, suspect bool) (*Replica, error) {
	directory := options.FS.PathJoin(options.Directory, string(log.Name))
	files, err := wal.Open(options.FS, directory)
	if err != nil {
		return nil, err
	}
	defer files.CloseRemovedFiles()
	r := &Replica{
		options: options, log: log, wal: files, issuers: &issuerSet{}, complaints: map[complaint]time.Time{},
		publication: make(chan struct{}), acceptance: make(chan struct{}),
	}
	r.state.tail, _ = newTail(options.TileHeight, nil) // An empty base is valid.
	records, err := files.Replay()
	if len(records) > 0 {
		if err != nil {
			options.Logger.Warn("discarding the WAL after a damaged record", "shard", log.Name, "error", err)
			suspect = true
		}
		err = r.replayRecords(records)
	}
	if errors.Is(err, wal.ErrCorrupt) || errors.Is(err, errMismatch) {
		options.Logger.Warn("replacing a damaged WAL", "shard", log.Name, "moved_to", directory+damagedSuffix, "error", err)
		if err := errors.Join(files.Close(), options.FS.RemoveAll(directory+damagedSuffix), options.FS.Rename(directory, directory+damagedSuffix)); err != nil {
			return nil, err
		}
		return openReplica(options, log, true)
	}
	if err == nil {
		// After a failed fsync the last record is readable but not durable, so
		// its entries are written again.
		var last wal.Position
		if len(records) > 0 {
			last = records[len(records)-1].Position
		}
		r.state.suspect = r.state.suspect || suspect
		err = r.writeSnapshot(r.state.tail, findFirstEntryFrom(r.state.tail, last))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", directory, err), files.Close())
	}
	return r, nil
}

func (r *Replica) replayRecords(records []wal.Record) error {
	for _, stored := range records {
		record := &protocolpb.WALRecord{}
		if err := proto.Unmarshal(stored.Metadata, record); err != nil {
			return fmt.Errorf("%w: %w", wal.ErrCorrupt, err)
		}
		if record.Snapshot != nil {
			if err := r.stageSnapshot(record); err != nil {
				return err
			}
			record.Chunk, record.ExtendsStaged = &protocolpb.Chunk{Start: uint64(r.staged.end.Size())}, true
		}
		if record.Chunk != nil {
			record.Chunk.Entries = stored.Payload
		}
		if err := r.replayRecord(record, stored.Position); err != nil {
			return err
		}
		r.state.suspect = r.state.suspect || record.Snapshot.GetSuspect()
	}
	return nil
}

func (r *Replica) replayRecord(record *protocolpb.WALRecord, position wal.Position) error {
	return r.applyRecord(record, func(*protocolpb.WALRecord) (wal.Position, error) { return position, nil })
}

// stageSnapshot restores the promise, and stages the base and the extents.
func (r *Replica) stageSnapshot(record *protocolpb.WALRecord) error {
	snapshot := record.Snapshot
	if !bytes.Equal(snapshot.LogId, r.log.ID[:]) || snapshot.Origin != r.log.Origin {
		return fmt.Errorf("WAL belongs to log ID %x with origin %q, but shard %s is configured with log ID %x and origin %q",
			snapshot.LogId, snapshot.Origin, r.log.Name, r.log.ID, r.log.Origin)
	}
	for _, part := range []*protocolpb.WALRecord{{Promised: record.Promised}, {Chunk: record.Chunk}} {
		if err := r.replayRecord(part, wal.Position{}); err != nil {
			return err
		}
	}
	for _, extent := range snapshot.Extents {
		entries, err := r.readExtents(extent)
		if err != nil {
			return err
		}
		chunk := &protocolpb.Chunk{Start: uint64(r.staged.end.Size()), Entries: entries}
		if err := r.replayRecord(&protocolpb.WALRecord{Chunk: chunk, ExtendsStaged: true}, getPosition(extent)); err != nil {
			return err
		}
	}
	return nil
}

func getPosition(extent *protocolpb.Snapshot_Extent) wal.Position {
	return wal.Position{File: wal.FileNumber(extent.File), Offset: extent.Offset}
}

func sumLengths(extents []*protocolpb.Snapshot_Extent) (length int) {
	for _, extent := range extents {
		length += int(extent.Length)
	}
	return length
}

func (r *Replica) readExtents(extents ...*protocolpb.Snapshot_Extent) ([]byte, error) {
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

func (r *Replica) appendRecord(record *protocolpb.WALRecord) (wal.Position, error) {
	return r.writeRecord(record, r.wal.Append)
}

// writeRecord stores the chunk's entries as the payload, and the rest of the
// record as metadata.
func (r *Replica) writeRecord(record *protocolpb.WALRecord, write func(wal.Record) (wal.Position, error)) (wal.Position, error) {
	if r.failure != nil {
		return wal.Position{}, r.failure
	}
	chunk := record.Chunk
	if chunk != nil {
		record.Chunk = &protocolpb.Chunk{Base: chunk.Base, Start: chunk.Start, Issuers: chunk.Issuers}
	}
	metadata, err := proto.Marshal(record)
	record.Chunk = chunk
	if err != nil {
		return wal.Position{}, err
	}
	position, err := write(wal.Record{Metadata: metadata, Payload: chunk.GetEntries()})
	if err != nil {
		r.failure = r.reportDiskFault(err)
	}
	return position, r.failure
}

func (r *Replica) reportDiskFault(err error) error {
	err = fmt.Errorf("WAL of shard %s: %w", r.log.Name, err)
	r.options.Fail(err)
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
	entries, err := r.readEntries(next, copyStart, next.end.Size())
	if err != nil {
		return err
	}
	current, extents := r.getState(), next.listExtents(next.base.Size(), copyStart)
	position, err := r.writeRecord(&protocolpb.WALRecord{
		Snapshot: &protocolpb.Snapshot{LogId: r.log.ID[:], Origin: r.log.Origin, Suspect: current.suspect, Extents: extents},
		Promised: current.promised.Encode(),
		Chunk:    &protocolpb.Chunk{Base: next.encodeBase(), Start: uint64(next.base.Size()), Entries: entries, Issuers: r.issuers.list()},
		Head:     current.head.Encoded,
	}, r.wal.StartFile)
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
	r.staged = nil
	r.updateState(func(s *state) { s.tail = &relocated })

	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	err = r.wal.RemoveFiles(func(number wal.FileNumber) bool {
		return slices.ContainsFunc(extents, func(extent *protocolpb.Snapshot_Extent) bool { return extent.File == uint64(number) })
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
	return r.rotateFile(current.tail.trim(size))
}

func (r *Replica) close() error {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	r.failure = errClosed
	r.updateState(func(s *state) { s.tail, s.published, s.recovered = &tail{}, 0, false })
	return r.wal.Close()
}
