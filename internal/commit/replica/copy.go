package replica

import (
	"fmt"
	"sync"

	"navarretrust.example/tilelog/internal/commit/block"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// maxCompressedPageCount bounds the pages of MaxChunkBytes, before compression, in one chunk.
const maxCompressedPageCount = 4

// readTail returns the next chunk that a lagging member copies. It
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
	return chunk, r.fillPages(chunk, t, limit, request.AcceptsBlocks)
}

// fillPages adds a prefix of the entries from chunk.Start to limit. It reads a further page only while compression leaves room.
func (r *Replica) fillPages(chunk *protocolpb.Chunk, t *tail, limit ct.TreeSize, mayCompress bool) (err error) {
	page := pages.Get().(*[]byte)
	defer pages.Put(page)
	var attached issuerList
	for start, pageCount := ct.TreeSize(chunk.Start), 0; start < limit && pageCount < maxCompressedPageCount && r.hasRoom(chunk, &attached); pageCount++ {
		end := t.findPageEnd(start, limit, r.options.MaxChunkBytes)
		if *page, err = r.readEntries(*page, t, start, end); err != nil {
			return err
		}
		// Only an imported entry can be too large for a block.
		isCompressed := mayCompress && len(*page) <= block.MaxEntryBytes
		if !isCompressed && pageCount > 0 {
			break
		}
		if err := r.fillEntries(chunk, &attached, *page, isCompressed); err != nil {
			return err
		}
		if start = end; !isCompressed {
			break
		}
	}
	chunk.Issuers = attached.encode()
	return nil
}

func (r *Replica) hasRoom(chunk *protocolpb.Chunk, attached *issuerList) bool {
	return len(chunk.Entries)+len(chunk.Blocks)+attached.length < r.options.MaxChunkBytes
}

var pages = sync.Pool{New: func() any { return new([]byte) }}

// fillIssuerPage adds the issuers after cursor, and with the last of them a page of the base of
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
		return r.fillBasePage(chunk, t)
	}
	return nil
}

// fillEntries adds entries and attaches their issuers, until the chunk has no room.
func (r *Replica) fillEntries(chunk *protocolpb.Chunk, attached *issuerList, entries []byte, isCompressed bool) error {
	leaves, err := ct.ParseLeaves(entries)
	if err != nil {
		return err
	}
	hasRoom := func() bool { return r.hasRoom(chunk, attached) }
	// The entries [start, end) have their issuers attached, and await their block.
	for start, end, length := 0, 0, 0; end < len(leaves) && hasRoom(); {
		leaf := leaves[end]
		if err := r.attachIssuers(attached, leaf); err != nil {
			return err
		}
		end, length = end+1, length+len(leaf.Bytes())
		if !isCompressed {
			chunk.Entries = append(chunk.Entries, leaf.Bytes()...)
		} else if length >= min(block.TargetBytes, r.options.MaxChunkBytes) || end == len(leaves) || !hasRoom() {
			if chunk.Blocks, _, err = block.Compress(chunk.Blocks, leaves[start:end], length); err != nil {
				return err
			}
			chunk.BlockEntryCount += uint64(end - start)
			start, length = end, 0
		}
	}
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
