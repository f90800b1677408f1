// Package block compresses runs of entries. A submit node compresses its entries once. The
// sequencer then only fills in each block's header, and members store the same bytes.
//
// A block is
//
//	uint32 length of the content | uint64 timestamp | uint64 index | content
//
// in big-endian order. The content is a MinLZ block of one or more TileLeaf values. A timestamp
// other than zero replaces that of every entry, and the entries are then numbered from index.
package block

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/minio/minlz"

	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	timestampOffset, indexOffset, headerLength = 4, 12, 20
	// TargetBytes is the uncompressed length at which a block ends. A read of one entry decompresses that much.
	TargetBytes = 64 << 10
	// MaxEntryBytes is the length of the largest entry that Compress accepts.
	MaxEntryBytes = minlz.MaxBlockSize
)

// ErrMalformed reports bytes that are not a sequence of blocks.
var ErrMalformed = errors.New("malformed block of entries")

// Block is a view of one block, whose content may be malformed.
type Block []byte

// Cut splits the first block off a concatenation of blocks.
func Cut(blocks []byte) (first Block, rest []byte, _ error) {
	if len(blocks) < headerLength || uint64(binary.BigEndian.Uint32(blocks)) > uint64(len(blocks)-headerLength) {
		return nil, nil, fmt.Errorf("%w: it exceeds the remaining %d bytes", ErrMalformed, len(blocks))
	}
	length := headerLength + int(binary.BigEndian.Uint32(blocks))
	return Block(blocks[:length:length]), blocks[length:], nil
}

// Assign numbers the entries from index, and sets their timestamp, which must not be zero.
func (b Block) Assign(index ct.LeafIndex, timestamp ct.Timestamp) {
	binary.BigEndian.PutUint64(b[timestampOffset:], uint64(timestamp))
	binary.BigEndian.PutUint64(b[indexOffset:], uint64(index))
}

// readLength returns the length of the uncompressed entries.
func (b Block) readLength() (int, error) {
	length, err := minlz.DecodedLen(b[headerLength:])
	if err != nil || length == 0 || length > minlz.MaxBlockSize {
		return 0, fmt.Errorf("%w: its uncompressed length is not between 1 and %d", ErrMalformed, minlz.MaxBlockSize)
	}
	return length, nil
}

// AppendEntries appends the uncompressed entries to output.
func (b Block) AppendEntries(output []byte) ([]byte, error) {
	length, err := b.readLength()
	if err != nil {
		return nil, err
	}
	start := len(output)
	output = slices.Grow(output, length)[:start+length]
	return output, b.decompress(output[start:])
}

// decompress fills entries, whose length is the result of readLength.
func (b Block) decompress(entries []byte) error {
	if decoded, err := minlz.Decode(slices.Clip(entries), b[headerLength:]); err != nil || len(decoded) != len(entries) {
		return fmt.Errorf("%w: its content does not decompress to %d bytes", ErrMalformed, len(entries))
	}
	timestamp, index := ct.Timestamp(binary.BigEndian.Uint64(b[timestampOffset:])), ct.LeafIndex(binary.BigEndian.Uint64(b[indexOffset:]))
	for ; timestamp != 0 && len(entries) > 0; index++ {
		leaf, rest, err := ct.CutLeaf(entries)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		leaf.Assign(index, timestamp)
		entries = rest
	}
	return nil
}

// Decompress returns the entries of a concatenation of blocks.
func Decompress(blocks []byte) (entries []byte, _ error) {
	for len(blocks) > 0 {
		first, rest, err := Cut(blocks)
		if err == nil {
			entries, err = first.AppendEntries(entries)
		}
		if err != nil {
			return nil, err
		}
		blocks = rest
	}
	return entries, nil
}

// compressor holds the buffers of Compress.
type compressor struct{ entries, content []byte }

var compressors = sync.Pool{New: func() any { return new(compressor) }}

// Compress appends to blocks one block of the first leaves, up to targetBytes but at least one leaf. It returns the other leaves.
func Compress(blocks []byte, leaves []ct.Leaf, targetBytes int) (_ []byte, rest []ct.Leaf, err error) {
	c := compressors.Get().(*compressor)
	defer compressors.Put(c)
	c.entries, rest = append(c.entries[:0], leaves[0].Bytes()...), leaves[1:]
	for len(rest) > 0 && len(c.entries)+len(rest[0].Bytes()) <= targetBytes {
		c.entries, rest = append(c.entries, rest[0].Bytes()...), rest[1:]
	}
	if c.content, err = minlz.Encode(c.content, c.entries, minlz.LevelFastest); err != nil {
		return nil, nil, fmt.Errorf("compress an entry of %d bytes: %w", len(c.entries), err)
	}
	var header [headerLength]byte
	binary.BigEndian.PutUint32(header[:], uint32(len(c.content)))
	return append(append(blocks, header[:]...), c.content...), rest, nil
}

// CompressAll appends the blocks of all leaves to blocks.
func CompressAll(blocks []byte, leaves []ct.Leaf) (_ []byte, err error) {
	for len(leaves) > 0 && err == nil {
		blocks, leaves, err = Compress(blocks, leaves, TargetBytes)
	}
	return blocks, err
}
