// Package keystore holds one node's partitions of one shard's deduplication
// index in Pebble.
//
// Invariant: a store has the record of every entry whose index is below the
// watermark of its key's partition. It may also have later records, but never one
// without the earlier records of the same key.
package keystore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/ct"
)

const (
	// A large store reads the disk once per key, so a batch is split to overlap the reads.
	keysPerReader       = 16
	maxReadersPerLookup = 16
	// maxReaders bounds the threads that a stalled disk can block.
	maxReaders = 512
)

var errBusy = errors.New("too many deduplication lookups are pending")

// Store is safe for concurrent use, except that Ingest and Drop must not overlap.
// The first fault is permanent: every later call returns it.
type Store struct {
	db         *pebble.DB
	tuning     *pebble.Options
	ingestPath string
	health     context.Context
	setFault   context.CancelCauseFunc

	// state is replaced under writeMutex, after the records that it describes are visible.
	state      atomic.Pointer[state]
	writeMutex sync.Mutex
	// deletionMutex keeps Drop and Close out of the interval between a reader's
	// load of state and the creation of its iterator.
	deletionMutex sync.RWMutex
	iterators     sync.WaitGroup
	readers       *semaphore.Weighted
}

// Match is the lowest entry with a key, if Found.
type Match struct {
	Found     bool
	Index     ct.LeafIndex
	Timestamp ct.Timestamp
}

// Watermarks returns the current watermarks.
func (s *Store) Watermarks() Watermarks { return s.state.Load().Watermarks }

// readSnapshot calls read with an iterator that has every record that the state
// describes. An error from read is a fault of the store.
func (s *Store) readSnapshot(options *pebble.IterOptions, read func(*state, *pebble.Iterator) error) error {
	s.deletionMutex.RLock()
	if s.health.Err() != nil {
		s.deletionMutex.RUnlock()
		return context.Cause(s.health)
	}
	s.iterators.Add(1)
	defer s.iterators.Done()
	current := s.state.Load()
	iterator, err := s.db.NewIter(options)
	s.deletionMutex.RUnlock()
	if err != nil {
		return s.reportFault(err)
	}
	return s.reportFault(errors.Join(read(current, iterator), iterator.Close()))
}

// Lookup returns one Match for each key, and the watermarks that its misses hold for.
func (s *Store) Lookup(keys []ct.DedupKey) (matches []Match, watermarks Watermarks, err error) {
	readerCount := min(1+len(keys)/keysPerReader, maxReadersPerLookup)
	if !s.readers.TryAcquire(int64(readerCount)) {
		return nil, watermarks, errBusy
	}
	defer s.readers.Release(int64(readerCount))
	matches = make([]Match, len(keys))
	err = s.readSnapshot(&pebble.IterOptions{UseL6Filters: true}, func(current *state, iterator *pebble.Iterator) error {
		watermarks = current.Watermarks
		var group errgroup.Group
		for reader := 1; reader < readerCount; reader++ {
			clone, err := iterator.Clone(pebble.CloneOptions{})
			if err != nil {
				return errors.Join(err, group.Wait())
			}
			start, end := len(keys)*reader/readerCount, len(keys)*(reader+1)/readerCount
			group.Go(func() error { return errors.Join(seekKeys(clone, keys[start:end], matches[start:end]), clone.Close()) })
		}
		return errors.Join(seekKeys(iterator, keys[:len(keys)/readerCount], matches), group.Wait())
	})
	return matches, watermarks, err
}

func seekKeys(iterator *pebble.Iterator, keys []ct.DedupKey, matches []Match) error {
	for i := range keys {
		if !iterator.SeekPrefixGE(keys[i][:]) {
			// The next seek clears the error, which would turn it into a miss.
			if err := iterator.Error(); err != nil {
				return err
			}
			continue
		}
		record, err := parseRecord(iterator.Key())
		if err != nil {
			return err
		}
		matches[i] = Match{Found: true, Index: record.Index, Timestamp: record.Timestamp}
	}
	return nil
}

// ComputeDigest reads the whole partition and returns the digest of its entries
// below size. It also checks the records against the stored digest.
func (s *Store) ComputeDigest(ctx context.Context, partition Partition, size ct.TreeSize) (digest Digest, err error) {
	const recordsPerCancellationCheck = 4096
	var interruption error
	start, end := partition.getBounds()
	err = s.readSnapshot(&pebble.IterOptions{LowerBound: start, UpperBound: end}, func(current *state, iterator *pebble.Iterator) error {
		var actual Digest
		for recordCount, isValid := 0, iterator.First(); isValid; recordCount, isValid = recordCount+1, iterator.Next() {
			if recordCount%recordsPerCancellationCheck == 0 {
				if interruption = errors.Join(ctx.Err(), context.Cause(s.health)); interruption != nil {
					return nil
				}
			}
			record, err := parseRecord(iterator.Key())
			if err != nil {
				return err
			}
			if ct.TreeSize(record.Index) < current.Watermarks[partition] {
				actual.addRecord(iterator.Key())
			}
			if ct.TreeSize(record.Index) < size {
				digest.addRecord(iterator.Key())
			}
		}
		if expected := current.Digests[partition]; iterator.Error() == nil && actual != expected {
			return fmt.Errorf("partition %d has digest %+v, expected %+v", partition, actual, expected)
		}
		return iterator.Error()
	})
	return digest, errors.Join(err, interruption)
}

// ListOccupied returns the partitions that have a watermark or a record. An
// interrupted Ingest leaves records without a watermark.
func (s *Store) ListOccupied() (occupied PartitionSet, err error) {
	err = s.readSnapshot(nil, func(current *state, iterator *pebble.Iterator) error {
		occupied = current.Watermarks.AtLeast(1)
		for partition := range (AllPartitions &^ occupied).All() {
			if iterator.SetBounds(partition.getBounds()); iterator.First() {
				occupied |= partition.Set()
			} else if err := iterator.Error(); err != nil {
				return err
			}
		}
		return nil
	})
	return occupied, err
}

// ReportCorruption makes the store unusable, with a fault that wraps ErrCorrupt.
func (s *Store) ReportCorruption(err error) { s.setFault(fmt.Errorf("%w: %w", ErrCorrupt, err)) }
