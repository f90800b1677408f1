package keystore

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"slices"
)

// cursor reads a run's records in order.
type cursor struct {
	run              *run
	buckets, records *bufio.Reader
	bucket           bucket
	nextBucket       int64
	// remaining is the verified, unread end of buffer.
	buffer, remaining []byte
}

func newCursor(r *run) *cursor {
	newReader := func(start, end int64) *bufio.Reader {
		return bufio.NewReaderSize(io.NewSectionReader(r, start, end-start), int(min(end-start, ioBufferBytes)))
	}
	boundary := r.countBuckets() * bucketLength
	return &cursor{run: r, buckets: newReader(0, boundary), records: newReader(boundary, r.size)}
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

// fillBuffer leaves remaining empty only at the end of the run.
func (c *cursor) fillBuffer() (err error) {
	for err == nil && len(c.remaining) == 0 && c.nextBucket < c.run.countBuckets() {
		err = c.readNextBucket()
	}
	return err
}

// scanRuns visits the records of all runs in ascending order. A record is valid only during its visit.
func scanRuns(runs []*run, visit func(*record) error) error {
	var cursors []*cursor
	for _, r := range runs {
		c := newCursor(r)
		if err := c.fillBuffer(); err != nil {
			return err
		} else if len(c.remaining) > 0 {
			cursors = append(cursors, c)
		}
	}
	for len(cursors) > 0 {
		lowest := cursors[0]
		for _, c := range cursors[1:] {
			if bytes.Compare(c.remaining[:recordLength], lowest.remaining[:recordLength]) < 0 {
				lowest = c
			}
		}
		if err := visit((*record)(lowest.remaining)); err != nil {
			return err
		}
		if lowest.remaining = lowest.remaining[recordLength:]; len(lowest.remaining) > 0 {
			continue
		}
		if err := lowest.fillBuffer(); err != nil {
			return err
		}
		cursors = slices.DeleteFunc(cursors, func(c *cursor) bool { return len(c.remaining) == 0 })
	}
	return nil
}
