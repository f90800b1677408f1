package replica

import (
	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/format/ct"
)

// change is the state after a journal record that is not yet durable. Later requests
// build on it, but nothing reveals it.
type change struct {
	storedState
	// acceptsHead means that the record replaces the entries from start on.
	acceptsHead bool
	start       ct.TreeSize
	// rootPages are those that the record refers to.
	rootPages []rootPage
}

// getQueuedState returns the state after all pending changes. The caller holds writeMutex.
func (r *Replica) getQueuedState() state {
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	queued := r.state
	if len(r.pending) > 0 {
		queued.storedState = r.pending[len(r.pending)-1].storedState
	}
	return queued
}

// queueChange adds record and entries to the journal, and applies next once they are
// durable. locate, if not nil, receives the position of entries. The caller holds writeMutex.
func (r *Replica) queueChange(next *change, record *protocolpb.WALRecord, entries []byte, locate func(wal.Position)) (err error) {
	if r.isRemoved.Load() {
		return errRemoved
	}
	metadata, err := proto.Marshal(record)
	if err != nil {
		return err
	}
	r.stateMutex.Lock()
	r.pending = append(r.pending, next)
	r.stateMutex.Unlock()
	r.set.journal.Add(r.log.Name, wal.Record{Metadata: metadata, Payload: entries}, func(position wal.Position) {
		if next.journalPosition = position; locate != nil {
			locate(position)
		}
	}, r.applyFirstChange)
	return nil
}

func (r *Replica) applyFirstChange(writeErr error) {
	if writeErr != nil {
		return
	}
	r.updateState(func(s *state) {
		applied, previous := r.pending[0], s.tail
		r.pending[0] = nil
		if s.storedState, r.pending = applied.storedState, r.pending[1:]; !applied.acceptsHead {
			return
		}
		s.lastHeadEpochContact = r.options.MonotonicClock()
		r.unchangedSize = min(r.unchangedSize, applied.start)
		// A later epoch's checkpoint may have published replaced entries since checkHead.
		if applied.start < s.published && s.tail.rewritesPrefix(previous, s.published) {
			s.published = max(applied.start, min(s.published, s.tail.base.Size()))
		}
		// A sequencer addresses only boot IDs that it knew before it created its epoch,
		// so accepting any head recovers the member.
		if !s.recovered || s.head.Timestamp < s.recoveryTimestamp {
			s.recovered, s.recoveryTimestamp = true, s.head.Timestamp
		}
	})
}
