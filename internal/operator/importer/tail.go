package importer

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"sync"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// chunkBytes is the length at which a chunk is sent.
	chunkBytes = 2 << 20
	// maxTailEntryBytes leaves room in one message for the rest of a chunk and its issuers.
	maxTailEntryBytes = peer.MaxMessageBytes - 2*chunkBytes
)

// tail holds the roots of the copied segments, the verified entries after them, and the issuers of all entries, in a temporary file.
type tail struct {
	base, size ct.TreeSize

	mutex    sync.Mutex
	file     *os.File
	fileSize int64
	// extents locates each data tile by its index.
	extents       map[uint64]extent
	lastTimestamp ct.Timestamp
	// issuerExtents has encoded extents.
	issuerExtents fingerprintMap
}

type extent struct {
	offset int64
	length int
}

func (e extent) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(e.offset)), uint64(e.length))
}

func parseExtent(encoded []byte) extent {
	return extent{offset: int64(binary.BigEndian.Uint64(encoded)), length: int(binary.BigEndian.Uint64(encoded[8:]))}
}

func newTail(base ct.TreeSize) (*tail, error) {
	issuerExtents, err := newFingerprintMap()
	if err != nil {
		return nil, err
	}
	file, err := createTemporaryFile()
	rootBytes := int64(base/ct.SegmentSize) * ct.HashSize
	return &tail{base: base, size: base, file: file, fileSize: rootBytes, extents: map[uint64]extent{}, issuerExtents: issuerExtents}, err
}

func (t *tail) close() {
	if t != nil {
		_ = t.file.Close() // The content is no longer needed.
		t.issuerExtents.close()
	}
}

// appendBytes needs t.mutex.
func (t *tail) appendBytes(content []byte) (extent, error) {
	location := extent{offset: t.fileSize, length: len(content)}
	t.fileSize += int64(len(content))
	_, err := t.file.WriteAt(content, location.offset)
	return location, err
}

func (t *tail) readExtent(location extent) ([]byte, error) {
	content := make([]byte, location.length)
	_, err := t.file.ReadAt(content, location.offset)
	return content, err
}

// copyIssuers reads those of fingerprints that t lacks, workerCount at a time.
func (t *tail) copyIssuers(ctx context.Context, source staticlog.Source, workerCount int, fingerprints []ct.Fingerprint) error {
	absent, err := t.issuerExtents.listAbsent(fingerprints)
	if err != nil {
		return err
	}
	return parallel.Visit(ctx, workerCount, absent, func(ctx context.Context, fingerprint ct.Fingerprint) error {
		der, err := source.ReadIssuer(ctx, fingerprint)
		if err != nil {
			return err
		}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		location, err := t.appendBytes(der)
		if err != nil {
			return err
		}
		return t.issuerExtents.putAll([]ct.Fingerprint{fingerprint}, location.encode())
	})
}

// extendTail reads the entries and issuers of tree that t lacks. tree must extend
// the trees of earlier calls.
func (m *Importer) extendTail(ctx context.Context, t *tail, tree *staticlog.Tree) error {
	start := uint64(t.size / ct.TileWidth)
	t.size = tree.Size
	return parallel.VisitRange(ctx, m.WorkerCount, start, ct.CountTiles(tree.Size, 0), func(ctx context.Context, index uint64) error {
		content, leaves, err := tree.ReadEntries(ctx, index)
		if err == nil {
			err = m.checkTailEntries(ctx, ct.Tile{Kind: ct.DataTile, Index: index, Width: len(leaves)}, leaves)
		}
		if err == nil {
			err = t.copyIssuers(ctx, m.Source, 1, listFingerprints(leaves))
		}
		if err != nil {
			return err
		}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for _, leaf := range leaves {
			t.lastTimestamp = max(t.lastTimestamp, leaf.Timestamp())
		}
		t.extents[index], err = t.appendBytes(content)
		return err
	})
}

func (m *Importer) checkTailEntries(ctx context.Context, tile ct.Tile, leaves []ct.Leaf) error {
	for _, leaf := range leaves {
		if length := len(leaf.Bytes()); length > maxTailEntryBytes {
			return fmt.Errorf("entry %d has %d bytes, but the limit after the last full segment is %d; cut over once the source has %d entries",
				leaf.Index(), length, maxTailEntryBytes, leaf.Index().Segment().End())
		}
	}
	return m.precertificates.CheckLeaves(ctx, tile, leaves...)
}

// copySegmentRoots reads the roots of the segments below t.base, so that the fence need not wait for them.
func (t *tail) copySegmentRoots(ctx context.Context, tree *staticlog.Tree, workerCount int) error {
	return parallel.VisitRange(ctx, workerCount, 0, ct.CountTiles(t.base, ct.SegmentLevel), func(ctx context.Context, index uint64) error {
		roots, err := tree.ReadHashes(ctx, ct.SegmentLevel, index)
		if err == nil {
			_, err = t.file.WriteAt(ct.EncodeHashes(roots[:ct.GetTile(t.base, ct.SegmentLevel, index).Width]), int64(index)*ct.TileWidth*ct.HashSize)
		}
		return err
	})
}

// writeBase sends the segment roots, one page in each chunk.
func (t *tail) writeBase(send func(*protocolpb.Chunk) error) error {
	const pageLength = chunkBytes / ct.HashSize
	segmentCount := ct.LeafIndex(t.base).Segment()
	for first := ct.SegmentIndex(0); first == 0 || first < segmentCount; first += pageLength {
		end := min(first+pageLength, segmentCount)
		roots, err := t.readExtent(extent{offset: int64(first) * ct.HashSize, length: int(end-first) * ct.HashSize})
		if err == nil {
			err = send(&protocolpb.Chunk{Base: &protocolpb.Base{FirstSegment: uint64(first), SegmentRoots: roots}, Start: uint64(end.Start())})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writeChunks sends the base, then issuers, then the entries.
func (t *tail) writeChunks(send func(*protocolpb.Chunk) error) error {
	if err := t.writeBase(send); err != nil {
		return err
	}
	chunk, length := &protocolpb.Chunk{Start: uint64(t.base)}, 0
	// reserveBytes first sends the chunk if it is full, and starts the next at nextIndex.
	reserveBytes := func(byteCount int, nextIndex ct.LeafIndex) (err error) {
		if length >= chunkBytes {
			err = send(chunk)
			chunk, length = &protocolpb.Chunk{Start: uint64(nextIndex)}, 0
		}
		length += byteCount
		return err
	}
	err := t.issuerExtents.visitPages(func(_ []ct.Fingerprint, locations [][]byte) error {
		for _, location := range locations {
			der, err := t.readExtent(parseExtent(location))
			if err == nil {
				err = reserveBytes(len(der), ct.LeafIndex(t.base))
			}
			if err != nil {
				return err
			}
			chunk.Issuers = append(chunk.Issuers, der)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for index := uint64(t.base / ct.TileWidth); index < ct.CountTiles(t.size, 0); index++ {
		content, err := t.readExtent(t.extents[index])
		if err != nil {
			return err
		}
		leaves, err := ct.ParseLeaves(content)
		if err != nil {
			return err
		}
		for _, leaf := range leaves {
			if err := reserveBytes(len(leaf.Bytes()), leaf.Index()); err != nil {
				return err
			}
			chunk.Entries = append(chunk.Entries, leaf.Bytes()...)
		}
	}
	return send(chunk)
}
