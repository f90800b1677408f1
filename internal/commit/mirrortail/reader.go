// Package mirrortail answers a member's protocolpb.ReadTail from the mirror's bucket, when no other member has the
// entries. The bucket is not trusted: the member verifies all chunks against the next head.
//
// A member first receives every issuer of the tiles, then the base, and then entries. It skips what it already has.
package mirrortail

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/commit/block"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// EndOfIssuers is the offset that follows the last issuer.
	EndOfIssuers = -1
	// RunTileCount ordinary data tiles fill a chunk after compression, so a Source should read that many at once.
	RunTileCount        = 16
	checksumWorkerCount = 4
)

// Source is the content of a complete bucket.
type Source interface {
	// ReadIssuers returns a page of the tiles' issuers, of about maxBytes at most. The first page has offset 0.
	ReadIssuers(ctx context.Context, offset int64, maxBytes int) (certificates [][]byte, nextOffset int64, _ error)
	// ReadSegmentRoots returns the roots of the segments [first, end). first is a multiple of the tile width.
	ReadSegmentRoots(ctx context.Context, first, end int) ([]ct.Hash, error)
	// ReadRun returns at least one entry from start on.
	ReadRun(ctx context.Context, start ct.TreeSize) (Run, error)
}

// Run is consecutive entries from the tiles or from the ring.
type Run struct {
	Leaves []ct.Leaf
	// Issuers includes those of Leaves that neither the tiles nor an earlier entry refers to.
	Issuers [][]byte
}

// Options configures a Reader.
type Options struct {
	Source Source
	// Head is the ring's, and the tiles hold every entry below CoveredSize.
	Head        protocol.Head
	CoveredSize ct.TreeSize
	// TileHeight and MaxChunkBytes are as in replica.Options, but have no defaults.
	TileHeight, MaxChunkBytes int
}

// Reader is safe for concurrent use.
type Reader struct {
	Options
	// base is the last segment boundary that is committed and covered. Members get no entry below it.
	base ct.TreeSize

	// mutex guards baseChecksum, which is nil until it has been computed.
	mutex        sync.Mutex
	baseChecksum *protocol.Checksum
}

// NewReader reads nothing.
func NewReader(options Options) *Reader {
	options.CoveredSize = min(options.CoveredSize, options.Head.Size)
	segmentHeight := 2 * options.TileHeight
	return &Reader{Options: options, base: min(options.CoveredSize, options.Head.CommittedSize) >> segmentHeight << segmentHeight}
}

// ReadTail returns the next chunk for a member that accepts blocks.
func (r *Reader) ReadTail(ctx context.Context, read *protocolpb.ReadTail) (*protocolpb.Chunk, error) {
	start, end := ct.TreeSize(read.Start), ct.TreeSize(read.End)
	if start >= end || end > r.Head.Size {
		return nil, fmt.Errorf("cannot read [%d, %d) from %d entries", start, end, r.Head.Size)
	}
	// The covered size stands for the boot ID, because a listing is complete only for the tiles that preceded its start.
	cursor := &protocolpb.IssuerCursor{BootId: uint64(r.CoveredSize)}
	if read.IssuerCursor.GetBootId() == cursor.BootId {
		cursor = proto.CloneOf(read.IssuerCursor)
	}
	chunk := &protocolpb.Chunk{Start: read.Start, CommittedSize: uint64(r.Head.CommittedSize)}
	var err error
	switch {
	case start < r.CoveredSize && cursor.Offset != EndOfIssuers:
		chunk.IssuerCursor = cursor
		chunk.Issuers, cursor.Offset, err = r.Source.ReadIssuers(ctx, cursor.Offset, r.MaxChunkBytes)
	case start < r.base:
		err = r.fillBasePage(ctx, chunk)
	default:
		err = r.fillEntries(ctx, chunk, end)
	}
	return chunk, err
}

