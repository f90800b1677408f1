// Package segment implements the file format of sealed segments.
//
// A segment holds ct.SegmentSize consecutive entries of one log and never
// changes. It is a header followed by blocks without padding. Integers are
// big-endian and checksums are CRC-32C.
//
//	preamble   magic (8), version (4), checksum of both (4); fixed in all versions
//	identity   log ID (32), segment index (8), Merkle root of the entries (32)
//	timestamps lowest timestamp (8), width in bytes of a timestamp delta (1)
//	table      length (4) and checksum (4) of each block
//	checksum   of all of the above (4)
//	256 blocks gzip data tiles, as served
//	256 blocks level 0 tiles
//	  1 block  level 1 tile
//	256 blocks key records, one block per first key byte; see keys.go
//
// An archived file has version 2, and a TileDigest instead of each data tile; see archive.go.
// The mirror's bucket has such a file for every segment.
package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"navarretrust.example/tilelog/internal/format/ct"
)

// A complete file keeps the version that every release reads.
const completeVersion, archivedVersion = 1, 2

// Version is the highest format version that this package reads and writes.
const Version = archivedVersion

const (
	// MaxTileBytes bounds a data tile, compressed or not.
	MaxTileBytes = 256 << 20
	// MaxCount bounds the segment indexes of a log.
	MaxCount = ct.MaxTreeSize / ct.SegmentSize

	tileCount        = ct.SegmentSize / ct.TileWidth
	keyBlockCount    = 256
	firstLevel0Block = tileCount
	level1Block      = firstLevel0Block + tileCount
	firstKeyBlock    = level1Block + 1
	blockCount       = firstKeyBlock + keyBlockCount

	magic        = "TLOGSEG\n"
	preambleSize = len(magic) + 4 + crc32.Size
	tableOffset  = preambleSize + len(ct.LogID{}) + 8 + ct.HashSize + 8 + 1
	headerSize   = tableOffset + blockCount*8 + crc32.Size
)

var (
	// ErrCorrupt reports content that is damaged, truncated or not the
	// requested segment.
	ErrCorrupt = errors.New("corrupt segment")
	// ErrWrongRoot is the ErrCorrupt of a file with the entries of another tree.
	ErrWrongRoot = fmt.Errorf("%w: wrong root", ErrCorrupt)
	// ErrVersion reports an intact preamble with an unknown version.
	ErrVersion = errors.New("unsupported segment format version")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// ID names a segment.
type ID struct {
	Log   ct.LogID
	Index ct.SegmentIndex
}

func (id ID) String() string { return fmt.Sprintf("segment %d of log %x", id.Index, id.Log[:4]) }

// GetDataTile returns the segment's data tile at position, from 0 to 255.
func (id ID) GetDataTile(position int) ct.Tile {
	return ct.Tile{Kind: ct.DataTile, Index: uint64(id.Index)*tileCount + uint64(position), Width: ct.TileWidth}
}

// ReadRoot extracts the segment's root from the narrowest tile that contains
// it, which it obtains from readTile.
func (id ID) ReadRoot(readTile func(ct.Tile) ([]byte, error)) (ct.Hash, error) {
	position := int(id.Index % ct.TileWidth)
	tile := ct.Tile{Level: ct.SegmentLevel, Index: uint64(id.Index / ct.TileWidth), Width: position + 1}
	content, err := readTile(tile)
	if err == nil {
		content, err = ct.TruncateTile(tile, content)
	}
	if err != nil {
		return ct.Hash{}, fmt.Errorf("read root of %s: %w", id, err)
	}
	return ct.Hash(content[position*ct.HashSize:]), nil
}

// findBlock returns the index of the block that holds tile.
func (id ID) findBlock(tile ct.Tile) (int, error) {
	switch {
	case tile.Level < 0 || tile.Level >= ct.SegmentLevel || tile.Start().Segment() != id.Index:
		return 0, fmt.Errorf("%s does not contain tile %d of level %d", id, tile.Index, tile.Level)
	case tile.Kind == ct.DataTile:
		return int(tile.Index % tileCount), nil
	case tile.Level == 0:
		return firstLevel0Block + int(tile.Index%tileCount), nil
	default:
		return level1Block, nil
	}
}

func (id ID) newCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s: %s", ErrCorrupt, id, fmt.Sprintf(format, arguments...))
}

type header struct {
	version    uint32
	id         ID
	root       ct.Hash
	timestamps timestampEncoding
	// Block i spans the file offsets from offsets[i] to offsets[i+1].
	offsets   [blockCount + 1]int64
	checksums [blockCount]uint32
}

func (h *header) encode() []byte {
	encoded := append(make([]byte, 0, headerSize), magic...)
	encoded = appendChecksum(binary.BigEndian.AppendUint32(encoded, h.version))
	encoded = append(encoded, h.id.Log[:]...)
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(h.id.Index))
	encoded = append(encoded, h.root[:]...)
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(h.timestamps.base))
	encoded = append(encoded, byte(h.timestamps.width))
	for block, checksum := range h.checksums {
		encoded = binary.BigEndian.AppendUint32(encoded, uint32(h.offsets[block+1]-h.offsets[block]))
		encoded = binary.BigEndian.AppendUint32(encoded, checksum)
	}
	return appendChecksum(encoded)
}

// parse decodes the first bytes of the file of segment id, at most headerSize.
func (h *header) parse(encoded []byte, id ID) error {
	if len(encoded) < preambleSize || string(encoded[:len(magic)]) != magic || !hasChecksum(encoded[:preambleSize]) {
		return id.newCorruptionError("invalid preamble")
	}
	if h.version = binary.BigEndian.Uint32(encoded[len(magic):]); h.version < completeVersion || h.version > Version {
		return fmt.Errorf("%w: %s has version %d, this program reads up to version %d", ErrVersion, id, h.version, Version)
	}
	if len(encoded) != headerSize || !hasChecksum(encoded) {
		return id.newCorruptionError("header checksum mismatch")
	}
	rest := encoded[preambleSize:]
	cutField := func(length int) (field []byte) {
		field, rest = rest[:length], rest[length:]
		return field
	}
	h.id.Log = ct.LogID(cutField(len(h.id.Log)))
	h.id.Index = ct.SegmentIndex(binary.BigEndian.Uint64(cutField(8)))
	h.root = ct.Hash(cutField(ct.HashSize))
	h.timestamps.base = ct.Timestamp(binary.BigEndian.Uint64(cutField(8)))
	h.timestamps.width = int(cutField(1)[0])
	if h.id != id {
		return id.newCorruptionError("file contains %s", h.id)
	}
	if h.timestamps.width > 8 {
		return id.newCorruptionError("timestamp width %d exceeds 8", h.timestamps.width)
	}
	h.offsets[0] = int64(headerSize)
	for block := range blockCount {
		length := binary.BigEndian.Uint32(cutField(4))
		if length > MaxTileBytes {
			return id.newCorruptionError("block %d has length %d, limit is %d", block, length, MaxTileBytes)
		}
		h.offsets[block+1] = h.offsets[block] + int64(length)
		h.checksums[block] = binary.BigEndian.Uint32(cutField(4))
	}
	return nil
}

func computeChecksum(content []byte) uint32 { return crc32.Checksum(content, castagnoli) }

func appendChecksum(content []byte) []byte {
	return binary.BigEndian.AppendUint32(content, computeChecksum(content))
}

// hasChecksum reports whether content is a result of appendChecksum.
func hasChecksum(content []byte) bool {
	end := len(content) - crc32.Size
	return computeChecksum(content[:end]) == binary.BigEndian.Uint32(content[end:])
}
