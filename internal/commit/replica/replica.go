// Package replica is a write set member: it fences old epochs, verifies and stores
// a shard's unsealed tail, and serves the part of it that is published.
//
// Every operation is a synchronous call without timers or goroutines, so the
// simulation runs this code unchanged.
package replica

import (
	"cmp"
	"errors"
	"math"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/commit/issuerstore"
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
	issuers *issuerstore.Store

	// writeMutex serializes WAL writes and guards staged and failure.
	writeMutex sync.Mutex
	wal        *wal.Log
	// staged is nil unless a copy is in progress.
	staged *staging
	// issuerCursor says which issuers of another member have been copied.
	issuerCursor *protocolpb.IssuerCursor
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
	// committedHead is the argument of StoreCommittedHead.
	committedHead protocol.Head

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

// fence durably promises to refuse epochs below the request's. It returns where
// an earlier epoch's copy can resume.
func (r *Replica) fence(request *protocolpb.Fence) (*protocolpb.CopyProgress, error) {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	epoch, promised := protocol.ParseEpoch(request.Epoch), r.getState().promised
	if !promised.Admits(epoch) {
		return nil, errEpoch
	}
	if epoch != promised {
		if _, err := r.writeRecord(&protocolpb.WALRecord{Promised: request.Epoch}, nil, r.wal.Append); err != nil {
			return nil, r.checkWrite(err)
		}
		r.staged = r.staged.keepCommitted()
	}
	r.updateState(func(s *state) {
		s.promised, s.lastHeartbeat = epoch, r.options.MonotonicClock()
		s.bindings = s.bindings.Merge(protocol.ParseBindings(request.Bindings))
		if s.bindings.Supersedes(protocol.Binding{Member: r.options.Name, BootID: r.options.BootID, Counter: s.head.Epoch.Counter}) {
			s.recovered = false
		}
	})
	progress := &protocolpb.CopyProgress{IssuerCursor: r.issuerCursor}
	if r.staged != nil {
		progress.StagedSize = uint64(r.staged.end.Size())
	}
	return progress, nil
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
	if err := r.checkWrite(r.storeChunk(request.Chunk, head)); err != nil {
		return err
	}
	if head.Exists() {
		r.updateState(func(s *state) {
			if !s.recovered || head.Timestamp < s.recoveryTimestamp {
				s.recovered, s.recoveryTimestamp = true, head.Timestamp
			}
			close(r.acceptance)
			r.acceptance = make(chan struct{})
		})
	}
	if r.wal.End().Offset < r.options.MaxFileBytes {
		return nil
	}
	defer r.wal.CloseRemovedFiles()
	return r.checkWrite(r.rotateFile(r.getState().tail))
}

// storeChunk verifies chunk and head, which may not exist, makes them durable, and
// only then changes the state. The caller holds writeMutex.
func (r *Replica) storeChunk(chunk *protocolpb.Chunk, head protocol.Head) error {
	start := ct.TreeSize(chunk.GetStart())
	next, err := r.beginChunk(chunk.GetBase(), start)
	if err != nil {
		return err
	}
	r.staged = nil // Extending next may overwrite it.
	added, err := r.selectNewIssuers(chunk.GetIssuers())
	if err == nil {
		err = r.extendStaging(next, chunk.GetEntries(), added)
	}
	// Replay skips the entries of a record without a head: the one with the head refers to them.
	record := &protocolpb.WALRecord{Issuers: added.encode(), Head: head.Encoded}
	if err == nil && head.Exists() {
		record.Chunk, record.Extents = &protocolpb.Chunk{Base: next.newBase, Start: uint64(next.start)}, next.listExtents(next.start, start)
		err = r.checkHead(next.tail, head)
	}
	if err != nil {
		return err
	}
	position, err := r.writeRecord(record, chunk.GetEntries(), r.wal.Append)
	if err != nil {
		return err
	}
	next.setPositions(start, position)
	r.issuers.Add(added.issuers)
	r.issuerCursor = cmp.Or(chunk.GetIssuerCursor(), r.issuerCursor)
	if head.Exists() {
		r.updateState(func(s *state) { s.head, s.tail, s.suspect = head, next.tail, false })
	} else {
		r.staged, next.committedSize = next, max(next.committedSize, ct.TreeSize(chunk.GetCommittedSize()))
	}
	return nil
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
		CommittedSize: uint64(s.getCommittedSize()), HeartbeatAgeNanoseconds: int64(heartbeatAge), CommittedHead: s.encodeCommittedHead(),
	}
}

func (s *state) encodeReport(now time.Time) *protocolpb.Report {
	report := s.encodeProgress(now)
	report.Readable, report.Bindings, report.Checkpoint = s.isReadable(), s.bindings.Encode(), protocol.EncodeCheckpoint(s.getServedCheckpoint())
	return report
}

func (s *state) isReadable() bool {
	return s.recovered && s.checkpoint.Timestamp >= s.recoveryTimestamp
}
