package protocol

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"navarretrust.example/tilelog/internal/format/ct"
)

// MaxReadKeyCount bounds the answer to one ReadKeys, which then has 5 MiB.
const MaxReadKeyCount = 1 << 17

const keyRecordLength = len(ct.DedupKey{}) + 8

// KeyFilter has bit i set to omit the keys whose first four bits are i. An omitted
// record keeps only its first byte, so that positions still give indexes.
type KeyFilter uint16

// AllKeys omits nothing.
const AllKeys KeyFilter = 0

func (f KeyFilter) omits(firstByte byte) bool { return f>>(firstByte>>4)&1 != 0 }

// EncodeKeyRecords concatenates each key with its big-endian timestamp.
func EncodeKeyRecords(records []ct.KeyRecord, filter KeyFilter) []byte {
	encoded := filter.NewBuffer(len(records))
	for i := range records {
		encoded = filter.AppendRecord(encoded, &records[i])
	}
	return encoded
}

// NewBuffer returns an empty buffer that very likely has room for recordCount records.
func (f KeyFilter) NewBuffer(recordCount int) []byte {
	expectedCount := recordCount * bits.OnesCount16(uint16(^f)) / 16
	return make([]byte, 0, recordCount+min(recordCount, expectedCount+expectedCount/8+8)*keyRecordLength)
}

// AppendRecord is one step of EncodeKeyRecords.
func (f KeyFilter) AppendRecord(encoded []byte, record *ct.KeyRecord) []byte {
	if f.omits(record.Key[0]) {
		return append(encoded, record.Key[0])
	}
	return binary.BigEndian.AppendUint64(append(encoded, record.Key[:]...), uint64(record.Timestamp))
}

// ParseKeyRecords is the inverse of EncodeKeyRecords.
func ParseKeyRecords(encoded []byte, filter KeyFilter) ([]ct.KeyRecord, error) {
	recordCount, length := 0, 0
	for ; length < len(encoded) && recordCount < MaxReadKeyCount; recordCount++ {
		if length++; !filter.omits(encoded[length-1]) {
			length += keyRecordLength - 1
		}
	}
	if length != len(encoded) {
		return nil, fmt.Errorf("key record list has %d bytes, expected %d for %d records", len(encoded), length, recordCount)
	}
	records := make([]ct.KeyRecord, recordCount)
	for i := range records {
		if filter.omits(encoded[0]) {
			records[i].Key[0], encoded = encoded[0], encoded[1:]
			continue
		}
		key := ct.DedupKey(encoded)
		records[i], encoded = ct.KeyRecord{Key: key, Timestamp: ct.Timestamp(binary.BigEndian.Uint64(encoded[len(key):]))}, encoded[keyRecordLength:]
	}
	return records, nil
}
