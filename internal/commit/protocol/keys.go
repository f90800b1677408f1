package protocol

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"navarretrust.example/tilelog/internal/format/ct"
)

const keyRecordLength = len(ct.DedupKey{}) + 8

// KeyFilter has bit i set to omit the keys whose first four bits are i. An omitted
// record keeps only its first byte, so that positions still give indexes.
type KeyFilter uint16

// AllKeys omits nothing.
const AllKeys KeyFilter = 0

func (f KeyFilter) omits(firstByte byte) bool { return f>>(firstByte>>4)&1 != 0 }

// EncodeKeyRecords concatenates each key with its big-endian timestamp.
func EncodeKeyRecords(records []ct.KeyRecord, filter KeyFilter) []byte {
	encoded := make([]byte, 0, len(records)+len(records)*keyRecordLength*bits.OnesCount16(uint16(^filter))/16)
	for i := range records {
		if firstByte := records[i].Key[0]; filter.omits(firstByte) {
			encoded = append(encoded, firstByte)
		} else {
			encoded = binary.BigEndian.AppendUint64(append(encoded, records[i].Key[:]...), uint64(records[i].Timestamp))
		}
	}
	return encoded
}

// ParseKeyRecords is the inverse of EncodeKeyRecords.
func ParseKeyRecords(encoded []byte, filter KeyFilter) ([]ct.KeyRecord, error) {
	recordCount, length := 0, 0
	for ; length < len(encoded) && recordCount < ct.SegmentSize; recordCount++ {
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
