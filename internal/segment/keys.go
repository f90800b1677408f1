package segment

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"navarretrust.example/tilelog/internal/ct"
)

// IndexedKey is the deduplication key, index and timestamp of one entry.
type IndexedKey struct {
	Key       ct.DedupKey
	Index     ct.LeafIndex
	Timestamp ct.Timestamp
}

// KeyRange selects the keys whose first two bytes, read as a big-endian number,
// are between First and Last inclusive.
type KeyRange struct {
	First, Last uint16
}

// AllKeys selects every key.
var AllKeys = KeyRange{Last: math.MaxUint16}

// Contains reports whether the range selects key.
func (r KeyRange) Contains(key ct.DedupKey) bool {
	prefix := binary.BigEndian.Uint16(key[:])
	return r.First <= prefix && prefix <= r.Last
}

// A key record is the key without its first byte, the entry's position in the
// segment (2 bytes), and its timestamp delta. A block's records are sorted by
// key and position.
const (
	keySuffixSize   = len(ct.DedupKey{}) - 1
	timestampOffset = keySuffixSize + 2
)

// timestampEncoding stores a timestamp as its difference from base, in width bytes.
type timestampEncoding struct {
	base  ct.Timestamp
	width int
}

// chooseTimestampEncoding returns the narrowest encoding that covers records.
func chooseTimestampEncoding(records []ct.KeyRecord) timestampEncoding {
	lowest, highest := records[0].Timestamp, records[0].Timestamp
	for i := range records {
		lowest, highest = min(lowest, records[i].Timestamp), max(highest, records[i].Timestamp)
	}
	return timestampEncoding{base: lowest, width: (bits.Len64(uint64(highest-lowest)) + 7) / 8}
}

// encodeKeyBlocks encodes the records of a whole segment, given in index order.
func encodeKeyBlocks(records []ct.KeyRecord, timestamps timestampEncoding) [][]byte {
	// Each element has bytes 1 to 6 of a key, then its position, so sorting rarely reads a record.
	var positionsByBlock [keyBlockCount][]uint64
	for position := range records {
		key := &records[position].Key
		positionsByBlock[key[0]] = append(positionsByBlock[key[0]], binary.BigEndian.Uint64(key[1:])&^math.MaxUint16|uint64(position))
	}
	blocks := make([][]byte, keyBlockCount)
	for firstByte, positions := range positionsByBlock {
		slices.SortFunc(positions, func(a, b uint64) int {
			if a^b > math.MaxUint16 {
				return cmp.Compare(a, b)
			}
			return cmp.Or(bytes.Compare(records[uint16(a)].Key[:], records[uint16(b)].Key[:]), cmp.Compare(a, b))
		})
		block := make([]byte, 0, len(positions)*(timestampOffset+timestamps.width))
		for _, element := range positions {
			position := uint16(element)
			var delta [8]byte
			binary.BigEndian.PutUint64(delta[:], uint64(records[position].Timestamp-timestamps.base))
			block = append(block, records[position].Key[1:]...)
			block = binary.BigEndian.AppendUint16(block, position)
			block = append(block, delta[8-timestamps.width:]...)
		}
		blocks[firstByte] = block
	}
	return blocks
}

// ReadKeys returns the keys within keyRange, sorted by key and index. It reads
// only the key blocks that overlap keyRange.
func (r *Reader) ReadKeys(keyRange KeyRange) ([]IndexedKey, error) {
	recordSize := timestampOffset + r.timestamps.width
	// Keys are uniform, so a two-byte prefix has one key on average.
	keys := make([]IndexedKey, 0, max(0, int(keyRange.Last)-int(keyRange.First)+1))
	var block []byte
	for firstByte := int(keyRange.First >> 8); firstByte <= int(keyRange.Last>>8); firstByte++ {
		var err error
		if block, err = r.readBlock(firstKeyBlock+firstByte, block); err != nil {
			return nil, err
		}
		if len(block)%recordSize != 0 {
			return nil, r.id.newCorruptionError("key block %d has length %d with record size %d", firstByte, len(block), recordSize)
		}
		for record := range slices.Chunk(block, recordSize) {
			var delta [8]byte
			copy(delta[8-r.timestamps.width:], record[timestampOffset:])
			key := IndexedKey{
				Key:       ct.DedupKey{byte(firstByte)},
				Index:     r.id.Index.Start() + ct.LeafIndex(binary.BigEndian.Uint16(record[keySuffixSize:])),
				Timestamp: r.timestamps.base + ct.Timestamp(binary.BigEndian.Uint64(delta[:])),
			}
			copy(key.Key[1:], record)
			if keyRange.Contains(key.Key) {
				keys = append(keys, key)
			}
		}
	}
	return keys, nil
}
