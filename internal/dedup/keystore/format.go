package keystore

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"navarretrust.example/tilelog/internal/ct"
	"navarretrust.example/tilelog/internal/segment"
)

// Each entry of the log is one Pebble key with an empty value, called a record:
//
//	key (32 bytes) || index (5 bytes, big-endian) || timestamp (uvarint)
//
// Records of one key sort by index, so the first is the original, and insertion
// is idempotent and needs no read.
const (
	keyLength       = len(ct.DedupKey{})
	indexLength     = 5
	maxRecordLength = keyLength + indexLength + binary.MaxVarintLen64
)

var (
	// stateKey sorts before every record. Its value is a big-endian state.
	stateKey = []byte{0}
	// recordsStart and recordsEnd enclose every record.
	recordsStart = []byte{0, 0}
	recordsEnd   = bytes.Repeat([]byte{0xff}, maxRecordLength+1)
)

// comparer orders bytewise, and makes the key the prefix that filters cover.
var comparer = func() *pebble.Comparer {
	c := *pebble.DefaultComparer
	c.Name = "tilelog.dedup.v1"
	c.Split = func(record []byte) int { return min(len(record), keyLength) }
	c.ImmediateSuccessor = func(destination, prefix []byte) []byte {
		if len(prefix) < keyLength {
			return append(append(destination, prefix...), 0)
		}
		for i := keyLength - 1; i >= 0; i-- {
			if prefix[i] != 0xff {
				return append(append(destination, prefix[:i]...), prefix[i]+1)
			}
		}
		return append(destination, recordsEnd...)
	}
	return &c
}()

func appendRecord(buffer []byte, key *segment.IndexedKey) []byte {
	buffer = append(append(buffer, key.Key[:]...), byte(key.Index>>32))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(key.Index))
	return binary.AppendUvarint(buffer, uint64(key.Timestamp))
}

func parseRecord(record []byte) (segment.IndexedKey, error) {
	const fixedLength = keyLength + indexLength
	timestamp, length := binary.Uvarint(record[min(len(record), fixedLength):])
	if length <= 0 || fixedLength+length != len(record) {
		return segment.IndexedKey{}, fmt.Errorf("malformed record %x", record)
	}
	return segment.IndexedKey{
		Key:       ct.DedupKey(record),
		Index:     ct.LeafIndex(record[keyLength])<<32 | ct.LeafIndex(binary.BigEndian.Uint32(record[keyLength+1:])),
		Timestamp: ct.Timestamp(timestamp),
	}, nil
}

// getBounds returns the Pebble key range [start, end) of the partition's records.
func (p Partition) getBounds() (start, end []byte) {
	start, end = recordsStart, recordsEnd
	if p > 0 {
		start = []byte{byte(p) << (8 - partitionBits)}
	}
	if p < PartitionCount-1 {
		end = []byte{byte(p+1) << (8 - partitionBits)}
	}
	return start, end
}

// Digest is an order-independent checksum of a set of entries. It detects
// accidental damage only.
type Digest struct {
	Count, Sum uint64
}

func (d *Digest) addRecord(record []byte) { d.Merge(Digest{Count: 1, Sum: xxhash.Sum64(record)}) }

// Merge adds the digest of a disjoint set.
func (d *Digest) Merge(other Digest) {
	d.Count += other.Count
	d.Sum += other.Sum
}

// Digests holds one Digest for each partition.
type Digests [PartitionCount]Digest

// Add adds one entry.
func (d *Digests) Add(key segment.IndexedKey) {
	d[PartitionOf(key.Key)].addRecord(appendRecord(make([]byte, 0, maxRecordLength), &key))
}

// state is written in the same batch as the records that it describes, or after them.
type state struct {
	Watermarks Watermarks
	// Digests cover the entries below the watermarks.
	Digests Digests
}
