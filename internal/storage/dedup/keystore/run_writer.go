package keystore

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"navarretrust.example/tilelog/internal/format/ct"
)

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

func writeRun(output io.WriterAt, logID ct.LogID, id runID, source recordSource) error {
	w := &runWriter{id: id, seed: id.computeSeed(logID), offset: id.countBuckets() * bucketLength}
	expectedRecordBytes := int64(id.countEntries()) * int64(recordLength) / PartitionCount
	w.buckets = bufio.NewWriterSize(io.NewOffsetWriter(output, 0), int(min(w.offset, writeBufferBytes)))
	w.records = bufio.NewWriterSize(io.NewOffsetWriter(output, w.offset), int(min(expectedRecordBytes, writeBufferBytes)))
	if err := source(w.addRecord); err != nil {
		return err
	}
	return errors.Join(w.finishBuckets(id.countBuckets()), w.buckets.Flush(), w.records.Flush())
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
