package replica

import (
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
)

// StoreCommittedHead makes head durable, without its entries, and reports it as
// protocol.Report.CommittedHead. head must be that of a lock record.
func (r *Replica) StoreCommittedHead(head protocol.Head) error {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	if _, err := r.writeRecord(&protocolpb.WALRecord{CommittedHead: head.Encoded}, nil, r.wal.Append); err != nil {
		return r.checkWrite(err)
	}
	r.updateState(func(s *state) { s.committedHead = head })
	return nil
}

// encodeCommittedHead returns nil if the tail's own head is as late.
func (s *state) encodeCommittedHead() []byte {
	if s.committedHead.IsAfter(s.head) {
		return s.committedHead.Encoded
	}
	return nil
}
