package keystore

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"
	"syscall"

	"navarretrust.example/tilelog/internal/base/descriptors"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// The buckets of a run stay in memory up to maxResidentBytes. Run sizes grow
	// geometrically, so a partition keeps less than twice as much.
	maxResidentBytes = 256 << 10
	ioBufferBytes    = 128 << 10
)

var (
	errUnreadableSector = errors.New("input/output error on reading")

	// These two are transient, and no fault of the store.
	errRunRemoved   = errors.New("the run was merged or dropped")
	errNoDescriptor = errors.New("too many open files")
)

// run is an immutable run file. It is open only during a read, or while the FileCache has it.
type run struct {
	runID
	seed uint32
	// residentBuckets is nil for a large run.
	residentBuckets []byte
	options         *Options
	path            string
	size            int64
	// isRemoved is set after the run has left the store, and before its file is deleted.
	isRemoved atomic.Bool
}

func (s *Store) loadRun(id runID, path string) (*run, error) {
	r := &run{runID: id, seed: id.computeSeed(s.options.LogID), options: &s.options, path: path}
	if err := r.loadBuckets(); err != nil {
		closeRuns(r)
		return nil, err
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
	info, err := r.options.FS.Stat(r.path)
	if err := errors.Join(readErr, err); err != nil {
		return err
	}
	offset, length := last.getExtent()
	if r.size = offset + int64(length); r.size != info.Size() {
		return fmt.Errorf("%s has %d bytes, expected %d", r.runID, info.Size(), r.size)
	}
	return nil
}

// ReadAt bypasses the FileCache, so that a scan evicts nothing, has readahead, and detects a missing file.
func (r *run) ReadAt(buffer []byte, offset int64) (length int, err error) {
	file, err := r.options.FS.Open(r.path)
	if err == nil {
		length, err = file.ReadAt(buffer, offset)
		_ = file.Close() // The file was only read.
	}
	switch {
	case err != nil && r.isRemoved.Load():
		err = errRunRemoved
	case descriptors.IsShortage(err):
		err = errNoDescriptor
	case errors.Is(err, syscall.EIO):
		// This is damage, which a rebuild repairs and a restart does not.
		err = errUnreadableSector
	}
	return length, err
}

// readFunc is readFromDisk or readFromPageCache.
type readFunc func(r *run, buffer []byte, offset int64) error

func (r *run) readFromDisk(buffer []byte, offset int64) error {
	if r.options.FileCache.readRun(r, buffer, offset, true) {
		return nil
	}
	if length, err := r.ReadAt(buffer, offset); length < len(buffer) {
		return fmt.Errorf("read %s at offset %d: %w", r.runID, offset, err)
	}
	return nil
}

// readFromPageCache leaves the diagnosis of any failure to readFromDisk.
func (r *run) readFromPageCache(buffer []byte, offset int64) error {
	if !r.options.FileCache.readRun(r, buffer, offset, false) {
		return ErrNotCached
	}
	return nil
}

// closeRuns must precede the deletion of runs, whose remaining readers then get errRunRemoved.
func closeRuns(runs ...*run) {
	for _, r := range runs {
		r.isRemoved.Store(true)
		r.options.FileCache.closeFile(r)
	}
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

func (r *run) findKey(key *ct.DedupKey, buffers *searchBuffers, read readFunc) (Match, error) {
	index := r.findBucket(key)
	b, err := r.readBucket(index, &buffers.bucket, read)
	if err != nil || !b.mayContain(key) {
		return Match{}, err
	}
	offset, length := b.getExtent()
	buffers.records = slices.Grow(buffers.records[:0], length)
	records := buffers.records[:length]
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
