// Package replica is a write set member: it fences old epochs, verifies and stores
// a shard's unsealed tail, and serves the part of it that is published.
//
// Every operation is a synchronous call without timers or goroutines, so the
// simulation runs this code unchanged.
package replica

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/format/ct"
)

var (
	errEpoch    = errors.New("member has promised another epoch")
	errBootID   = errors.New("request is addressed to another boot of the member")
	errMismatch = errors.New("chunk does not match the member's tail")
)

// Replica is one node's copy of one shard's tail.
type Replica struct {
	options *Options
	log     *ct.Log
	issuers *issuerSet

	// writeMutex serializes WAL writes and guards staged and failure.
	writeMutex sync.Mutex
	wal        *wal.Log
	// staged is a tail under construction, or nil. It replaces the accepted tail
	// only together with its head, so an interrupted copy loses nothing.
	staged *tail
	// failure is the first write error. No write follows it.
	failure error

	// filesMutex keeps WAL files from being removed while they are read.
	filesMutex sync.RWMutex

	// stateMutex guards state, and is never held during I/O.
	stateMutex sync.Mutex
	state      state
	// complaints holds when each standby last failed to reach the sequencer.
	complaints map[complaint]time.Time
	// publication is closed and replaced when state.published grows.
	publication chan struct{}
	// acceptance is closed and replaced when a head is accepted.
	acceptance chan struct{}
}

type state struct {
	// These fields are durable, and change only under writeMutex. tail matches head.
	promised protocol.Epoch
	head     protocol.Head
	tail     *tail
	suspect  bool

	// The remaining fields start from zero in every boot, because any restart may
	// have been a rollback.
	recovered bool
	bindings  protocol.Bindings
	// recoveryTimestamp is that of a head accepted since recovery. Every
	// checkpoint published to another boot is older.
	recoveryTimestamp ct.Timestamp
	checkpoint        ct.Checkpoint
	// unmatched is an earlier checkpoint that the tail has yet to reach. Without
	// it, a member that always trails the newest one would publish nothing.
	unmatched ct.TreeHead
	// published is the size up to which tail has matched a signed checkpoint.
	published     ct.TreeSize
	lastHeartbeat time.Time
}

func (r *Replica) getState() state {
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	return r.state
}

// updateState applies update, and then extends the published prefix if the tail
// matches the checkpoint.
func (r *Replica) updateState(update func(*state)) {
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	s := &r.state
	update(s)
	for _, signed := range []ct.TreeHead{s.checkpoint.TreeHead, s.unmatched} {
		if signed.Size > s.published && s.tail.contains(signed.Size) && s.tail.computeFrontier(signed.Size).Root() == signed.Root {
			s.published = signed.Size
			close(r.publication)
			r.publication = make(chan struct{})
		}
	}
	if s.unmatched.Size <= s.tail.end.Size() {
		s.unmatched = s.checkpoint.TreeHead
	}
}

// getCommittedSize returns the size up to which the tail can never change.
func (s *state) getCommittedSize() ct.TreeSize {
	return max(s.head.CommittedSize, s.published, s.tail.base.Size())
}

// fence durably promises to refuse epochs below the request's.
func (r *Replica) fence(request *protocolpb.Fence) error {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	epoch, promised := protocol.ParseEpoch(request.Epoch), r.getState().promised
	if !promised.Admits(epoch) {
		return errEpoch
	}
	if epoch != promised {
		if err := r.applyRecord(&protocolpb.WALRecord{Promised: request.Epoch}, r.appendRecord); err != nil {
			return err
		}
	}
	r.updateState(func(s *state) {
		s.lastHeartbeat = r.options.MonotonicClock()
		s.bindings = s.bindings.Merge(protocol.ParseBindings(request.Bindings))
		if s.bindings.Supersedes(protocol.Binding{Member: r.options.Name, BootID: r.options.BootID, Counter: s.head.Epoch.Counter}) {
			s.recovered = false
		}
	})
	return nil
}

// append stages a chunk and, if the request has a head, accepts the staged tail.
// A sequencer addresses only boot IDs that it knew before it created its epoch,
// so accepting any head recovers the member.
func (r *Replica) append(request *protocolpb.Append) error {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	current := r.getState()
	if protocol.ParseEpoch(request.Epoch) != current.promised {
		return errEpoch
	}
	head, err := protocol.ParseHead(request.Head)
	if err != nil {
		return err
	}
	if head.Exists() && head.Epoch == current.head.Epoch && !head.IsAfter(current.head) {
		return nil // A retransmission: the accepted tail already extends head.
	}
	record := &protocolpb.WALRecord{
		Chunk: request.Chunk, Head: request.Head,
		ExtendsStaged: r.staged != nil && r.staged.end.Size() == ct.TreeSize(request.Chunk.GetStart()),
	}
	if err := r.applyRecord(record, r.appendRecord); err != nil {
		r.staged = nil
		return err
	}
	if !head.Exists() {
		return nil
	}
	r.updateState(func(s *state) {
		if !s.recovered || head.Timestamp < s.recoveryTimestamp {
			s.recovered, s.recoveryTimestamp = true, head.Timestamp
		}
		close(r.acceptance)
		r.acceptance = make(chan struct{})
	})
	if r.wal.End().Offset < r.options.MaxFileBytes {
		return nil
	}
	defer r.wal.CloseRemovedFiles()
	return r.rotateFile(r.getState().tail)
}

