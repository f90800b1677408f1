package segment

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/format/ct"
)

// headerReadaheadBytes covers what the kernel reads along with the header.
const headerReadaheadBytes = 64 << 10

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

// SortPositions returns the positions of count keys in order of key and position. After their first sharedBits,
// keys are uniform, so a counting sort leaves about one key in each bucket (journal/command-timing.md).
func SortPositions(count, sharedBits int, getKey func(position int) *ct.DedupKey) []uint32 {
	bucketBits := bits.Len(uint(count / 2))
	findBucket := func(position int) uint64 {
		return binary.BigEndian.Uint64(getKey(position)[:]) << sharedBits >> (64 - bucketBits)
	}
	offsets := make([]uint32, 1<<bucketBits)
	for position := range count {
		offsets[findBucket(position)]++
	}
	var total, start uint32
	for bucket, keyCount := range offsets {
		offsets[bucket], total = total, total+keyCount
	}
	positions := make([]uint32, count)
	for position := range count {
		offset := &offsets[findBucket(position)]
		positions[*offset] = uint32(position)
		*offset++
	}
	compare := func(a, b uint32) int {
		return cmp.Or(bytes.Compare(getKey(int(a))[:], getKey(int(b))[:]), cmp.Compare(a, b))
	}
	for _, end := range offsets {
		if end-start > 1 {
			slices.SortFunc(positions[start:end], compare)
		}
		start = end
	}
	return positions
}

// encodeKeyBlocks encodes the records of a whole segment, given in index order.
func encodeKeyBlocks(records []ct.KeyRecord, timestamps timestampEncoding) [][]byte {
	blocks, recordSize := make([][]byte, keyBlockCount), timestampOffset+timestamps.width
	content := make([]byte, 0, len(records)*recordSize)
	for _, position := range SortPositions(len(records), 0, func(position int) *ct.DedupKey { return &records[position].Key }) {
		record := &records[position]
		var delta [8]byte
		binary.BigEndian.PutUint64(delta[:], uint64(record.Timestamp-timestamps.base))
		blockStart := len(content) - len(blocks[record.Key[0]])
		content = append(content, record.Key[1:]...)
		content = binary.BigEndian.AppendUint16(content, uint16(position))
		content = append(content, delta[8-timestamps.width:]...)
		blocks[record.Key[0]] = slices.Clip(content[blockStart:])
	}
	return blocks
}

// ReadKeys returns the keys within keyRange, sorted by key and index. It reads only the key blocks that overlap
// keyRange. The index reads those of every segment, so it leaves neither them nor the header in the page cache.
func (r *Reader) ReadKeys(keyRange KeyRange) ([]IndexedKey, error) {
	if keyRange.Last < keyRange.First {
		return nil, nil
	}
	recordSize := timestampOffset + r.timestamps.width
	firstBlock, lastBlock := firstKeyBlock+int(keyRange.First>>8), firstKeyBlock+int(keyRange.Last>>8)
	length := r.offsets[lastBlock+1] - r.offsets[firstBlock]
	if length > int64(ct.SegmentSize*recordSize) {
		return nil, r.id.newCorruptionError("key blocks have length %d with record size %d", length, recordSize)
	}
	content := make([]byte, length)
	defer vfs.EvictRange(r.file, 0, headerReadaheadBytes)
	if err := r.readRangeFrom(vfs.Uncached{File: r.file}, firstBlock, 0, content); err != nil {
		return nil, err
	}
	keys := make([]IndexedKey, 0, len(content)/recordSize)
	for firstByte := int(keyRange.First >> 8); firstByte <= int(keyRange.Last>>8); firstByte++ {
		block := content[:r.getBlockLength(firstKeyBlock+firstByte)]
		content = content[len(block):]
		if err := r.verifyChecksum(firstKeyBlock+firstByte, computeChecksum(block)); err != nil {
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
