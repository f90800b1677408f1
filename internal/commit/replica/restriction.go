package replica

import (
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
)

// storeRestriction queues an encoded protocol.Restriction, unless the stored one is as strict.
func (r *Replica) storeRestriction(encoded []byte) error {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	if err := r.checkWritable(); err != nil {
		return err
	}
	next := &change{storedState: r.getQueuedState().storedState}
	if !protocol.ParseRestriction(encoded).IsStricter(protocol.ParseRestriction(next.restriction)) {
		return nil
	}
	next.restriction = encoded
	return r.queueChange(next, &protocolpb.WALRecord{Restriction: encoded}, nil, nil)
}
