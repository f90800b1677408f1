package replica

import (
	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/format/ct"
)

// relocationPlan holds, for each file whose entries a snapshot copies, the offset from which it does.
type relocationPlan map[wal.FileNumber]int64

// listRelocations returns the ranges of t's entries that plan covers.
func (t *tail) listRelocations(plan relocationPlan) (relocations []*protocolpb.Relocation) {
	if len(plan) == 0 {
		return nil
	}
	index := uint64(t.base.Size())
	for entry := range t.iterateEntries(t.base.Size(), t.end.Size()) {
		if offset, isPlanned := plan[entry.position.File]; isPlanned && entry.position.Offset >= offset {
			if len(relocations) == 0 || relocations[len(relocations)-1].End != index {
				relocations = append(relocations, &protocolpb.Relocation{Start: index})
			}
			relocations[len(relocations)-1].End = index + 1
		}
		index++
	}
	return relocations
}

// captureState returns the durable state, the size from which its entries differ from
// the previous capture's, and the files that later journal records may refer to.
func (r *Replica) captureState() (captured storedState, unchangedSize ct.TreeSize, usage fileUsage) {
	durableEnd := r.set.journal.GetDurableEnd()
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	if usage = (fileUsage{}); r.staged != nil {
		usage.addEntries(r.staged.tail, r.staged.start)
		usage.addRootPages(r.staged.rootPages)
	}
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	for _, queued := range r.pending {
		if queued.acceptsHead {
			usage.addEntries(queued.tail, queued.start)
			usage.addRootPages(queued.rootPages)
		}
	}
	captured, unchangedSize, r.unchangedSize = r.state.storedState, r.unchangedSize, r.state.tail.end.Size()
	if r.isDetached {
		captured.journalPosition = wal.Position{}
	} else if captured.journalPosition.Compare(durableEnd) < 0 {
		captured.journalPosition = durableEnd
	}
	return captured, unchangedSize, usage
}

// writeSnapshot stores the durable state in the shard's own files, with the entries that
// plan covers by value and the others by position. Appends continue meanwhile. The caller
// holds Set.snapshotMutex.
func (r *Replica) writeSnapshot(plan relocationPlan) error {
	captured, unchangedSize, usage := r.captureState()
	issuers, err := r.issuers.Flush()
	if err != nil {
		return err
	}
	t, snapshot := captured.tail, &protocolpb.Snapshot{
		LogId: r.log.ID[:], Origin: r.log.Origin, Suspect: captured.suspect, HasRows: true, Relocations: captured.tail.listRelocations(plan),
		IssuerLength: issuers.Length, IssuerCount: issuers.Count, IssuerSalt: issuers.Salt,
		JournalFile: uint64(captured.journalPosition.File), JournalOffset: captured.journalPosition.Offset,
	}
	var relocated []byte
	for _, relocation := range snapshot.Relocations {
		entries, err := r.readVerifiedEntries(nil, t, ct.TreeSize(relocation.Start), ct.TreeSize(relocation.End))
		if err != nil {
			return err
		}
		relocated = append(relocated, entries...)
	}
	record := &protocolpb.WALRecord{
		Snapshot: snapshot, Promised: captured.promised.Encode(), Head: captured.head.Encoded, CommittedHead: captured.encodeCommittedHead(),
		Restriction: captured.restriction,
	}
	if err := r.storeSnapshot(record, t, unchangedSize, relocated); err != nil {
		return err
	}
	r.updatePositions(t, snapshot.Relocations, r.wal.End().Advance(-len(relocated)))
	r.referencedFiles = usage.addEntries(t, 0)
	return r.wal.RemoveFiles(func(number wal.FileNumber) bool { return number >= r.wal.End().File || usage[number] > 0 })
}

// storeSnapshot appends what has changed since the previous snapshot, or starts a file with all of t.
func (r *Replica) storeSnapshot(record *protocolpb.WALRecord, t *tail, unchangedSize ct.TreeSize, relocated []byte) error {
	encodeRecord := func(base *protocolpb.Base, start ct.TreeSize) (wal.Record, error) {
		record.Chunk, record.Extents = &protocolpb.Chunk{Base: base, Start: uint64(start)}, encodeExtents(t.listExtents(start, t.end.Size()))
		metadata, err := proto.Marshal(record)
		return wal.Record{Metadata: metadata, Payload: append(t.encodeRows(start), relocated...)}, err
	}
	previousBase := r.snapshotBase
	r.snapshotBase = t.base.Size()
	if r.wal.End().Offset < r.rotationOffset && previousBase <= t.base.Size() && t.contains(unchangedSize) {
		record.Snapshot.TrimmedSize = uint64(t.base.Size())
		increment, err := encodeRecord(nil, unchangedSize)
		if err == nil && increment.CanAppend() {
			_, err = r.wal.Append(increment)
			return err
		}
	}
	record.Snapshot.TrimmedSize = 0
	base, err := r.storeBase(t, record.Snapshot)
	if err != nil {
		return err
	}
	whole, err := encodeRecord(base, t.base.Size())
	if err == nil {
		_, err = r.wal.StartFile(whole)
	}
	// The increments at least equal the whole tail, so each row is written at most about twice.
	r.rotationOffset = r.wal.End().Offset + max(r.options.MaxFileBytes, r.wal.End().Offset)
	return err
}

// updatePositions records that the relocated entries of captured now start at position.
// When it returns, no reader uses a tail from before the capture.
func (r *Replica) updatePositions(captured *tail, relocations []*protocolpb.Relocation, position wal.Position) {
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	r.stateMutex.Lock()
	tails := []*tail{captured, r.state.tail}
	for _, queued := range r.pending {
		tails = append(tails, queued.tail)
	}
	r.stateMutex.Unlock()
	if r.staged != nil {
		tails = append(tails, r.staged.tail)
	}
	for _, relocation := range relocations {
		for index := ct.TreeSize(relocation.Start); index < ct.TreeSize(relocation.End); index++ {
			original := *captured.findEntry(index)
			for _, t := range tails {
				if entry := t.findEntry(index); entry != nil && entry.location == original.location {
					entry.location = location{position: position}
				}
			}
			position = position.Advance(int(original.length))
		}
	}
}
