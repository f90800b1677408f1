package keystore

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"navarretrust.example/tilelog/internal/format/ct"
)

// run is an immutable run file.
type run struct {
	runID
	storedFile
	seed uint32
	size int64
	// residentBuckets is nil unless the buckets are in the process's memory.
	residentBuckets atomic.Pointer[[]byte]
}

// loadRun checks the file's length. filteredSize is the end of the partition's filter table.
func (s *Store) loadRun(id runID, path string, filteredSize ct.TreeSize) (*run, error) {
	r := &run{runID: id, storedFile: storedFile{options: &s.options, path: path}, seed: id.computeSeed(s.options.LogID)}
	if err := r.updateResidency(filteredSize); err != nil {
		return nil, err
	}
	last, readErr := r.readBucket(r.countBuckets()-1, new(bucket), (*storedFile).readUncached)
	info, err := r.options.FS.Stat(r.path)
	if err := errors.Join(readErr, err); err != nil {
		return nil, err
	}
	offset, length := last.getExtent()
	if r.size = offset + int64(length); r.size != info.Size() {
		return nil, fmt.Errorf("%s has %d bytes, expected %d", r.runID, info.Size(), r.size)
	}
	return r, nil
}

// updateResidency keeps the buckets in memory while the run is among the first after the filter table, or has few.
func (r *run) updateResidency(filteredSize ct.TreeSize) error {
	isResident := r.end > filteredSize && (r.end-filteredSize <= residentLargeRuns*getMinLargeRunEntries(r.end) || r.countEntries() < smallestLargeRunEntries)
	if !isResident {
		r.residentBuckets.Store(nil)
	} else if r.residentBuckets.Load() == nil {
		buckets := make([]byte, r.countBuckets()*bucketLength)
		if err := r.readUncached(buckets, 0); err != nil {
			return err
		}
		r.residentBuckets.Store(&buckets)
	}
	return nil
}

func listRunIDs(runs []*run) (ids []runID) {
	for _, r := range runs {
		ids = append(ids, r.runID)
	}
	return ids
}

func listFiles(runs []*run) (files []*storedFile) {
	for _, r := range runs {
		files = append(files, &r.storedFile)
	}
	return files
}

func (r *run) newChecksumError(bucketIndex int64) error {
	return fmt.Errorf("checksum mismatch in bucket %d of %s", bucketIndex, r.runID)
}

func (r *run) readBucket(index int64, buffer *bucket, read readFunc) (*bucket, error) {
	if buckets := r.residentBuckets.Load(); buckets != nil {
		buffer = (*bucket)((*buckets)[index*bucketLength:])
	} else if err := read(&r.storedFile, buffer[:], index*bucketLength); err != nil {
		return nil, err
	}
	if !buffer.isIntact(r.seed + uint32(index)) {
		return nil, r.newChecksumError(index)
	}
	return buffer, nil
}

func (r *run) findKey(key *ct.DedupKey, buffers *searchBuffers, read readFunc) (Match, error) {
	b, err := r.readBucket(r.findBucket(key), &buffers.bucket, read)
	if err != nil || !b.mayContain(key) {
		return Match{}, err
	}
	return r.searchBucket(b, key, buffers, read)
}

// searchBucket reads the records of b, the verified bucket of key.
func (r *run) searchBucket(b *bucket, key *ct.DedupKey, buffers *searchBuffers, read readFunc) (Match, error) {
	offset, length := b.getExtent()
	buffers.records = slices.Grow(buffers.records[:0], length)
	records := buffers.records[:length]
	if err := read(&r.storedFile, records, offset); err != nil {
		return Match{}, err
	}
	if !b.matchesRecords(records) {
		return Match{}, r.newChecksumError(r.findBucket(key))
	}
	position, found := sort.Find(length/recordLength, func(i int) int { return bytes.Compare(key[:], records[i*recordLength:][:keyLength]) })
	if !found {
		return Match{}, nil
	}
	return (*record)(records[position*recordLength:]).getMatch(), nil
}
