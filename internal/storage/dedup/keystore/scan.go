package keystore

import (
	"bufio"
	"fmt"
	"io"
	"slices"
)

// getReadBufferBytes returns the size of the reads of a scan of runCount runs, which have no readahead.
func getReadBufferBytes(runCount int) int {
	const totalBytes, minBytes, maxBytes = 64 << 20, 128 << 10, 1 << 20
	return min(max(totalBytes/runCount, minBytes), maxBytes)
}

// newReader reads the bytes [start, end) of the file.
func (r *run) newReader(start, end int64, bufferBytes int) *bufio.Reader {
	return bufio.NewReaderSize(io.NewSectionReader(r, start, end-start), int(min(end-start, int64(bufferBytes))))
}

// cursor reads a run's records in order.
type cursor struct {
	run              *run
	buckets, records *bufio.Reader
	bucket           bucket
	nextBucket       int64
	// remaining is the verified, unread end of buffer.
	buffer, remaining []byte
}

func newCursor(r *run, bufferBytes int) *cursor {
	boundary := r.countBuckets() * bucketLength
	return &cursor{run: r, buckets: r.newReader(0, boundary, bufferBytes/4), records: r.newReader(boundary, r.size, bufferBytes)}
}

func (c *cursor) readNextBucket() error {
	if _, err := io.ReadFull(c.buckets, c.bucket[:]); err != nil {
		return fmt.Errorf("read bucket %d of %s: %w", c.nextBucket, c.run.runID, err)
	} else if !c.bucket.isIntact(c.run.seed + uint32(c.nextBucket)) {
		return c.run.newChecksumError(c.nextBucket)
	}
	_, length := c.bucket.getExtent()
	c.buffer = slices.Grow(c.buffer[:0], length)[:length]
	if _, err := io.ReadFull(c.records, c.buffer); err != nil {
		return fmt.Errorf("read the records of bucket %d of %s: %w", c.nextBucket, c.run.runID, err)
	} else if !c.bucket.matchesRecords(c.buffer) {
		return c.run.newChecksumError(c.nextBucket)
	}
	c.remaining = c.buffer
	c.nextBucket++
	return nil
}

// appendRecords implements recordReader.
func (c *cursor) appendRecords(records []record, lastPosition uint64) ([]record, error) {
	for {
		for ; len(c.remaining) > 0; c.remaining = c.remaining[recordLength:] {
			next := (*record)(c.remaining)
			if getKeyPosition(next.getKey()) > lastPosition {
				return records, nil
			}
			records = append(records, *next)
		}
		if c.nextBucket == c.run.countBuckets() {
			return records, nil
		} else if err := c.readNextBucket(); err != nil {
			return nil, err
		}
	}
}

// scanRun passes the verified records of each bucket to visit. They are valid only during the call.
func scanRun(r *run, visit func(records []byte) error) error {
	for c := newCursor(r, getReadBufferBytes(1)); c.nextBucket < r.countBuckets(); {
		if err := c.readNextBucket(); err != nil {
			return err
		} else if err := visit(c.remaining); err != nil {
			return err
		}
	}
	return nil
}
