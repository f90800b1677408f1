package keystore

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	// entriesPerSlice gives a slice 4,096 to 8,192 records, which fit the processor's cache.
	entriesPerSlice = 8192 * PartitionCount
	// queuedSliceCount lets the sorting continue during much of an fsync.
	queuedSliceCount = 8
)

// recordReader yields records in ascending order.
type recordReader interface {
	// appendRecords appends the next records, up to those whose key is at lastPosition.
	appendRecords(records []record, lastPosition uint64) ([]record, error)
}

// mergeReaders merges the records of run id from readers, which are in log order. Keys are uniform, so it sorts
// one slice of the key space at a time, and its cost per record does not depend on the number of readers.
// Another goroutine reads and sorts the next slices meanwhile.
func mergeReaders(id runID, readers []recordReader) recordSource {
	return func(add func(*record) error) error {
		sorted, free := make(chan sortedRecords, queuedSliceCount), make(chan []record, queuedSliceCount)
		for range queuedSliceCount {
			free <- nil
		}
		var sorter errgroup.Group
		sorter.Go(func() error {
			defer close(sorted)
			return sortSlices(id, readers, free, sorted)
		})
		var err error
		for slice := range sorted {
			if err = slice.visitRecords(add); err != nil {
				break
			}
			free <- slice.records
		}
		close(free)
		return cmp.Or(sorter.Wait(), err)
	}
}

// sortSlices fills a buffer from free for each slice, until free is closed.
func sortSlices(id runID, readers []recordReader, free <-chan []record, sorted chan<- sortedRecords) (err error) {
	sliceBits := bits.Len64(uint64(id.countEntries() / entriesPerSlice))
	meanRecordCount := int(id.countEntries() / PartitionCount >> sliceBits)
	for slice := range uint64(1) << sliceBits {
		records, isOpen := <-free
		if !isOpen {
			return nil
		}
		records = slices.Grow(records[:0], meanRecordCount+meanRecordCount/8)
		for _, reader := range readers {
			if records, err = reader.appendRecords(records, slice<<(64-sliceBits)|math.MaxUint64>>sliceBits); err != nil {
				return err
			}
		}
		sorted <- sortRecords(records, partitionBits+sliceBits)
	}
	return nil
}

// sortedRecords has the positions of records in ascending order.
type sortedRecords struct {
	records   []record
	positions []uint32
}

// sortRecords needs keys that share their first sharedBits, and equal keys in index order.
func sortRecords(records []record, sharedBits int) sortedRecords {
	getKey := func(position int) *ct.DedupKey { return records[position].getKey() }
	return sortedRecords{records: records, positions: segment.SortPositions(len(records), sharedBits, getKey)}
}

func (s sortedRecords) visitRecords(visit func(*record) error) error {
	for _, position := range s.positions {
		if err := visit(&s.records[position]); err != nil {
			return err
		}
	}
	return nil
}
