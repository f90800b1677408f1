package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/commit/issuerstore"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/format/ct"
)

// DamagedSuffix names the directory to which an unusable WAL is moved.
const DamagedSuffix = ".damaged"

func (r *Replica) joinPath(name string) string {
	return filepath.Join(r.options.Directory, string(r.log.Name), name)
}

// openReplica replays the shard's WAL. log has only a name if the shard is not configured.
func (s *Set) openReplica(log *ct.Log, suspect bool) (r *Replica, err error) {
	options := &s.options
	r = &Replica{
		set: s, options: options, log: log, suspicions: map[suspicion]time.Time{}, unsynced: relocationPlan{},
		publication: make(chan struct{}),
	}
	r.state.tail = newTail(rootTree{tileHeight: options.TileHeight}, 0)
	directory := r.joinPath("")
	r.rootFile = rootFile{fileSystem: options.FS, directory: directory, path: r.joinPath(rootFileName)}
	if r.wal, err = wal.Open(options.FS, directory); err != nil {
		return nil, err
	}
	if err = r.restoreState(suspect); isUnreadable(err) {
		err = cmp.Or(r.checkReplaceable(err), fmt.Errorf("%w: %w", wal.ErrCorrupt, err))
	}
	switch {
	case errors.Is(err, wal.ErrCorrupt) || errors.Is(err, errMismatch):
		s.discardCount.Add(1)
		options.Logger.Warn("replacing a damaged WAL", "shard", log.Name, "moved_to", directory+DamagedSuffix, "error", err)
		if err := errors.Join(r.closeFiles(), options.FS.RemoveAll(directory+DamagedSuffix), options.FS.Rename(directory, directory+DamagedSuffix)); err != nil {
			return nil, err
		}
		return s.openReplica(log, true)
	case err != nil:
		return nil, errors.Join(fmt.Errorf("%s: %w", directory, err), r.closeFiles())
	}
	return r, nil
}

func (r *Replica) restoreState(suspect bool) error {
	var snapshot *protocolpb.Snapshot
	visitRecord := func(stored wal.Record, writeStart wal.Position) error {
		record := &protocolpb.WALRecord{}
		if err := proto.Unmarshal(stored.Metadata, record); err != nil {
			return fmt.Errorf("%w: %w", wal.ErrCorrupt, err)
		}
		if record.Snapshot != nil || r.issuers == nil {
			snapshot = record.Snapshot
			r.state.journalPosition = wal.Position{File: wal.FileNumber(snapshot.GetJournalFile()), Offset: snapshot.GetJournalOffset()}
			if err := r.openIssuers(snapshot); err != nil {
				return err
			}
		} else if stored.Position.File.IsJournal() {
			r.state.journalPosition = stored.Position
		}
		r.unsynced[writeStart.File] = writeStart.Offset
		return r.replayRecord(record, stored)
	}
	damage, err := r.wal.Replay(func(stored wal.Record) error { return visitRecord(stored, stored.Position) })
	switch {
	case err == nil && r.issuers == nil:
		err = cmp.Or(damage, r.openIssuers(nil))
	case err == nil && damage == nil && r.state.journalPosition.File.IsJournal():
		damage, err = r.set.journal.Replay(r.log.Name, r.state.journalPosition, visitRecord)
	}
	if err = cmp.Or(err, r.checkIdentity(snapshot)); err != nil {
		return err
	}
	if damage != nil {
		r.set.discardCount.Add(1)
		r.options.Logger.Warn("discarding the WAL after a damaged record", "shard", r.log.Name, "error", damage)
	}
	// A flush may find the issuer file damaged. In the first snapshot, that would prevent the start.
	if _, err := r.issuers.Flush(); err != nil {
		return err
	}
	r.staged, r.state.suspect = nil, r.state.suspect || suspect || damage != nil
	if !r.isVerificationRequested() && damage == nil {
		return nil
	}
	if err := r.verifyFiles(context.Background()); err != nil {
		return err
	}
	return r.options.FS.RemoveAll(r.joinPath(verificationFileName))
}

