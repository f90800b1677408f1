// Package replica is a write set member: it fences old epochs, verifies and stores
// a shard's unsealed tail, and serves the part of it that is published.
//
// Requests become durable in a journal that all shards share. Snapshots in each shard's
// own files index the entries there, and take over those that outlive their neighbors.
//
// Nothing here has a timer, and Handle starts goroutines only to hash large chunks, so the
// simulation runs this code unchanged.
package replica

import (
	"cmp"
	"errors"
	"math"
	"sync"
	"sync/atomic"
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
	set      *Set
	options  *Options
	log      *ct.Log
	issuers  *issuerstore.Store
	rootFile rootFile
	// isRemoved is set under writeMutex. The replica then queues nothing, and its files may be closed.
	isRemoved atomic.Bool
	// latestPull is the only one that may stage further chunks.
	latestPull atomic.Pointer[pull]
	readPlan   readPlan

	// Set.snapshotMutex guards these fields and the writes to wal.
	wal *wal.Log
	// The last snapshot has a tail from snapshotBase. Its file is full at rotationOffset.
	snapshotBase   ct.TreeSize
	rotationOffset int64
	// referencedFiles are those that a replay from the last snapshot needs.
	referencedFiles fileUsage
	// unsynced covers the last records that were replayed. After a failed fsync they are
	// readable but not durable, so the first snapshot writes their entries again.
	unsynced relocationPlan
	// isDetached makes the snapshots independent of the journal.
	isDetached bool

	// writeMutex orders the journal records, and guards staged and issuerCursor.
	writeMutex sync.Mutex
	// staged is nil unless a copy is in progress.
	staged *staging
	// issuerCursor says which issuers of another member have been copied.
	issuerCursor *protocolpb.IssuerCursor

	// filesMutex keeps WAL files from being removed while they are read.
	filesMutex sync.RWMutex

	// stateMutex guards state, and is never held during I/O.
	stateMutex sync.Mutex
	state      state
	// pending follows state, in journal order. Appending to it also needs writeMutex.
	pending []*change
	// unchangedSize is the size below which state.tail equals that of the last snapshot.
	unchangedSize ct.TreeSize
	// suspicions holds when each standby last failed to reach the sequencer.
	suspicions map[suspicion]time.Time
	// publication is closed and replaced when state.published grows.
	publication chan struct{}
}

// storedState is what survives a restart. tail matches head.
type storedState struct {
	promised protocol.Epoch
	head     protocol.Head
	tail     *tail
	suspect  bool
	// committedHead is the argument of StoreCommittedHead.
	committedHead protocol.Head
	// restriction is the strictest argument of storeRestriction.
	restriction []byte
	// journalPosition is that of the last record applied.
	journalPosition wal.Position
}

type state struct {
	storedState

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
	// lastHeadEpochContact is the time of the last heartbeat or append in the epoch of head.
	lastHeadEpochContact time.Time
	// maxSuspendedHeadTime bounds the heads that the shard had when this process's last suspension began, or is zero.
	maxSuspendedHeadTime time.Time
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
	s, promised := &r.state, r.state.promised
	if update(s); s.promised != promised {
		r.set.promiseChanges.WakeAll()
	}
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

// fence queues a promise to refuse epochs below the request's. It returns where
// an earlier epoch's copy can resume.
func (r *Replica) fence(request *protocolpb.Fence) (*protocolpb.CopyProgress, error) {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	if err := r.checkWritable(); err != nil {
		return nil, err
	}
	epoch, next := protocol.ParseEpoch(request.Epoch), &change{storedState: r.getQueuedState().storedState}
	if !next.promised.Admits(epoch) {
		return nil, errEpoch
	}
	if epoch != next.promised {
		next.promised, r.staged = epoch, r.staged.keepCommitted()
		if err := r.queueChange(next, &protocolpb.WALRecord{Promised: request.Epoch}, nil, nil); err != nil {
			return nil, err
		}
	}
	r.set.journal.AddCallback(func(err error) {
		if err == nil {
			r.mergeBindings(protocol.ParseBindings(request.Bindings))
		}
	})
	progress := &protocolpb.CopyProgress{IssuerCursor: r.issuerCursor}
	if r.staged != nil {
		progress.StagedSize = uint64(r.staged.end.Size())
	}
	return progress, nil
}

func (r *Replica) mergeBindings(bindings protocol.Bindings) {
	r.updateState(func(s *state) {
		s.bindings, s.lastHeartbeat = s.bindings.Merge(bindings), r.options.MonotonicClock()
		if s.bindings.Supersedes(protocol.Binding{Member: r.options.Name, BootID: r.options.BootID, Counter: s.head.Epoch.Counter}) {
			s.recovered = false
		}
	})
}

// append stages a chunk and, if the request has a head, queues the acceptance of the staged tail.
func (r *Replica) append(request *protocolpb.Append) error {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	if err := r.checkWritable(); err != nil {
		return err
	}
	current := r.getQueuedState()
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
	if err = r.storeChunk(request.Chunk, head, &change{storedState: current.storedState}); err != nil && !errors.Is(err, errMismatch) {
		return r.reportDiskFault(err)
	}
	return err
}

// storeChunk verifies chunk and head, which may not exist, and queues them with their
// effect on queued. The caller holds writeMutex.
func (r *Replica) storeChunk(chunk *protocolpb.Chunk, head protocol.Head, queued *change) error {
	start := ct.TreeSize(chunk.GetStart())
	next, err := r.beginChunk(chunk.GetBase(), start)
	if err == nil && chunk.GetBase() != nil {
		err = r.storeEarlierRoots(next, queued.storedState)
	}
	if err != nil {
		return err
	}
	r.staged = nil // Extending next may overwrite it.
	entries := getPayload(chunk)
	added, err := r.selectNewIssuers(chunk.GetIssuers())
	if err == nil {
		err = r.extendStaging(next, entries, added)
	}
	if err != nil {
		return err
	}
	// Replay skips the entries of a record without a head: the one with the head refers to them.
	record := &protocolpb.WALRecord{Issuers: added.encode(), Head: head.Encoded, HasBlocks: entries.hasBlocks}
	if head.Exists() {
		if err := r.checkHead(next.tail, head); err != nil {
			return err
		}
		record.Chunk, record.Extents = &protocolpb.Chunk{Base: next.newBase, Start: uint64(next.start)}, encodeExtents(next.listExtents(next.start, start))
		record.RootPages, queued.rootPages = encodeRootPages(next.rootPages), next.rootPages
		if queued.head, queued.tail, queued.suspect, queued.acceptsHead = head, next.tail, false, true; next.newBase == nil {
			queued.start = next.start
		}
	} else {
		r.staged, next.committedSize = next, max(next.committedSize, ct.TreeSize(chunk.GetCommittedSize()))
	}
	r.issuers.Add(added.issuers)
	r.issuerCursor = cmp.Or(chunk.GetIssuerCursor(), r.issuerCursor)
	return r.queueChange(queued, record, entries.content, func(position wal.Position) { next.setPositions(start, position) })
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
	report.Restriction = s.restriction
	return report
}

func (s *state) isReadable() bool {
	return s.recovered && s.checkpoint.Timestamp >= s.recoveryTimestamp
}
