package replica

import (
	"fmt"
	"sync"

	"navarretrust.example/tilelog/internal/commit/block"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// copyCompressionRatio is what a copy with blocks expects. It reads that many times MaxChunkBytes of entries.
const copyCompressionRatio = 3

// readTail returns the next chunk that a sequencer copies to a lagging member. It
// exceeds MaxChunkBytes by at most one entry or block, and the issuers of one entry.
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
	pageBytes := r.options.MaxChunkBytes
	if request.AcceptsBlocks {
		pageBytes *= copyCompressionRatio
	}
	page := pages.Get().(*[]byte)
	defer pages.Put(page)
	var err error
	if *page, err = r.readEntries(*page, t, start, t.findPageEnd(start, limit, pageBytes)); err != nil {
		return nil, err
	}
	leaves, err := ct.ParseLeaves(*page)
	if err != nil {
		return nil, err
	}
	// Only an imported entry can be too large for a block.
	isCompressed := request.AcceptsBlocks && len(*page) <= block.MaxEntryBytes
	return chunk, r.fillEntries(chunk, leaves, isCompressed)
}

var pages = sync.Pool{New: func() any { return new([]byte) }}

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

// fillEntries adds a prefix of leaves with its issuers.
func (r *Replica) fillEntries(chunk *protocolpb.Chunk, leaves []ct.Leaf, isCompressed bool) error {
	var attached issuerList
	hasRoom := func() bool { return len(chunk.Entries)+len(chunk.Blocks)+attached.length < r.options.MaxChunkBytes }
	// The entries [start, end) have their issuers attached, and await their block.
	for start, end, length := 0, 0, 0; end < len(leaves) && hasRoom(); {
		leaf := leaves[end]
		if err := r.attachIssuers(&attached, leaf); err != nil {
			return err
		}
		end, length = end+1, length+len(leaf.Bytes())
		if !isCompressed {
			chunk.Entries = append(chunk.Entries, leaf.Bytes()...)
		} else if length >= min(block.TargetBytes, r.options.MaxChunkBytes) || end == len(leaves) || !hasRoom() {
			var err error
			if chunk.Blocks, _, err = block.Compress(chunk.Blocks, leaves[start:end], length); err != nil {
				return err
			}
			chunk.BlockEntryCount, start, length = uint64(end), end, 0
		}
	}
	chunk.Issuers = attached.encode()
	return nil
}

// attachIssuers adds the issuers of leaf that attached lacks.
func (r *Replica) attachIssuers(attached *issuerList, leaf ct.Leaf) error {
	for fingerprint := range leaf.Fingerprints() {
		if attached.isListed[fingerprint] {
			continue
		}
		der, err := r.readReferencedIssuer(fingerprint)
		if err != nil {
			return err
		}
		attached.add(ct.Issuer{Fingerprint: fingerprint, DER: der})
	}
	return nil
}