func (r *Replica) openIssuers(snapshot *protocolpb.Snapshot) (err error) {
	state := issuerstore.State{
		Length: snapshot.GetIssuerLength(), Count: snapshot.GetIssuerCount(), Salt: cmp.Or(snapshot.GetIssuerSalt(), uint64(r.options.BootID)),
	}
	if r.issuers != nil {
		r.issuers.Reset(state)
		return nil
	}
	r.issuers, err = issuerstore.Open(r.options.FS, r.joinPath(""), state)
	return err
}

// checkIdentity refuses another log's WAL. One without a head belongs to no log yet.
func (r *Replica) checkIdentity(snapshot *protocolpb.Snapshot) error {
	if r.log.Origin == "" {
		copy(r.log.ID[:], snapshot.GetLogId())
		r.log.Origin = snapshot.GetOrigin()
	}
	if !r.state.head.Exists() && !r.state.committedHead.Exists() || bytes.Equal(snapshot.GetLogId(), r.log.ID[:]) && snapshot.GetOrigin() == r.log.Origin {
		return nil
	}
	return fmt.Errorf("WAL belongs to log ID %x with origin %q, but shard %s is configured with log ID %x and origin %q",
		snapshot.GetLogId(), snapshot.GetOrigin(), r.log.Name, r.log.ID, r.log.Origin)
}

// replayRecord verifies a record like a live request, and applies it.
func (r *Replica) replayRecord(record *protocolpb.WALRecord, stored wal.Record) error {
	if record.Promised != nil {
		r.state.promised = protocol.ParseEpoch(record.Promised)
	}
	if record.Restriction != nil {
		r.state.restriction = record.Restriction
	}
	if record.CommittedHead != nil {
		var err error
		if r.state.committedHead, err = protocol.ParseHead(record.CommittedHead); err != nil {
			return fmt.Errorf("%w: %w", wal.ErrCorrupt, err)
		}
		r.state.suspect = false
	}
	added, err := r.selectNewIssuers(slices.Concat(record.Issuers, record.Chunk.GetIssuers()))
	if r.issuers.Add(added.issuers); err != nil || record.Chunk == nil {
		return err
	}
	if !record.ExtendsStaged {
		r.staged = nil
	}
	if size := ct.TreeSize(record.Snapshot.GetTrimmedSize()); size > r.state.tail.base.Size() {
		if !r.state.tail.contains(size) {
			return errInvalidIndex
		}
		r.state.tail = r.state.tail.trim(size)
	}
	if err := r.replayEarlierRoots(record); err != nil {
		return err
	}
	if r.staged, err = r.beginChunk(record.Chunk.Base, ct.TreeSize(record.Chunk.Start)); err != nil {
		return err
	}
	head, err := protocol.ParseHead(record.Head)
	if err = cmp.Or(r.replayChunk(record, stored), err); err == nil && head.Exists() {
		err = r.checkHead(r.staged.tail, head)
		r.state.head, r.state.tail, r.state.suspect = head, r.staged.tail, false
	}
	r.state.suspect = r.state.suspect || record.Snapshot.GetSuspect()
	return err
}

// replayChunk extends r.staged by the record's entries.
func (r *Replica) replayChunk(record *protocolpb.WALRecord, stored wal.Record) (err error) {
	if record.Snapshot.GetHasRows() {
		r.staged.tail, err = r.staged.extendFromSnapshot(record, stored)
		return err
	}
	for _, encoded := range slices.Concat(record.Snapshot.GetExtents(), record.Extents) {
		if err := r.replayExtent(extent{getLocation(encoded), encoded.Length}); err != nil {
			return err
		}
	}
	start := r.staged.end.Size()
	err = r.extendStaging(r.staged, payload{stored.Payload, record.HasBlocks}, issuerList{})
	r.staged.setPositions(start, stored.Position)
	return err
}

func (r *Replica) replayExtent(e extent) error {
	entries, err := r.readExtents(nil, []extent{e})
	if err != nil {
		return err
	}
	start := r.staged.end.Size()
	err = r.extendStaging(r.staged, payload{content: entries}, issuerList{})
	for entry := range r.staged.iterateEntries(start, r.staged.end.Size()) {
		entry.location, e.location = e.location, e.advance(entry.length)
	}
	return err
}
