package keystore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	// A memtable is flushed once it spans flushEntries entries of the log, and Options.FlushInterval has
	// passed or it spans urgentFlushEntries. At maxUnflushedEntries, which take 100 MB, Append waits for the disk.
	flushEntries        = ct.SegmentSize
	urgentFlushEntries  = 8 * flushEntries
	maxUnflushedEntries = 4 * urgentFlushEntries
)

// Append indexes the consecutive published entries from start in those of
// partitions whose watermark has reached start.
func (s *Store) Append(partitions PartitionSet, start ct.LeafIndex, entries []ct.KeyRecord) error {
	if err := errors.Join(s.flushMemtables(s.health, maxUnflushedEntries), context.Cause(s.health)); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	partitions &= s.watermarks.AtLeast(ct.TreeSize(start))
	for i := range entries {
		entry := &entries[i]
		partition, index := PartitionOf(entry.Key), start+ct.LeafIndex(i)
		if partitions.Contains(partition) && ct.TreeSize(index) >= s.watermarks[partition] {
			encoded := encodeRecord(&segment.IndexedKey{Key: entry.Key, Index: index, Timestamp: entry.Timestamp})
			s.partitions[partition].memtable.addRecord(&encoded)
		}
	}
	for partition := range partitions.All() {
		s.watermarks[partition] = max(s.watermarks[partition], ct.TreeSize(start)+ct.TreeSize(len(entries)))
	}
	if s.listUnflushed(flushEntries) != 0 {
		wait.Signal(s.flushRequests)
	}
	if s.listUnflushed(urgentFlushEntries) != 0 {
		wait.Signal(s.urgentFlushRequests)
	}
	return nil
}

// flushAndPause keeps the rate of flushes, and so of fsyncs and merges, independent of the log's.
func (s *Store) flushAndPause() error {
	startedAt := time.Now()
	select {
	case <-s.urgentFlushRequests:
	default:
	}
	if err := s.flushMemtables(s.health, flushEntries); err != nil {
		return err
	}
	wait.SleepOrWake(s.health, s.options.FlushInterval-time.Since(startedAt), s.urgentFlushRequests)
	return nil
}

// listUnflushed returns the partitions whose memtables span at least entryCount entries. It needs the mutex.
func (s *Store) listUnflushed(entryCount ct.TreeSize) (partitions PartitionSet) {
	for partition := range AllPartitions.All() {
		if s.watermarks[partition]-s.partitions[partition].getFlushedSize() >= entryCount {
			partitions |= partition.Set()
		}
	}
	return partitions
}

