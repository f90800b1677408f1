package keystore

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// A run file, <partition>-<start>-<end>.run, has the records of a partition's
// entries in [start, end). Keys are uniform, so the key space is divided into equal
// buckets, and the position of a key's bucket follows from the key and the name:
//
//	file   = bucket* record*
//	bucket = offset (8) || record count (4) || CRC of the records (4) || Bloom filter (108) || CRC (4)
//	record = key (32) || index (5) || timestamp (8)
//
// Numbers are big-endian, and checksums are CRC-32C. Records are sorted, so the first
// with a key is the original. A bucket's own CRC starts from the xxHash of the log ID
// and file name, plus the bucket's index, which binds it to its position.
const (
	keyLength    = len(ct.DedupKey{})
	recordLength = keyLength + 5 + 8

	// BytesPerEntry is the size of a record and its share of a bucket.
	BytesPerEntry = recordLength + bucketLength*PartitionCount/entriesPerBucket

	bucketLength = 128
	filterStart  = 16
	filterEnd    = bucketLength - 4
	// filterProbeCount gives about 0.2% false positives at 64 records per bucket.
	filterProbeCount = 7
	entriesPerBucket = 64 * PartitionCount

	runSuffix     = ".run"
	runNameFormat = "%x-%d-%d" + runSuffix
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type record [recordLength]byte

func encodeRecord(key *segment.IndexedKey) (r record) {
	copy(r[:], key.Key[:])
	binary.BigEndian.PutUint64(r[keyLength:], uint64(key.Index)<<24)
	binary.BigEndian.PutUint64(r[recordLength-8:], uint64(key.Timestamp))
	return r
}

func (r *record) getKey() *ct.DedupKey { return (*ct.DedupKey)(r[:]) }

func (r *record) getIndex() ct.LeafIndex {
	return ct.LeafIndex(binary.BigEndian.Uint64(r[keyLength:]) >> 24)
}

func (r *record) getMatch() Match {
	return Match{Found: true, Index: r.getIndex(), Timestamp: ct.Timestamp(binary.BigEndian.Uint64(r[recordLength-8:]))}
}

type bucket [bucketLength]byte

// getExtent returns the byte range of the bucket's records in the file.
func (b *bucket) getExtent() (offset int64, length int) {
	return int64(binary.BigEndian.Uint64(b[:])), int(binary.BigEndian.Uint32(b[8:])) * recordLength
}

func getFilterBit(key *ct.DedupKey, probe int) (offset int, mask byte) {
	bit := int(binary.BigEndian.Uint16(key[16+2*probe:])) * (filterEnd - filterStart) * 8 >> 16
	return filterStart + bit>>3, 1 << (bit & 7)
}

func (b *bucket) mayContain(key *ct.DedupKey) bool {
	for probe := range filterProbeCount {
		if offset, mask := getFilterBit(key, probe); b[offset]&mask == 0 {
			return false
		}
	}
	return true
}

func (b *bucket) encode(seed uint32, offset int64, records []byte) {
	*b = bucket{}
	binary.BigEndian.PutUint64(b[:], uint64(offset))
	binary.BigEndian.PutUint32(b[8:], uint32(len(records)/recordLength))
	binary.BigEndian.PutUint32(b[12:], crc32.Checksum(records, castagnoli))
	for ; len(records) > 0; records = records[recordLength:] {
		for probe := range filterProbeCount {
			offset, mask := getFilterBit((*ct.DedupKey)(records), probe)
			b[offset] |= mask
		}
	}
	binary.BigEndian.PutUint32(b[filterEnd:], crc32.Update(seed, castagnoli, b[:filterEnd]))
}

func (b *bucket) isIntact(seed uint32) bool {
	return binary.BigEndian.Uint32(b[filterEnd:]) == crc32.Update(seed, castagnoli, b[:filterEnd])
}

func (b *bucket) matchesRecords(records []byte) bool {
	return binary.BigEndian.Uint32(b[12:]) == crc32.Checksum(records, castagnoli)
}

// runID identifies a run, whose content is a function of the log.
type runID struct {
	partition  Partition
	start, end ct.TreeSize
}

func (id runID) String() string { return fmt.Sprintf(runNameFormat, id.partition, id.start, id.end) }

func parseRunName(name string) (id runID, isValid bool) {
	_, err := fmt.Sscanf(name, runNameFormat, &id.partition, &id.start, &id.end)
	return id, err == nil && id.String() == name && id.partition < PartitionCount && id.start < id.end && id.end <= ct.MaxTreeSize
}

func (id runID) countEntries() ct.TreeSize { return id.end - id.start }

func (id runID) countBuckets() int64 { return int64(id.countEntries()/entriesPerBucket) + 1 }

func (id runID) computeSeed(logID ct.LogID) uint32 {
	return uint32(xxhash.Sum64(append(logID[:], id.String()...)))
}

func (id runID) findBucket(key *ct.DedupKey) int64 { return scaleKey(key, id.countBuckets()) }

// getKeyPosition is uniform, and monotonic in the keys of one partition.
func getKeyPosition(key *ct.DedupKey) uint64 { return binary.BigEndian.Uint64(key[:]) << partitionBits }

// scaleKey returns which of rangeCount equal ranges of its partition has key.
func scaleKey(key *ct.DedupKey, rangeCount int64) int64 {
	index, _ := bits.Mul64(getKeyPosition(key), uint64(rangeCount))
	return int64(index)
}

// Digest is an order-independent checksum of a set of entries. It detects
// accidental damage only.
type Digest struct {
	Count, Sum uint64
}

func (d *Digest) addRecord(r *record) { d.Merge(Digest{Count: 1, Sum: xxhash.Sum64(r[:])}) }

// Merge adds the digest of a disjoint set.
func (d *Digest) Merge(other Digest) {
	d.Count += other.Count
	d.Sum += other.Sum
}

// Digests holds one Digest for each partition.
type Digests [PartitionCount]Digest

// Add adds one entry.
func (d *Digests) Add(key segment.IndexedKey) {
	d[PartitionOf(key.Key)].addRecord(new(encodeRecord(&key)))
}
