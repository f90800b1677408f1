// Package keystore holds one node's partitions of one shard's deduplication index.
//
// A partition is a sequence of immutable sorted files, called runs, that cover
// consecutive ranges of the log from entry 0, followed by a memtable. The end of the
// sequence is the partition's watermark. There is no manifest and no write-ahead log,
// so a crash or a missing file can only lower the watermark.
//
// The Bloom filters of the older runs are also in one filter table, and those of the newer
// ones in memory, so the lookup of an absent key needs one read.
//
// Invariant: a partition has the records of exactly its entries below its watermark.
package keystore

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// A store that exceeds the page cache reads the disk for each key, so a batch is split to overlap the reads.
	keysPerReader       = 16
	maxReadersPerLookup = 16
)

var (
	// ErrNotCached reports that a lookup would have to wait for the disk.
	ErrNotCached = errors.New("deduplication records are not in memory")

	errBusy = errors.New("too many deduplication lookups are pending")
)

// Store is safe for concurrent use. The first fault is permanent: every later call returns it.
type Store struct {
	options  Options
	health   context.Context
	setFault context.CancelCauseFunc

	// mutex guards partitions and watermarks, and is never held during I/O.
	mutex      sync.RWMutex
	partitions [PartitionCount]partitionState
	watermarks Watermarks
	// nameMutex makes a change of file names and of runs atomic. It is taken before mutex.
	nameMutex sync.Mutex
	// flushMutex keeps a memtable from being written twice. It is taken before nameMutex.
	flushMutex sync.Mutex

	temporaryFileCount                 atomic.Uint64
	flushRequests, urgentFlushRequests chan struct{}
	mergeRequests                      [tierCount]chan struct{}
	filterRequests                     chan struct{}
	workers                            sync.WaitGroup
}

// partitionState's runs and memtable.records may be read after the mutex is released: their elements never change.
type partitionState struct {
	partitionFiles
	memtable memtable
	// dropCount invalidates the runs that were being written during a Drop.
	dropCount int
	// isBuilding keeps the background workers from rewriting what Build will merge.
	isBuilding bool
}

func (p *partitionState) getFlushedSize() ct.TreeSize {
	if len(p.runs) == 0 {
		return 0
	}
	return p.runs[len(p.runs)-1].end
}

// takeSnapshot returns a partition's state and watermark, and the store's fault.
func (s *Store) takeSnapshot(partition Partition) (partitionState, ct.TreeSize, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.partitions[partition], s.watermarks[partition], context.Cause(s.health)
}

// Match is the lowest entry with a key, if Found.
type Match struct {
	Found     bool
	Index     ct.LeafIndex
	Timestamp ct.Timestamp
}

// Watermarks returns the current watermarks.
func (s *Store) Watermarks() Watermarks {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.watermarks
}

// Lookup returns one Match for each key, and the watermarks that its misses hold for. It treats
// the partitions that are not in searched as empty, with watermark 0.
func (s *Store) Lookup(searched PartitionSet, keys []ct.DedupKey) ([]Match, Watermarks, error) {
	return s.findKeysOnDisk(searched, keys, (*storedFile).readFromDisk)
}

// LookupInBackground is like Lookup in all partitions, but adds nothing to the page cache.
func (s *Store) LookupInBackground(keys []ct.DedupKey) ([]Match, Watermarks, error) {
	return s.findKeysOnDisk(AllPartitions, keys, (*storedFile).readWithoutCaching)
}

func (s *Store) findKeysOnDisk(searched PartitionSet, keys []ct.DedupKey, read readFunc) ([]Match, Watermarks, error) {
	readerCount := min(1+len(keys)/keysPerReader, maxReadersPerLookup)
	if readers := s.options.Readers; readers != nil {
		if !readers.TryAcquire(int64(readerCount)) {
			return nil, Watermarks{}, errBusy
		}
		defer readers.Release(int64(readerCount))
	}
	return s.findKeys(searched, keys, readerCount, read)
}

// LookupCached is like Lookup, but returns ErrNotCached instead of waiting for the disk.
func (s *Store) LookupCached(searched PartitionSet, keys []ct.DedupKey) ([]Match, Watermarks, error) {
	return s.findKeys(searched, keys, 1, (*storedFile).readFromPageCache)
}

// findKeys starts again if a merge or a Drop deletes a file during the search.
func (s *Store) findKeys(searched PartitionSet, keys []ct.DedupKey, readerCount int, read readFunc) ([]Match, Watermarks, error) {
	for {
		matches, watermarks, err := s.searchSnapshot(searched, keys, readerCount, read)
		switch {
		case s.health.Err() != nil:
			return nil, Watermarks{}, context.Cause(s.health)
		case errors.Is(err, ErrNotCached):
			return nil, Watermarks{}, err
		case !errors.Is(err, errFileRemoved):
			return matches, watermarks, s.reportFault(err)
		}
	}
}

func (s *Store) searchSnapshot(searched PartitionSet, keys []ct.DedupKey, readerCount int, read readFunc) ([]Match, Watermarks, error) {
	files := storeFiles{filterRequests: s.filterRequests}
	matches := make([]Match, len(keys))
	s.mutex.RLock()
	var watermarks Watermarks
	for partition := range searched.All() {
		watermarks[partition] = s.watermarks[partition]
	}
	for i := range keys {
		if partition := PartitionOf(keys[i]); searched.Contains(partition) {
			state := &s.partitions[partition]
			matches[i], files.partitions[partition] = state.memtable.findKey(&keys[i]), state.partitionFiles
		}
	}
	s.mutex.RUnlock()

	if readerCount == 1 {
		return matches, watermarks, files.search(keys, matches, read)
	}
	return matches, watermarks, files.searchConcurrently(keys, matches, read, readerCount)
}

// deriveContext returns a context that also ends with the store's health.
func (s *Store) deriveContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(s.health, cancel)
	return ctx, func() { stop(); cancel() }
}
