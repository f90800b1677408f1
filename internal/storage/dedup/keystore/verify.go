package keystore

import (
	"context"
	"errors"
	"slices"

	"navarretrust.example/tilelog/internal/format/ct"
)

// visitRuns calls visit with the runs of partition that cover the entries below size, and
// returns the memtable's records if the runs end before size. Runs may be merged meanwhile,
// so visit also receives start, the size that its earlier successful calls have covered.
func (s *Store) visitRuns(partition Partition, size ct.TreeSize, visit func(r *run, start ct.TreeSize) error) ([]record, error) {
	for start := ct.TreeSize(0); start < size; {
		snapshot, _, err := s.takeSnapshot(partition)
		next := slices.IndexFunc(snapshot.runs, func(r *run) bool { return r.end > start })
		if err != nil || next < 0 {
			return snapshot.memtable.records, err
		}
		if err := visit(snapshot.runs[next], start); err == nil {
			start = snapshot.runs[next].end
		} else if !errors.Is(err, errFileRemoved) {
			return nil, err
		}
	}
	return nil, nil
}

// ComputeDigest returns the digest of the partition's entries below size. It verifies
// the checksums of the runs that have them.
func (s *Store) ComputeDigest(ctx context.Context, partition Partition, size ct.TreeSize) (digest Digest, err error) {
	ctx, cancel := s.deriveContext(ctx)
	defer cancel()
	unflushed, err := s.visitRuns(partition, size, func(input *run, start ct.TreeSize) error {
		extended := digest
		err := scanRun(input, func(records []byte) error {
			for encoded := range slices.Chunk(records, recordLength) {
				if index := ct.TreeSize((*record)(encoded).getIndex()); start <= index && index < size {
					extended.addRecord((*record)(encoded))
				}
			}
			return ctx.Err()
		})
		if err == nil {
			digest = extended
		}
		return err
	})
	for i := range unflushed {
		if ct.TreeSize(unflushed[i].getIndex()) < size {
			digest.addRecord(&unflushed[i])
		}
	}
	if ctx.Err() != nil {
		return digest, ctx.Err()
	}
	return digest, s.reportFault(err)
}

// Scrub verifies every checksum in the runs below the partition's current watermark.
// After each bucket it calls reportProgress, which may block to limit the rate. The filter table
// is a cache, which lookups verify.
func (s *Store) Scrub(ctx context.Context, partition Partition, reportProgress func(byteCount int)) error {
	_, err := s.visitRuns(partition, s.Watermarks()[partition], func(r *run, _ ct.TreeSize) error {
		return scanRun(r, func(records []byte) error {
			reportProgress(bucketLength + len(records))
			return ctx.Err()
		})
	})
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return s.reportFault(err)
}
