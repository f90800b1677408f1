package keystore

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/frontend/admission"
)

// syncIntervalBytes keeps the fsync of a large run from delaying the log's.
const syncIntervalBytes = 4 << 20

// runWriter writes ascending records to a run file.
type runWriter struct {
	id               runID
	seed             uint32
	buckets, records *bufio.Writer
	// pending has the records of bucketIndex, which start at offset in the file.
	pending     []byte
	bucket      bucket
	bucketIndex int64
	offset      int64
}

// recordSource passes ascending records to its argument.
type recordSource func(add func(*record) error) error

// writeRunFile fills and fsyncs file. It limits the bytes per second unless limiter is nil.
func (s *Store) writeRunFile(ctx context.Context, file vfs.File, id runID, limiter *rate.Limiter, source recordSource) error {
	dirtyBytes := 0
	output := writeAtFunc(func(content []byte, offset int64) (int, error) {
		err := ctx.Err()
		if limiter != nil {
			err = admission.Pacer{Limiter: limiter}.WaitForBudget(ctx, len(content))
		}
		if dirtyBytes += len(content); err == nil && dirtyBytes > syncIntervalBytes {
			dirtyBytes, err = 0, file.SyncData()
		}
		if err != nil {
			return 0, err
		}
		return file.WriteAt(content, offset)
	})
	w := &runWriter{id: id, seed: id.computeSeed(s.options.LogID), offset: id.countBuckets() * bucketLength}
	expectedRecordBytes := int64(id.countEntries()) * int64(recordLength) / PartitionCount
	w.buckets = bufio.NewWriterSize(io.NewOffsetWriter(output, 0), int(min(w.offset, ioBufferBytes)))
	w.records = bufio.NewWriterSize(io.NewOffsetWriter(output, w.offset), int(min(expectedRecordBytes, ioBufferBytes)))
	if err := source(w.addRecord); err != nil {
		return err
	}
	return errors.Join(w.finishBuckets(id.countBuckets()), w.buckets.Flush(), w.records.Flush(), file.SyncData())
}

func (w *runWriter) addRecord(r *record) error {
	index := w.id.findBucket(r.getKey())
	if index > w.bucketIndex {
		if err := w.finishBuckets(index); err != nil {
			return err
		}
	} else if previous := w.pending[max(0, len(w.pending)-recordLength):]; bytes.Compare(previous, r[:]) >= 0 {
		return fmt.Errorf("record %x of %s follows record %x", *r, w.id, previous)
	}
	w.pending = append(w.pending, r[:]...)
	return nil
}

// finishBuckets writes the buckets below end.
func (w *runWriter) finishBuckets(end int64) error {
	for ; w.bucketIndex < end; w.bucketIndex++ {
		w.bucket.encode(w.seed+uint32(w.bucketIndex), w.offset, w.pending)
		_, bucketErr := w.buckets.Write(w.bucket[:])
		_, recordsErr := w.records.Write(w.pending)
		if err := errors.Join(bucketErr, recordsErr); err != nil {
			return err
		}
		w.offset, w.pending = w.offset+int64(len(w.pending)), w.pending[:0]
	}
	return nil
}

type writeAtFunc func(content []byte, offset int64) (int, error)

func (f writeAtFunc) WriteAt(content []byte, offset int64) (int, error) { return f(content, offset) }