// flushMemtables writes the memtables that span at least entryCount entries.
func (s *Store) flushMemtables(ctx context.Context, entryCount ct.TreeSize) error {
	s.mutex.RLock()
	partitions := s.listUnflushed(entryCount)
	s.mutex.RUnlock()
	for partition := range partitions.All() {
		if err := s.flushMemtable(ctx, partition, entryCount); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) flushMemtable(ctx context.Context, partition Partition, entryCount ct.TreeSize) error {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	snapshot, watermark, err := s.takeSnapshot(partition)
	id := runID{partition: partition, start: snapshot.getFlushedSize(), end: watermark}
	if err != nil || id.countEntries() < entryCount {
		return err
	}
	return s.createRun(ctx, id, snapshot.dropCount, nil, snapshot.memtable.visitSorted)
}

// Ingest raises the watermark of partition from start to end. produceChunks must
// pass all of the partition's entries in [start, end) to its argument, sorted by key
// and index over all calls. After an error, or if the watermark is no longer start,
// the watermark may be unchanged.
func (s *Store) Ingest(ctx context.Context, partition Partition, start, end ct.TreeSize, produceChunks func(func([]segment.IndexedKey) error) error) error {
	if err := s.flushMemtable(ctx, partition, 1); err != nil || start == end {
		return err
	}
	s.mutex.RLock()
	dropCount := s.partitions[partition].dropCount
	s.mutex.RUnlock()
	ctx, cancel := s.deriveContext(ctx)
	defer cancel()
	return s.createRun(ctx, runID{partition: partition, start: start, end: end}, dropCount, nil, func(add func(*record) error) error {
		var encoded record
		err := produceChunks(func(chunk []segment.IndexedKey) (err error) {
			for i := 0; i < len(chunk) && err == nil; i++ {
				encoded = encodeRecord(&chunk[i])
				err = add(&encoded)
			}
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return s.reportFault(err)
		})
		if err != nil {
			cancel() // An error of the producer is no fault of the store.
		}
		return err
	})
}

// createRun writes run id and installs it. An error is a fault of the store unless ctx has ended.
func (s *Store) createRun(ctx context.Context, id runID, dropCount int, limiter *rate.Limiter, source recordSource) error {
	path, isInstalled := s.getPath(fmt.Sprint(s.temporaryFileCount.Add(1), temporarySuffix)), false
	file, err := s.options.FS.Create(path)
	if err != nil {
		return s.reportFault(err)
	}
	if err = errors.Join(s.writeRunFile(ctx, file, id, limiter, source), file.Close()); err == nil {
		isInstalled, err = s.installRun(path, id, dropCount)
		err = s.reportFault(err)
	} else if ctx.Err() == nil {
		err = s.reportFault(err)
	}
	if !isInstalled {
		_ = s.options.FS.Remove(path) // Open deletes what is left.
	}
	return err
}

// installRun replaces the runs and memtable records that run id covers. It does
// nothing if a concurrent change has made the run obsolete.
func (s *Store) installRun(temporaryPath string, id runID, dropCount int) (isInstalled bool, err error) {
	s.nameMutex.Lock()
	defer s.nameMutex.Unlock()
	state := &s.partitions[id.partition]
	first, last, isAligned := state.findCoveredRuns(id)
	if !isAligned || state.dropCount != dropCount || s.health.Err() != nil {
		return false, context.Cause(s.health)
	}
	installed, err := s.loadRun(id, temporaryPath)
	if err != nil {
		return false, err
	}
	installed.path = s.getPath(id.String())
	if err := s.options.FS.Rename(temporaryPath, installed.path); err != nil {
		closeRuns(installed)
		return false, err
	}

	s.mutex.Lock()
	replaced := state.runs[first:last]
	if id.end > state.getFlushedSize() {
		state.memtable.removeRecords(id.end)
	}
	state.runs = slices.Concat(state.runs[:first], []*run{installed}, state.runs[last:])
	s.watermarks[id.partition] = max(s.watermarks[id.partition], id.end)
	s.mutex.Unlock()
	for _, requests := range s.mergeRequests {
		wait.Signal(requests)
	}
	if len(replaced) == 0 {
		return true, nil
	}
	// The new name must be durable before the old ones disappear.
	if err := s.syncDirectory(s.options.Directory); err != nil {
		closeRuns(replaced...)
		return true, err
	}
	return true, s.deleteRuns(replaced)
}

// findCoveredRuns returns the range of runs within id. It is not aligned if id would
// leave a gap, split a run, or equal one.
func (p *partitionState) findCoveredRuns(id runID) (first, last int, isAligned bool) {
	for _, r := range p.runs {
		switch {
		case r.end <= id.start:
			first, last = first+1, last+1
		case r.start >= id.start && r.end <= id.end && r.runID != id:
			last++
		case r.start < id.end:
			return 0, 0, false
		}
	}
	return first, last, id.start <= p.getFlushedSize()
}

// Drop durably deletes partitions and sets their watermarks to 0.
func (s *Store) Drop(partitions PartitionSet) error {
	s.nameMutex.Lock()
	defer s.nameMutex.Unlock()
	return s.reportFault(errors.Join(s.deleteRuns(s.detachPartitions(partitions)), s.syncDirectory(s.options.Directory)))
}

// detachPartitions empties partitions and returns their runs. It needs nameMutex.
func (s *Store) detachPartitions(partitions PartitionSet) (runs []*run) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for partition := range partitions.All() {
		state := &s.partitions[partition]
		runs = append(runs, state.runs...)
		*state, s.watermarks[partition] = partitionState{dropCount: state.dropCount + 1}, 0
	}
	return runs
}

func (s *Store) deleteRuns(runs []*run) (err error) {
	closeRuns(runs...)
	for _, r := range runs {
		err = errors.Join(err, s.options.FS.Remove(r.path))
	}
	return err
}
