package keystore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"navarretrust.example/tilelog/internal/ct"
	"navarretrust.example/tilelog/internal/segment"
)

const (
	// minTableKeys is the shortest run for which a table and its fsyncs are cheaper than the memtable.
	minTableKeys           = 32 << 10
	compactionPollInterval = 100 * time.Millisecond
)

// Append indexes the consecutive published entries from start in those of
// partitions whose watermark has reached start.
func (s *Store) Append(partitions PartitionSet, start ct.LeafIndex, entries []ct.KeyRecord) error {
	end := ct.TreeSize(start) + ct.TreeSize(len(entries))
	return s.commitBatch(func(next *state, batch *pebble.Batch) error {
		partitions &= next.Watermarks.AtLeast(ct.TreeSize(start))
		record := make([]byte, 0, maxRecordLength)
		for i, entry := range entries {
			partition, index := PartitionOf(entry.Key), start+ct.LeafIndex(i)
			if !partitions.Contains(partition) || ct.TreeSize(index) < next.Watermarks[partition] {
				continue
			}
			record = appendRecord(record[:0], &segment.IndexedKey{Key: entry.Key, Index: index, Timestamp: entry.Timestamp})
			next.Digests[partition].addRecord(record)
			if err := batch.Set(record, nil, nil); err != nil {
				return err
			}
		}
		for partition := range partitions.All() {
			next.Watermarks[partition] = max(next.Watermarks[partition], end)
		}
		return nil
	})
}

// commitBatch atomically applies the records and the state that update prepares.
func (s *Store) commitBatch(update func(next *state, batch *pebble.Batch) error) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.health.Err() != nil {
		return context.Cause(s.health)
	}
	next, batch := *s.state.Load(), s.db.NewBatch()
	defer batch.Close()
	updateErr := update(&next, batch)
	encoded, encodeErr := binary.Append(nil, binary.BigEndian, &next)
	if err := errors.Join(updateErr, encodeErr, batch.Set(stateKey, encoded, nil)); err != nil {
		return s.reportFault(err)
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return s.reportFault(err)
	}
	s.state.Store(&next)
	return nil
}

// Ingest raises the watermark of partition from start to end. produceRuns must
// pass all of the partition's entries in [start, end) to its argument, in runs.
// Each run is sorted by key and index and covers its own key range, so that a new
// partition goes directly to the bottom level and is written only once. After an
// error, or if the watermark is no longer start, the watermark does not change.
func (s *Store) Ingest(ctx context.Context, partition Partition, start, end ct.TreeSize, produceRuns func(func([]segment.IndexedKey) error) error) error {
	var digest Digest
	err := produceRuns(func(run []segment.IndexedKey) error {
		if len(run) >= minTableKeys {
			return s.ingestTable(ctx, run, &digest)
		}
		return s.commitBatch(func(_ *state, batch *pebble.Batch) error {
			return writeRun(run, &digest, func(record []byte) error { return batch.Set(record, nil, nil) })
		})
	})
	if err != nil {
		return err
	}
	err = s.commitBatch(func(next *state, _ *pebble.Batch) error {
		if next.Watermarks[partition] == start {
			next.Watermarks[partition] = end
			next.Digests[partition].Merge(digest)
		}
		return nil
	})
	if err != nil || digest.Count < minTableKeys {
		return err
	}
	return s.flush(ctx)
}

func writeRun(run []segment.IndexedKey, digest *Digest, writeRecord func([]byte) error) error {
	record := make([]byte, 0, maxRecordLength)
	for i := range run {
		record = appendRecord(record[:0], &run[i])
		digest.addRecord(record)
		if err := writeRecord(record); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) ingestTable(ctx context.Context, run []segment.IndexedKey, digest *Digest) error {
	// Pebble compacts level 0 from half of this depth. Building must not outrun it.
	for int(s.db.Metrics().Levels[0].Sublevels) > s.tuning.L0CompactionThreshold {
		select {
		case <-time.After(compactionPollInterval):
		case <-s.health.Done():
			return context.Cause(s.health)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	// Create unlinks a file left by a crash, which may be a hard link to a live table.
	file, err := s.tuning.FS.Create(s.ingestPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return s.reportFault(err)
	}
	// Incremental writeback keeps the table's fsync from delaying the log's.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: s.tuning.BytesPerSync})
	bottomLevel := len(s.tuning.Levels) - 1
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.tuning.MakeWriterOptions(bottomLevel, s.db.TableFormat()))
	err = writeRun(run, digest, func(record []byte) error { return writer.Set(record, nil) })
	if err := errors.Join(err, writer.Close()); err != nil {
		return s.reportFault(fmt.Errorf("write %s: %w", s.ingestPath, err))
	}
	return s.reportFault(s.db.Ingest(context.WithoutCancel(ctx), []string{s.ingestPath}))
}

// Drop durably deletes partitions and sets their watermarks to 0. Compactions free the space.
func (s *Store) Drop(ctx context.Context, partitions PartitionSet) error {
	s.deletionMutex.Lock()
	err := s.commitBatch(func(next *state, batch *pebble.Batch) error {
		for partition := range partitions.All() {
			next.Watermarks[partition], next.Digests[partition] = 0, Digest{}
			start, end := partition.getBounds()
			if err := batch.DeleteRange(start, end, nil); err != nil {
				return err
			}
		}
		return nil
	})
	s.deletionMutex.Unlock()
	if err != nil {
		return err
	}
	return s.flush(ctx)
}
