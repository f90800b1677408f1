package replica

import (
	"errors"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
)

// StoreCommittedHead makes head durable, without its entries, and reports it as
// protocol.Report.CommittedHead. head must be that of a lock record that proves this node to be
// outside the write set. The disk then lacks nothing, so it is no longer suspect.
func (r *Replica) StoreCommittedHead(head protocol.Head) error {
	r.writeMutex.Lock()
	next := &change{storedState: r.getQueuedState().storedState}
	next.committedHead, next.suspect = head, false
	err := r.queueChange(next, &protocolpb.WALRecord{CommittedHead: head.Encoded}, nil, nil)
	r.writeMutex.Unlock()
	return errors.Join(err, r.set.journal.SyncAndWait())
}

// encodeCommittedHead returns nil if the tail's own head is as late.
func (s *storedState) encodeCommittedHead() []byte {
	if s.committedHead.IsAfter(s.head) {
		return s.committedHead.Encoded
	}
	return nil
}
