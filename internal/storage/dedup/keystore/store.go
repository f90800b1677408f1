// Package keystore holds one node's partitions of one shard's deduplication index.
//
// A partition is a sequence of immutable sorted files, called runs, that cover
// consecutive ranges of the log from entry 0, followed by a memtable. The end of the
// sequence is the partition's watermark. There is no manifest and no write-ahead log,
// so a crash or a missing file can only lower the watermark.
//
// Invariant: a partition has the records of exactly its entries below its watermark.
package keystore

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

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
	workers                            sync.WaitGroup
}

// partitionState's runs and memtable.records may be read after the mutex is released: their elements never change.
type partitionState struct {
	runs     []*run
	memtable memtable
	// dropCount invalidates the runs that were being written during a Drop.
	dropCount int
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

// Lookup returns one Match for each key, and the watermarks that its misses hold for.
func (s *Store) Lookup(keys []ct.DedupKey) ([]Match, Watermarks, error) {
	readerCount := min(1+len(keys)/keysPerReader, maxReadersPerLookup)
	if readers := s.options.Readers; readers != nil {
		if !readers.TryAcquire(int64(readerCount)) {
			return nil, Watermarks{}, errBusy
		}
		defer readers.Release(int64(readerCount))
	}
	return s.findKeys(keys, readerCount, (*run).readFromDisk)
}

// LookupCached is like Lookup, but returns ErrNotCached instead of waiting for the disk.
func (s *Store) LookupCached(keys []ct.DedupKey) ([]Match, Watermarks, error) {
	return s.findKeys(keys, 1, (*run).readFromPageCache)
}

// findKeys starts again if a merge or a Drop deletes a run during the search.
func (s *Store) findKeys(keys []ct.DedupKey, readerCount int, read readFunc) ([]Match, Watermarks, error) {
	for {
		matches, watermarks, err := s.searchSnapshot(keys, readerCount, read)
		switch {
		case s.health.Err() != nil:
			return nil, Watermarks{}, context.Cause(s.health)
		case errors.Is(err, ErrNotCached):
			return nil, Watermarks{}, err
		case !errors.Is(err, errRunRemoved):
			return matches, watermarks, s.reportFault(err)
		}
	}
}

func (s *Store) searchSnapshot(keys []ct.DedupKey, readerCount int, read readFunc) ([]Match, Watermarks, error) {
	var runs partitionRuns
	matches := make([]Match, len(keys))
	s.mutex.RLock()
	watermarks := s.watermarks
	for i := range keys {
		partition := PartitionOf(keys[i])
		state := &s.partitions[partition]
		matches[i], runs[partition] = state.memtable.findKey(&keys[i]), state.runs
	}
	s.mutex.RUnlock()

	if readerCount == 1 {
		return matches, watermarks, runs.search(keys, matches, read)
	}
	return matches, watermarks, runs.searchConcurrently(keys, matches, read, readerCount)
}

type partitionRuns [PartitionCount][]*run

func (p partitionRuns) searchConcurrently(keys []ct.DedupKey, matches []Match, read readFunc, readerCount int) error {
	var group errgroup.Group
	for reader := range readerCount {
		start, end := len(keys)*reader/readerCount, len(keys)*(reader+1)/readerCount
		group.Go(func() error { return p.search(keys[start:end], matches[start:end], read) })
	}
	return group.Wait()
}

// searchBuffers hold one bucket and its records.
type searchBuffers struct {
	bucket  bucket
	records []byte
}

var searchBufferPool = sync.Pool{New: func() any { return new(searchBuffers) }}

// search sets matches[i] from the oldest run that has keys[i].
func (p *partitionRuns) search(keys []ct.DedupKey, matches []Match, read readFunc) error {
	buffers := searchBufferPool.Get().(*searchBuffers)
	defer searchBufferPool.Put(buffers)
	for i := range keys {
		for _, r := range p[PartitionOf(keys[i])] {
			if match, err := r.findKey(&keys[i], buffers, read); err != nil {
				return err
			} else if match.Found {
				matches[i] = match
				break
			}
		}
	}
	return nil
}

// deriveContext returns a context that also ends with the store's health.
func (s *Store) deriveContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(s.health, cancel)
	return ctx, func() { stop(); cancel() }
}
