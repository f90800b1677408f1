package keystore

import (
	"math"
	"math/bits"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// entriesPerSlice gives a slice 4,096 to 8,192 records, which fit the processor's cache.
const entriesPerSlice = 8192 * PartitionCount

// recordReader yields records in ascending order.
type recordReader interface {
	// appendRecords appends the next records, up to those whose key is at lastPosition.
	appendRecords(records []record, lastPosition uint64) ([]record, error)
}

// mergeReaders merges the records of run id from readers, which are in log order. Keys are uniform, so it sorts
// one slice of the key space at a time, and its cost per record does not depend on the number of readers.
func mergeReaders(id runID, readers []recordReader) recordSource {
	sliceBits := bits.Len64(uint64(id.countEntries() / entriesPerSlice))
	return func(add func(*record) error) (err error) {
		var records []record
		for slice := range uint64(1) << sliceBits {
			records = records[:0]
			for _, reader := range readers {
				if records, err = reader.appendRecords(records, slice<<(64-sliceBits)|math.MaxUint64>>sliceBits); err != nil {
					return err
				}
			}
			if err := visitSorted(records, partitionBits+sliceBits, add); err != nil {
				return err
			}
		}
		return nil
	}
}

// visitSorted visits records in ascending order. Their keys share the first sharedBits, and equal keys are in index order.
func visitSorted(records []record, sharedBits int, visit func(*record) error) error {
	for _, position := range segment.SortPositions(len(records), sharedBits, func(position int) *ct.DedupKey { return records[position].getKey() }) {
		if err := visit(&records[position]); err != nil {
			return err
		}
	}
	return nil
}
