// Package storagepb defines the wire formats of segment storage.
package storagepb

import (
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	// LocationGroupSize is the number of segments that one Locate call covers.
	LocationGroupSize = 256

	keySize       = len(ct.DedupKey{})
	keyRecordSize = keySize + 16
)

// EncodeID converts id to its wire form.
func EncodeID(id segment.ID) *SegmentID { return &SegmentID{LogId: id.Log[:], Index: uint64(id.Index)} }

// Parse is the inverse of EncodeID.
func (x *SegmentID) Parse() (segment.ID, error) {
	if x.GetIndex() >= segment.MaxCount {
		return segment.ID{}, status.Errorf(codes.InvalidArgument, "segment index %d is not below %d", x.GetIndex(), segment.MaxCount)
	}
	logID, err := ParseLogID(x.GetLogId())
	return segment.ID{Log: logID, Index: ct.SegmentIndex(x.GetIndex())}, err
}

// ParseLogID checks the length of a log_id field.
func ParseLogID(encoded []byte) (ct.LogID, error) {
	if len(encoded) != len(ct.LogID{}) {
		return ct.LogID{}, status.Errorf(codes.InvalidArgument, "log_id has %d bytes, expected %d", len(encoded), len(ct.LogID{}))
	}
	return ct.LogID(encoded), nil
}

// EncodeNames converts node names to their wire form.
func EncodeNames(names []topology.NodeName) []string { return convertStrings[string](names) }

// ParseNames is the inverse of EncodeNames.
func ParseNames(names []string) []topology.NodeName { return convertStrings[topology.NodeName](names) }

func convertStrings[To, From ~string](values []From) []To {
	converted := make([]To, len(values))
	for i, value := range values {
		converted[i] = To(value)
	}
	return converted
}

// EncodeKeys builds the response of ReadKeys.
func EncodeKeys(keys []segment.IndexedKey) *Chunk {
	content := make([]byte, 0, len(keys)*keyRecordSize)
	for i := range keys {
		content = append(content, keys[i].Key[:]...)
		content = binary.BigEndian.AppendUint64(content, uint64(keys[i].Index))
		content = binary.BigEndian.AppendUint64(content, uint64(keys[i].Timestamp))
	}
	return &Chunk{Content: content}
}

// ParseKeys is the inverse of EncodeKeys.
func ParseKeys(chunk *Chunk) ([]segment.IndexedKey, error) {
	content := chunk.GetContent()
	if len(content)%keyRecordSize != 0 {
		return nil, fmt.Errorf("key list length %d is not a multiple of %d", len(content), keyRecordSize)
	}
	keys := make([]segment.IndexedKey, 0, len(content)/keyRecordSize)
	for record := range slices.Chunk(content, keyRecordSize) {
		keys = append(keys, segment.IndexedKey{
			Key:       ct.DedupKey(record),
			Index:     ct.LeafIndex(binary.BigEndian.Uint64(record[keySize:])),
			Timestamp: ct.Timestamp(binary.BigEndian.Uint64(record[keySize+8:])),
		})
	}
	return keys, nil
}