// fillBasePage adds the page of the base that has the segment at chunk.Start.
func (r *Reader) fillBasePage(ctx context.Context, chunk *protocolpb.Chunk) error {
	checksum, err := r.getBaseChecksum(ctx)
	if err != nil {
		return err
	}
	tileWidth, segmentHeight := 1<<r.TileHeight, 2*r.TileHeight
	first := int(chunk.Start>>segmentHeight) / tileWidth * tileWidth
	end := min(first+max(1, r.MaxChunkBytes/ct.HashSize/tileWidth)*tileWidth, int(r.base>>segmentHeight))
	roots, err := r.Source.ReadSegmentRoots(ctx, first, end)
	chunk.Base = &protocolpb.Base{FirstSegment: uint64(first), SegmentRoots: ct.EncodeHashes(roots), Checksum: uint32(checksum)}
	chunk.Start = uint64(end) << segmentHeight
	return err
}

// getBaseChecksum rewinds the head's checksum, because no object has the one at the base.
func (r *Reader) getBaseChecksum(ctx context.Context) (protocol.Checksum, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.baseChecksum != nil {
		return *r.baseChecksum, nil
	}
	var parts []checksumPart
	for start, stride := r.base, ct.TreeSize(RunTileCount)<<r.TileHeight; start < r.CoveredSize; start += stride {
		parts = append(parts, checksumPart{start: start, end: min(start+stride, r.CoveredSize)})
	}
	parts = append(parts, checksumPart{start: r.CoveredSize, end: r.Head.Size})
	slices.Reverse(parts) // The ring's part may be the longest.
	err := parallel.VisitRange(ctx, checksumWorkerCount, 0, len(parts), func(ctx context.Context, i int) error { return parts[i].readEntries(ctx, r.Source) })
	if err != nil {
		return 0, err
	}
	checksum := r.Head.Checksum
	for _, part := range parts {
		checksum = checksum.Rewind(part.checksum, part.byteCount)
	}
	r.baseChecksum = &checksum
	return checksum, nil
}

// checksumPart summarizes the entries [start, end).
type checksumPart struct {
	start, end ct.TreeSize
	checksum   protocol.Checksum
	byteCount  int
}

func (p *checksumPart) readEntries(ctx context.Context, source Source) error {
	for size := p.start; size < p.end; {
		run, err := source.ReadRun(ctx, size)
		if err != nil {
			return err
		}
		for _, leaf := range run.Leaves[:min(len(run.Leaves), int(p.end-size))] {
			p.checksum, p.byteCount = p.checksum.Extend(leaf.Bytes()), p.byteCount+len(leaf.Bytes())
			size++
		}
	}
	return nil
}

// fillEntries adds a prefix of the entries from chunk.Start to end.
func (r *Reader) fillEntries(ctx context.Context, chunk *protocolpb.Chunk, end ct.TreeSize) error {
	run, err := r.Source.ReadRun(ctx, ct.TreeSize(chunk.Start))
	if err != nil {
		return err
	}
	leaves := run.Leaves[:min(len(run.Leaves), int(end-ct.TreeSize(chunk.Start)))]
	unattached, issuersLength := map[ct.Fingerprint][]byte{}, 0
	for _, der := range run.Issuers {
		unattached[ct.NewIssuer(der).Fingerprint] = der
	}
	// Only an imported entry can be too large for a block, and the tiles have its issuers.
	isTooLarge := func(leaf ct.Leaf) bool { return len(leaf.Bytes()) > block.MaxEntryBytes }
	if isTooLarge(leaves[0]) {
		chunk.Entries = leaves[0].Bytes()
		return nil
	}
	for len(leaves) > 0 && len(chunk.Blocks)+issuersLength < r.MaxChunkBytes && !isTooLarge(leaves[0]) {
		var rest []ct.Leaf
		if chunk.Blocks, rest, err = block.Compress(chunk.Blocks, leaves, min(block.TargetBytes, r.MaxChunkBytes)); err != nil {
			return err
		}
		for _, leaf := range leaves[:len(leaves)-len(rest)] {
			for fingerprint := range leaf.Fingerprints() {
				if der, isUnattached := unattached[fingerprint]; isUnattached {
					chunk.Issuers, issuersLength = append(chunk.Issuers, der), issuersLength+len(der)
					delete(unattached, fingerprint)
				}
			}
		}
		chunk.BlockEntryCount += uint64(len(leaves) - len(rest))
		leaves = rest
	}
	return nil
}
