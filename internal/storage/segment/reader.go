package segment

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"navarretrust.example/tilelog/internal/format/ct"
)

// copyBufferBytes nearly fills one of gRPC's pooled buffers of 1 MiB, which it clears for any message above 32 KiB.
const copyBufferBytes = 1<<20 - 64

var copyBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, copyBufferBytes) }}

// Reader reads one segment file. It returns only bytes that match their
// checksum, and is safe for concurrent use.
type Reader struct {
	header
	file io.ReaderAt
}

// NewReader reads the header of file, which must belong to segment id. The
// intact blocks of a damaged or truncated file remain readable.
func NewReader(file io.ReaderAt, id ID) (*Reader, error) {
	encoded := make([]byte, headerSize)
	length, err := file.ReadAt(encoded, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	reader := &Reader{file: file}
	if err := reader.parse(encoded[:length], id); err != nil {
		return nil, err
	}
	return reader, nil
}

// Root returns the Merkle root that the header states.
func (r *Reader) Root() ct.Hash { return r.root }

// HashHeader identifies the content of the file, since the header has the checksum of every block.
func (r *Reader) HashHeader() []byte { return new(sha256.Sum256(r.encode()))[:] }

// Size returns the file length that the header states.
func (r *Reader) Size() int64 { return r.offsets[blockCount] }

// ReadTile returns the full tile of which tile is a prefix: the gzip bytes of a
// data tile, or the hashes of a level 0 or level 1 tile.
func (r *Reader) ReadTile(tile ct.Tile) ([]byte, error) {
	block, err := r.findTileBlock(tile)
	if err != nil {
		return nil, err
	}
	return r.readBlock(block, nil)
}

// WriteTo copies the file to output. It verifies the checksum of each block before it
// writes the last part of that block.
func (r *Reader) WriteTo(output io.Writer) (int64, error) {
	buffered := copyBuffers.Get().(*bufio.Writer)
	defer copyBuffers.Put(buffered)
	defer buffered.Reset(nil)
	buffered.Reset(struct{ io.Writer }{output}) // The wrapper hides ReadFrom, which would use a smaller buffer.
	_, err := buffered.Write(r.encode())
	length := int64(headerSize)
	for block := 0; block < blockCount && err == nil; block++ {
		var blockLength int64
		blockLength, err = buffered.ReadFrom(&blockReader{source: r, block: block})
		length += blockLength
	}
	if err == nil {
		err = buffered.Flush()
	}
	return length - int64(buffered.Buffered()), err
}

// VerifyEntries decompresses and parses every entry, and verifies that the hash
// tiles, the keys and Root are those of the entries. If visitPage is not nil, it
// receives each data tile as from ScanTile. An archived file has no entries, so its keys are only checksummed.
func (r *Reader) VerifyEntries(visitPage func([]byte) error) error {
	if r.IsArchived() {
		return r.verifyArchived()
	}
	entries := newSummary(r.id)
	for position := range tileCount {
		var pageErr error
		input := &blockReader{source: r, block: position}
		err := ScanTile(input, func(page []byte) error {
			if pageErr = entries.addEntries(page); pageErr == nil && visitPage != nil {
				pageErr = visitPage(page)
			}
			return pageErr
		})
		if err != nil {
			// A failed read or visit is no evidence of damage.
			return cmp.Or(input.err, pageErr, r.id.newCorruptionError("data tile %d: %v", position, err))
		}
		if err := entries.finishTile(); err != nil {
			return err
		}
	}
	var stored []byte
	var err error
	derivedBlocks, root, timestamps := entries.finish()
	if root != r.root {
		return r.id.newCorruptionError("entries have root %s, header has %s", root, r.root)
	}
	if timestamps != r.timestamps {
		return r.id.newCorruptionError("entries have timestamp encoding %v, header has %v", timestamps, r.timestamps)
	}
	for i, expected := range derivedBlocks {
		if stored, err = r.readBlock(firstLevel0Block+i, stored); err != nil {
			return err
		}
		if !bytes.Equal(stored, expected) {
			return r.id.newCorruptionError("block %d does not match the entries", firstLevel0Block+i)
		}
	}
	return nil
}

// VerifyRoot returns ErrWrongRoot unless Root equals expected.
func (r *Reader) VerifyRoot(expected ct.Hash) error {
	if r.root != expected {
		return fmt.Errorf("%w: %s has %s, expected %s", ErrWrongRoot, r.id, r.root, expected)
	}
	return nil
}

// readBlock reads a block into buffer, which it grows as needed.
func (r *Reader) readBlock(block int, buffer []byte) ([]byte, error) {
	length := int(r.getBlockLength(block))
	content := slices.Grow(buffer[:0], length)[:length]
	if err := r.readRange(block, 0, content); err != nil {
		return nil, err
	}
	if err := r.verifyChecksum(block, computeChecksum(content)); err != nil {
		return nil, err
	}
	return content, nil
}

func (r *Reader) getBlockLength(block int) int64 { return r.offsets[block+1] - r.offsets[block] }

// readRange fills content from offset start of block, without verifying it.
func (r *Reader) readRange(block int, start int64, content []byte) error {
	return r.readRangeFrom(r.file, block, start, content)
}

func (r *Reader) readRangeFrom(file io.ReaderAt, block int, start int64, content []byte) error {
	switch readLength, err := file.ReadAt(content, r.offsets[block]+start); {
	case readLength == len(content):
		return nil
	case errors.Is(err, io.EOF):
		return r.id.newCorruptionError("block %d is truncated to %d of %d bytes", block, start+int64(readLength), r.getBlockLength(block))
	default:
		return err
	}
}

func (r *Reader) verifyChecksum(block int, actual uint32) error {
	if actual != r.checksums[block] {
		return r.id.newCorruptionError("checksum mismatch in block %d", block)
	}
	return nil
}

// blockReader reads one block. If it is damaged, an error replaces its last part.
type blockReader struct {
	source   *Reader
	block    int
	offset   int64
	checksum uint32
	// err is the first failure.
	err error
}

func (b *blockReader) Read(buffer []byte) (int, error) {
	remaining := b.source.getBlockLength(b.block) - b.offset
	content := buffer[:min(int64(len(buffer)), remaining)]
	if b.err == nil && len(content) > 0 {
		b.err = b.source.readRange(b.block, b.offset, content)
		b.offset, b.checksum = b.offset+int64(len(content)), crc32.Update(b.checksum, castagnoli, content)
	}
	if b.err == nil && int64(len(content)) == remaining {
		if b.err = b.source.verifyChecksum(b.block, b.checksum); b.err == nil {
			return len(content), io.EOF
		}
	}
	if b.err != nil {
		return 0, b.err
	}
	return len(content), nil
}