// storeFunc makes a record durable and returns the position of its entries.
type storeFunc func(*protocolpb.WALRecord) (wal.Position, error)

// applyRecord verifies a record, stores it, and only then changes the state. Live
// requests and replay share it. The caller holds writeMutex.
func (r *Replica) applyRecord(record *protocolpb.WALRecord, store storeFunc) error {
	if record.Chunk == nil {
		if _, err := store(record); err != nil || record.Promised == nil {
			return err
		}
		r.staged = nil
		r.updateState(func(s *state) { s.promised = protocol.ParseEpoch(record.Promised) })
		return nil
	}
	next, head, err := r.buildTail(record)
	if err != nil {
		return fmt.Errorf("%w: %w", errMismatch, err)
	}
	position, err := store(record)
	if err != nil {
		return err
	}
	next.setPositions(ct.TreeSize(record.Chunk.Start), position)
	r.issuers.add(record.Chunk.Issuers)
	r.staged = next
	if head.Exists() {
		r.staged = nil
		r.updateState(func(s *state) { s.head, s.tail, s.suspect = head, next, false })
	}
	return nil
}

// buildTail returns the tail after the record's chunk, verified against the
// record's head if it has one.
func (r *Replica) buildTail(record *protocolpb.WALRecord) (next *tail, head protocol.Head, err error) {
	current, chunk := r.getState(), record.Chunk
	start := ct.TreeSize(chunk.Start)
	switch {
	case chunk.Base != nil:
		if next, err = newTail(r.options.TileHeight, chunk.Base); err != nil {
			return nil, head, err
		}
	case record.ExtendsStaged:
		next = r.staged
	case current.tail.contains(start):
		next = current.tail.truncate(start)
	}
	if next == nil || next.end.Size() != start {
		return nil, head, fmt.Errorf("start %d is outside [%d, %d]", start, current.tail.base.Size(), current.tail.end.Size())
	}
	var attached issuerSet
	attached.add(chunk.Issuers)
	next, err = next.extend(chunk.Entries, func(fingerprint ct.Fingerprint) bool {
		return r.issuers.get(fingerprint) != nil || attached.get(fingerprint) != nil
	})
	if err != nil {
		return nil, head, err
	}
	if head, err = protocol.ParseHead(record.Head); err != nil || !head.Exists() {
		return next, head, err
	}
	if !next.matches(head) {
		return nil, head, fmt.Errorf("entries up to %d do not give the root and checksum of the head of size %d", next.end.Size(), head.Size)
	}
	committed := current.getCommittedSize()
	if head.Size < committed || next.contains(committed) && next.getChecksum(committed) != current.tail.getChecksum(committed) {
		return nil, head, fmt.Errorf("head of size %d would rewrite the %d committed entries", head.Size, committed)
	}
	return next, head, nil
}

// publish retains checkpoint if it is the newest. The member need not hold its
// entries: updateState decides what becomes readable.
func (r *Replica) publish(checkpoint ct.Checkpoint) {
	r.updateState(func(s *state) {
		if checkpoint.Timestamp > s.checkpoint.Timestamp {
			s.checkpoint = checkpoint
		}
	})
}

// encodeProgress returns a report without the bindings and the checkpoint.
func (s *state) encodeProgress(now time.Time) *protocolpb.Report {
	heartbeatAge := time.Duration(math.MaxInt64)
	if !s.lastHeartbeat.IsZero() {
		heartbeatAge = now.Sub(s.lastHeartbeat)
	}
	return &protocolpb.Report{
		Promised: s.promised.Encode(), Head: s.head.Encoded, Recovered: s.recovered, Suspect: s.suspect,
		CommittedSize: uint64(s.getCommittedSize()), HeartbeatAgeNanoseconds: int64(heartbeatAge),
	}
}

func (s *state) encodeReport(now time.Time) *protocolpb.Report {
	report := s.encodeProgress(now)
	report.Readable, report.Bindings, report.Checkpoint = s.isReadable(), s.bindings.Encode(), protocol.EncodeCheckpoint(s.checkpoint)
	return report
}

func (s *state) isReadable() bool {
	return s.recovered && s.checkpoint.Timestamp >= s.recoveryTimestamp
}
