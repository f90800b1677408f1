package keystore

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/ct"
)

const (
	// The buckets of a run stay in memory up to maxResidentBytes. Run sizes grow
	// geometrically, so a partition keeps less than twice as much.
	maxResidentBytes = 256 << 10
	ioBufferBytes    = 128 << 10
)

var errUnreadableSector = errors.New("input/output error on reading")

// run is an open, immutable run file.
type run struct {
	runID
	seed uint32
	// residentBuckets is nil for a large run.
	residentBuckets []byte
	// readers delays the closing of a run that has left the store.
	readers    sync.WaitGroup
	file       vfs.File
	descriptor int
	size       int64
}

func (s *Store) openRun(id runID) (*run, error) {
	file, err := s.options.FS.Open(s.getPath(id.String()), vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	r := &run{runID: id, seed: id.computeSeed(s.options.LogID), file: file, descriptor: int(file.Fd())}
	if err := r.loadBuckets(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return r, nil
}

// loadBuckets reads the buckets of a small run, and checks the file's length.
func (r *run) loadBuckets() error {
	if length := r.countBuckets() * bucketLength; length <= maxResidentBytes {
		r.residentBuckets = make([]byte, length)
		if err := r.readFromDisk(r.residentBuckets, 0); err != nil {
			return err
		}
	}
	last, readErr := r.readBucket(r.countBuckets()-1, new(bucket), (*run).readFromDisk)
	info, err := r.file.Stat()
	if err := errors.Join(readErr, err); err != nil {
		return err
	}
	offset, length := last.getExtent()
	if r.size = offset + int64(length); r.size != info.Size() {
		return fmt.Errorf("%s has %d bytes, expected %d", r.runID, info.Size(), r.size)
	}
	return nil
}

// ReadAt reports an unreadable sector as damage, which a rebuild repairs and a restart does not.
func (r *run) ReadAt(buffer []byte, offset int64) (int, error) {
	length, err := r.file.ReadAt(buffer, offset)
	if errors.Is(err, syscall.EIO) {
		err = errUnreadableSector
	}
	return length, err
}

// readFunc is readFromDisk or readFromPageCache.
type readFunc func(r *run, buffer []byte, offset int64) error

func (r *run) readFromDisk(buffer []byte, offset int64) error {
	if length, err := r.ReadAt(buffer, offset); length < len(buffer) {
		return fmt.Errorf("read %s at offset %d: %w", r.runID, offset, err)
	}
	return nil
}

// readFromPageCache leaves the diagnosis of any failure to readFromDisk.
func (r *run) readFromPageCache(buffer []byte, offset int64) error {
	if length, err := unix.Preadv2(r.descriptor, [][]byte{buffer}, offset, unix.RWF_NOWAIT); err != nil || length < len(buffer) {
		return ErrNotCached
	}
	return nil
}

func (r *run) newChecksumError(bucketIndex int64) error {
	return fmt.Errorf("checksum mismatch in bucket %d of %s", bucketIndex, r.runID)
}

func (r *run) readBucket(index int64, buffer *bucket, read readFunc) (*bucket, error) {
	if r.residentBuckets != nil {
		buffer = (*bucket)(r.residentBuckets[index*bucketLength:])
	} else if err := read(r, buffer[:], index*bucketLength); err != nil {
		return nil, err
	}
	if !buffer.isIntact(r.seed + uint32(index)) {
		return nil, r.newChecksumError(index)
	}
	return buffer, nil
}

func (r *run) findKey(key *ct.DedupKey, buffer *bucket, read readFunc) (Match, error) {
	index := r.findBucket(key)
	b, err := r.readBucket(index, buffer, read)
	if err != nil || !b.mayContain(key) {
		return Match{}, err
	}
	offset, length := b.getExtent()
	records := make([]byte, length)
	if err := read(r, records, offset); err != nil {
		return Match{}, err
	}
	if !b.matchesRecords(records) {
		return Match{}, r.newChecksumError(index)
	}
	position, found := sort.Find(length/recordLength, func(i int) int { return bytes.Compare(key[:], records[i*recordLength:][:keyLength]) })
	if !found {
		return Match{}, nil
	}
	return (*record)(records[position*recordLength:]).getMatch(), nil
}

// cursor reads a run's records in order.
type cursor struct {
	run              *run
	buckets, records *bufio.Reader
	bucket           bucket
	nextBucket       int64
	// remaining is the verified, unread end of buffer. It is empty only at the end of the run.
	buffer, remaining []byte
}

func (c *cursor) readNextBucket() error {
	for ; len(c.remaining) == 0 && c.nextBucket < c.run.countBuckets(); c.nextBucket++ {
		if _, err := io.ReadFull(c.buckets, c.bucket[:]); err != nil {
			return err
		} else if !c.bucket.isIntact(c.run.seed + uint32(c.nextBucket)) {
			return c.run.newChecksumError(c.nextBucket)
		}
		_, length := c.bucket.getExtent()
		c.buffer = slices.Grow(c.buffer[:0], length)[:length]
		if _, err := io.ReadFull(c.records, c.buffer); err != nil {
			return err
		} else if !c.bucket.matchesRecords(c.buffer) {
			return c.run.newChecksumError(c.nextBucket)
		}
		c.remaining = c.buffer
	}
	return nil
}

// scanRuns visits the records of all runs in ascending order. A record is valid only during its visit.
func scanRuns(runs []*run, visit func(*record) error) error {
	var cursors []*cursor
	for _, r := range runs {
		newReader := func(start, end int64) *bufio.Reader {
			return bufio.NewReaderSize(io.NewSectionReader(r, start, end-start), int(min(end-start, ioBufferBytes)))
		}
		boundary := r.countBuckets() * bucketLength
		c := &cursor{run: r, buckets: newReader(0, boundary), records: newReader(boundary, r.size)}
		if err := c.readNextBucket(); err != nil {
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
		if err := lowest.readNextBucket(); err != nil {
			return err
		}
		cursors = slices.DeleteFunc(cursors, func(c *cursor) bool { return len(c.remaining) == 0 })
	}
	return nil
}
