package keystore

import (
	"sync"

	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/format/ct"
)

// partitionFiles is an immutable view of a partition's files. filters, if not nil, does not exceed the runs.
type partitionFiles struct {
	runs    []*run
	filters *filterTable
}

// storeFiles is a snapshot of the partitions that one lookup needs.
type storeFiles struct {
	partitions     [PartitionCount]partitionFiles
	filterRequests chan struct{}
}

// searchBuffers hold one row of a filter table, one bucket and its records.
type searchBuffers struct {
	row        []byte
	candidates []candidate
	bucket     bucket
	records    []byte
}

var searchBufferPool = sync.Pool{New: func() any { return new(searchBuffers) }}

func (f storeFiles) searchConcurrently(keys []ct.DedupKey, matches []Match, read readFunc, readerCount int) error {
	var group errgroup.Group
	for reader := range readerCount {
		start, end := len(keys)*reader/readerCount, len(keys)*(reader+1)/readerCount
		group.Go(func() error { return f.search(keys[start:end], matches[start:end], read) })
	}
	return group.Wait()
}

// search sets matches[i] from the oldest run that has keys[i].
func (f *storeFiles) search(keys []ct.DedupKey, matches []Match, read readFunc) error {
	buffers := searchBufferPool.Get().(*searchBuffers)
	defer searchBufferPool.Put(buffers)
	for i := range keys {
		if match, err := f.findKey(&keys[i], buffers, read); err != nil {
			return err
		} else if match.Found {
			matches[i] = match
		}
	}
	return nil
}

func (f *storeFiles) findKey(key *ct.DedupKey, buffers *searchBuffers, read readFunc) (Match, error) {
	files, filteredSize := &f.partitions[PartitionOf(*key)], ct.TreeSize(0)
	if table := files.filters; table != nil && !table.isDamaged.Load() {
		switch err := table.findCandidates(key, buffers, read); {
		case isTransient(err):
			return Match{}, err
		case err != nil:
			table.isDamaged.Store(true)
			wait.Signal(f.filterRequests)
		default:
			if match, err := files.searchCandidates(key, buffers, read); err != nil || match.Found {
				return match, err
			}
			filteredSize = table.getEnd()
		}
	}
	for _, r := range files.runs {
		if r.end <= filteredSize {
			continue
		}
		if match, err := r.findKey(key, buffers, read); err != nil || match.Found {
			return match, err
		}
	}
	return Match{}, nil
}

// searchCandidates searches the runs that overlap buffers.candidates. A run that was merged since needs its own bucket.
func (p *partitionFiles) searchCandidates(key *ct.DedupKey, buffers *searchBuffers, read readFunc) (match Match, err error) {
	for _, c := range buffers.candidates {
		for _, r := range p.runs {
			if r.runID == c.runID {
				match, err = r.searchBucket(c.bucket, key, buffers, read)
			} else if r.start < c.end && c.start < r.end {
				match, err = r.findKey(key, buffers, read)
			}
			if err != nil || match.Found {
				return match, err
			}
		}
	}
	return Match{}, nil
}
