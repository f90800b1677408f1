package replica

import (
	"fmt"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// readTail returns the next chunk that a sequencer copies to a lagging member. It
// exceeds MaxChunkBytes by at most one entry and its issuers.
func (r *Replica) readTail(request *protocolpb.ReadTail) (*protocolpb.Chunk, error) {
	r.filesMutex.RLock()
	defer r.filesMutex.RUnlock()
	current := r.getState()
	t, start, limit := current.tail, ct.TreeSize(request.Start), ct.TreeSize(request.End)
	if start > limit || limit > t.end.Size() {
		return nil, fmt.Errorf("%w: cannot read [%d, %d) from %d entries", errMismatch, start, limit, t.end.Size())
	}
	chunk := &protocolpb.Chunk{Start: request.Start, CommittedSize: uint64(current.getCommittedSize())}
	if start < t.base.Size() {
		return chunk, r.fillIssuerPage(chunk, t, request.IssuerCursor)
	}
	entries, err := r.readEntries(nil, t, start, t.findPageEnd(start, limit, r.options.MaxChunkBytes))
	if err != nil {
		return nil, err
	}
	return chunk, r.fillEntries(chunk, entries)
}

// fillIssuerPage adds the issuers after cursor, and with the last of them the base of
// t. The receiver skips the sealed entries, so it needs their issuers first.
func (r *Replica) fillIssuerPage(chunk *protocolpb.Chunk, t *tail, cursor *protocolpb.IssuerCursor) error {
	bootID := uint64(r.options.BootID)
	if cursor.GetBootId() != bootID {
		cursor = nil
	}
	issuers, offset, isLast, err := r.issuers.ReadPage(cursor.GetOffset(), r.options.MaxChunkBytes)
	if err != nil {
		return r.reportDiskFault(err)
	}
	chunk.Issuers, chunk.IssuerCursor = issuers, &protocolpb.IssuerCursor{BootId: bootID, Offset: offset}
	if isLast {
		chunk.Base, chunk.Start = t.encodeBase(), uint64(t.base.Size())
	}
	return nil
}

// fillEntries adds a prefix of entries with its issuers.
func (r *Replica) fillEntries(chunk *protocolpb.Chunk, entries []byte) error {
	leaves, err := ct.ParseLeaves(entries)
	var attached issuerList
	issuerBytes := 0
	for _, leaf := range leaves {
		for fingerprint := range leaf.Fingerprints() {
			if !attached.isListed[fingerprint] {
				der, err := r.readReferencedIssuer(fingerprint)
				if err != nil {
					return err
				}
				attached.add(ct.Issuer{Fingerprint: fingerprint, DER: der})
				issuerBytes += len(der)
			}
		}
		if chunk.Entries = entries[:len(chunk.Entries)+len(leaf.Bytes())]; len(chunk.Entries)+issuerBytes >= r.options.MaxChunkBytes {
			break
		}
	}
	chunk.Issuers = attached.encode()
	return err
}
