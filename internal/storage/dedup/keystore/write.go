package keystore

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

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
	return s.createRun(ctx, id, snapshot.dropCount, nil, sortRecords(snapshot.memtable.records, partitionBits).visitRecords)
}

// createRun writes run id and installs it.
func (s *Store) createRun(ctx context.Context, id runID, dropCount int, waitForBudget WaitFunc, source recordSource) error {
	return s.createFile(ctx, fileJob{
		wait:    waitForBudget,
		write:   func(output io.WriterAt) error { return writeRun(output, s.options.LogID, id, source) },
		install: func(path string) (bool, error) { return s.installRun(path, id, dropCount) },
	})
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
	installed, err := s.loadRun(id, temporaryPath, state.filters.getEnd())
	if err != nil {
		return false, err
	}
	installed.path = s.getPath(id.String())
	if err := s.options.FS.Rename(temporaryPath, installed.path); err != nil {
		return false, err
	}

	s.mutex.Lock()
	replaced := listFiles(state.runs[first:last])
	if id.end > state.getFlushedSize() {
		state.memtable.removeRecords(id.end)
	}
	state.runs = slices.Concat(state.runs[:first], []*run{installed}, state.runs[last:])
	s.watermarks[id.partition] = max(s.watermarks[id.partition], id.end)
	s.mutex.Unlock()
	s.requestMaintenance()
	if len(replaced) == 0 {
		return true, nil
	}
	// The new name must be durable before the old ones disappear.
	if err := s.syncDirectory(s.options.Directory); err != nil {
		closeFiles(replaced...)
		return true, err
	}
	return true, deleteFiles(replaced...)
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
	return s.reportFault(errors.Join(deleteFiles(s.detachPartitions(partitions)...), s.syncDirectory(s.options.Directory)))
}

// detachPartitions empties partitions and returns their files. It needs nameMutex.
func (s *Store) detachPartitions(partitions PartitionSet) (files []*storedFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for partition := range partitions.All() {
		state := &s.partitions[partition]
		if state.filters != nil {
			files = append(files, &state.filters.storedFile)
		}
		files = append(files, listFiles(state.runs)...)
		*state, s.watermarks[partition] = partitionState{dropCount: state.dropCount + 1}, 0
	}
	return files
}
