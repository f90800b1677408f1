package protocol

import (
	"encoding/binary"
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/ct"
)

const keyRecordLength = len(ct.DedupKey{}) + 8

// EncodeKeyRecords concatenates each key with its big-endian timestamp.
func EncodeKeyRecords(records []ct.KeyRecord) []byte {
	encoded := make([]byte, 0, len(records)*keyRecordLength)
	for i := range records {
		encoded = binary.BigEndian.AppendUint64(append(encoded, records[i].Key[:]...), uint64(records[i].Timestamp))
	}
	return encoded
}

// ParseKeyRecords is the inverse of EncodeKeyRecords.
func ParseKeyRecords(encoded []byte) ([]ct.KeyRecord, error) {
	if len(encoded)%keyRecordLength != 0 {
		return nil, fmt.Errorf("key record list length %d is not a multiple of %d", len(encoded), keyRecordLength)
	}
	records := make([]ct.KeyRecord, 0, len(encoded)/keyRecordLength)
	for record := range slices.Chunk(encoded, keyRecordLength) {
		key := ct.DedupKey(record)
		records = append(records, ct.KeyRecord{Key: key, Timestamp: ct.Timestamp(binary.BigEndian.Uint64(record[len(key):]))})
	}
	return records, nil
}
