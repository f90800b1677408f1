package keystore

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// KeyLists has all of one partition's entries in a range of the log. Each list is sorted by key and
// index, and has lower indexes than the next.
type KeyLists [][]segment.IndexedKey

// Build is the input of Store.Build.
type Build struct {
	Partition Partition
	End       ct.TreeSize
	// Batches end at multiples of BatchEntries. Each one in memory holds a slot.
	BatchEntries ct.TreeSize
	ReadBatch    func(start, end ct.TreeSize) (KeyLists, error)
	// Slots limits the batches and merges in memory.
	Slots *semaphore.Weighted
	// Wait, if not nil, paces the writes.
	Wait WaitFunc
}

// Build raises the watermark of a partition to build.End. Each batch becomes a run, so a later call
// resumes after the last one. Up to maxMergeInputs batches are then merged at once, so that each record
// is written twice. Until Build returns, a lookup in the partition may read the disk for every batch.
func (s *Store) Build(ctx context.Context, build Build) error {
	ctx, cancel := s.deriveContext(ctx)
	defer cancel()
	s.setBuilding(build.Partition, true)
	defer s.setBuilding(build.Partition, false)
	for isFinished := false; !isFinished; {
		isFinished = s.Watermarks()[build.Partition] >= build.End
		if err := s.advanceBuild(ctx, &build); err != nil {
			return err
		}
	}
	return s.updateFilterTable(ctx, build.Partition, build.Wait)
}

func (s *Store) setBuilding(partition Partition, isBuilding bool) {
	s.mutex.Lock()
	s.partitions[partition].isBuilding = isBuilding
	s.mutex.Unlock()
	s.requestMaintenance()
}

// advanceBuild merges the batches if they are complete or fill a merge, and otherwise adds some.
func (s *Store) advanceBuild(ctx context.Context, build *Build) error {
	if err := build.Slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer build.Slots.Release(1)
	snapshot, start, err := s.takeSnapshot(build.Partition)
	batches := selectBatches(snapshot.runs, build.BatchEntries)
	switch {
	case err != nil:
		return err
	case len(batches) == maxMergeInputs || len(batches) > 1 && start >= build.End:
		return s.mergeRuns(ctx, batches, snapshot.dropCount, build.Wait)
	case start >= build.End:
		return nil
	}
	return s.addBatches(ctx, build, start, maxMergeInputs-len(batches))
}

func (b *Build) findBatchEnd(start ct.TreeSize) ct.TreeSize {
	return min((start/b.BatchEntries+1)*b.BatchEntries, b.End)
}

// addBatches needs a slot, and adds from 1 to maxCount batches. It continues while a second slot is
// free, with which it reads the next batch during the write of the current one.
func (s *Store) addBatches(ctx context.Context, build *Build, start ct.TreeSize, maxCount int) error {
	end := build.findBatchEnd(start)
	lists, err := build.ReadBatch(start, end)
	for count := 1; err == nil && count < maxCount && end < build.End && build.Slots.TryAcquire(1); count++ {
		var reader errgroup.Group
		var nextLists KeyLists
		nextEnd := build.findBatchEnd(end)
		reader.Go(func() (err error) {
			nextLists, err = build.ReadBatch(end, nextEnd)
			return err
		})
		err = s.Ingest(ctx, build.Partition, start, end, lists, build.Wait)
		err = cmp.Or(err, reader.Wait())
		build.Slots.Release(1)
		if s.Watermarks()[build.Partition] != end {
			return err
		}
		start, end, lists = end, nextEnd, nextLists
	}
	if err != nil {
		return err
	}
	return s.Ingest(ctx, build.Partition, start, end, lists, build.Wait)
}

// selectBatches returns the last runs that are no larger than a batch, as many as one merge can take.
func selectBatches(runs []*run, batchEntries ct.TreeSize) []*run {
	isBatch := func(r *run, _ runID) bool { return r.countEntries() <= batchEntries }
	if len(runs) == 0 || !isBatch(runs[len(runs)-1], runID{}) {
		return nil
	}
	return extendMerge(runs, isBatch)
}

// Ingest raises the watermark of partition from start to end with one run, and leaves merges to the background.
// After an error, or if the watermark is no longer start, the watermark may be unchanged. wait may be nil.
func (s *Store) Ingest(ctx context.Context, partition Partition, start, end ct.TreeSize, lists KeyLists, wait WaitFunc) error {
	id := runID{partition: partition, start: start, end: end}
	readers := make([]recordReader, len(lists))
	for i, keys := range lists {
		readers[i] = new(listReader(keys))
	}
	if err := s.flushMemtable(ctx, id.partition, 1); err != nil || id.start == id.end {
		return err
	}
	snapshot, _, _ := s.takeSnapshot(id.partition)
	return s.createRun(ctx, id, snapshot.dropCount, wait, mergeReaders(id, readers))
}

// listReader has the unread end of a sorted list.
type listReader []segment.IndexedKey

// appendRecords implements recordReader.
func (l *listReader) appendRecords(records []record, lastPosition uint64) ([]record, error) {
	keys := *l
	for ; len(keys) > 0 && getKeyPosition(&keys[0].Key) <= lastPosition; keys = keys[1:] {
		records = append(records, encodeRecord(&keys[0]))
	}
	*l = keys
	return records, nil
}
