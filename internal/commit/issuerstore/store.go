// Package issuerstore keeps every issuer of a shard on disk, in memory that does
// not grow with their number.
//
// The WAL makes a new issuer durable together with its first entry. The store
// holds it in memory until Flush appends it to a data file, where it stays. The
// WAL's next snapshot then records the State that Flush returned.
package issuerstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	dataFileName  = "issuers"
	indexFileName = "issuer-index"
	// cachedFingerprintCount fingerprints take about 600 KB.
	cachedFingerprintCount = 4096
)

// State describes the durable part of a store.
type State struct {
	// Length is that of the data file, without what an interrupted Flush left.
	Length, Count int64
	// Salt keeps a CA from choosing where its certificates fall in the index.
	Salt uint64
}

// storedIssuer is an issuer with its offset in the data file.
type storedIssuer struct {
	ct.Issuer
	offset int64
}

// Store is a set of issuers that only grows. It is safe for concurrent use.
// Errors that wrap wal.ErrCorrupt mean that issuers are lost.
type Store struct {
	fs        vfs.FS
	directory string
	data      dataFile
	dataInfo  fs.FileInfo
	index     index

	rebuildCount atomic.Uint64

	// writeMutex serializes the writes to both files.
	writeMutex sync.Mutex

	// mutex guards the remaining fields, and is never held during I/O.
	mutex sync.Mutex
	state State
	// pending follows the data file's content, and ends at pendingEnd.
	pending    []storedIssuer
	pendingEnd int64
	pendingDER map[ct.Fingerprint][]byte
	known      *simplelru.LRU[ct.Fingerprint, struct{}]
}

// Open opens the store in directory, without reading its files.
func Open(fs vfs.FS, directory string, state State) (*Store, error) {
	s := &Store{fs: fs, directory: directory, pendingDER: map[ct.Fingerprint][]byte{}}
	s.known, _ = simplelru.NewLRU[ct.Fingerprint, struct{}](cachedFingerprintCount, nil) // The size is positive.
	s.Reset(state)
	var err error
	if s.data.File, err = fs.OpenReadWrite(filepath.Join(directory, dataFileName)); err != nil {
		return nil, err
	}
	if s.dataInfo, err = fs.Stat(filepath.Join(directory, dataFileName)); err != nil {
		return nil, errors.Join(err, s.data.Close())
	}
	if s.index.file, err = fs.OpenReadWrite(filepath.Join(directory, indexFileName)); err != nil {
		return nil, errors.Join(err, s.data.Close())
	}
	return s, nil
}

// Reset replaces the argument of Open by a later state. It must precede every other use.
func (s *Store) Reset(state State) {
	s.state, s.pendingEnd, s.index.salt = state, state.Length, state.Salt
}

// Close releases the file descriptors.
func (s *Store) Close() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return errors.Join(s.data.Close(), s.index.file.Close())
}

// Add inserts issuers that the store lacks, without I/O.
func (s *Store) Add(issuers []ct.Issuer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, issuer := range issuers {
		s.pending, s.pendingDER[issuer.Fingerprint] = append(s.pending, storedIssuer{issuer, s.pendingEnd}), issuer.DER
		s.pendingEnd += getFrameLength(issuer.DER)
	}
}

// Contains reports whether the store has the issuer. It reads no file for one in recent use.
func (s *Store) Contains(fingerprint ct.Fingerprint) (bool, error) {
	s.mutex.Lock()
	_, isKnown := s.known.Get(fingerprint)
	s.mutex.Unlock()
	if isKnown {
		return true, nil
	}
	der, err := s.Read(fingerprint)
	if der == nil {
		return false, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.known.Add(fingerprint, struct{}{})
	return true, nil
}

// Read returns the issuer's DER encoding, or nil if the store lacks it.
func (s *Store) Read(fingerprint ct.Fingerprint) ([]byte, error) {
	der, err := s.findIssuer(fingerprint)
	if !errors.Is(err, errIndexDamaged) {
		return der, err
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if der, err = s.findIssuer(fingerprint); !errors.Is(err, errIndexDamaged) {
		return der, err // Another caller has rebuilt the index.
	}
	if err := s.rebuildIndex(s.getState()); err != nil {
		return nil, err
	}
	return s.findIssuer(fingerprint)
}

func (s *Store) getState() State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state
}

func (s *Store) findIssuer(fingerprint ct.Fingerprint) ([]byte, error) {
	s.mutex.Lock()
	der, state := s.pendingDER[fingerprint], s.state
	s.mutex.Unlock()
	if der != nil {
		return der, nil
	}
	offsets, err := s.index.listCandidates(fingerprint, state)
	for _, offset := range offsets {
		switch der, err := s.data.readFrame(offset, state.Length); {
		case errors.Is(err, errInvalidFrame):
			return nil, errIndexDamaged // Rebuilding it tells whether the data is damaged instead.
		case err != nil || ct.NewIssuer(der).Fingerprint == fingerprint:
			return der, err
		}
	}
	return nil, err
}

// ReadPage returns about maxBytes of issuers from offset on, in insertion order.
// offset is 0 or an earlier result. isLast means that no issuer follows them.
func (s *Store) ReadPage(offset int64, maxBytes int) (issuers [][]byte, next int64, isLast bool, err error) {
	s.mutex.Lock()
	state, pending, end := s.state, s.pending, s.pendingEnd
	s.mutex.Unlock()
	stored := s.data.openFrames(min(offset, state.Length), state.Length)
	for next = offset; next < min(end, offset+int64(maxBytes)); {
		var der []byte
		if index, isPending := slices.BinarySearchFunc(pending, next, func(p storedIssuer, offset int64) int { return cmp.Compare(p.offset, offset) }); isPending {
			der = pending[index].DER
		} else if der, err = parseFrame(stored, next, state.Length); err != nil {
			return nil, 0, false, err
		}
		issuers, next = append(issuers, der), next+getFrameLength(der)
	}
	return issuers, next, next == end, nil
}

// Flush makes every issuer added before the call durable.
func (s *Store) Flush() (State, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.mutex.Lock()
	state, pending := s.state, s.pending
	next := State{Length: s.pendingEnd, Count: state.Count + int64(len(pending)), Salt: state.Salt}
	s.mutex.Unlock()
	if len(pending) == 0 {
		return state, nil
	}
	if err := s.data.writeFrames(pending); err != nil {
		return state, err
	}
	err := s.index.insertAll(pending, state.Count)
	if errors.Is(err, errIndexDamaged) {
		err = s.rebuildIndex(next)
	}
	if err == nil && state.Count == 0 {
		err = durable.SyncDirectory(s.fs, s.directory)
	}
	if err != nil {
		return state, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, issuer := range pending {
		delete(s.pendingDER, issuer.Fingerprint)
	}
	s.state, s.pending = next, append([]storedIssuer(nil), s.pending[len(pending):]...)
	return next, nil
}

// Verify reads every durable issuer, and repairs the index if it lacks one. It
// stops with the first error of checkCanceled.
func (s *Store) Verify(checkCanceled func() error) error {
	state := s.getState()
	err := s.data.scanFrames(state.Length, func(issuer storedIssuer) error {
		offsets, err := s.index.listCandidates(issuer.Fingerprint, state)
		if err == nil && !slices.Contains(offsets, issuer.offset) {
			err = errIndexDamaged
		}
		return cmp.Or(err, checkCanceled())
	})
	if !errors.Is(err, errIndexDamaged) {
		return err
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.rebuildIndex(s.getState())
}

// rebuildIndex atomically replaces the index by one of the issuers in state. The
// caller holds writeMutex.
func (s *Store) rebuildIndex(state State) error {
	path := filepath.Join(s.directory, indexFileName)
	file, err := s.fs.Create(path + ".tmp")
	if err != nil {
		return err
	}
	rebuilt, count := &index{file: file, salt: state.Salt}, int64(0)
	err = s.data.scanFrames(state.Length, func(issuer storedIssuer) error {
		count++
		return rebuilt.insert(issuer, count-1)
	})
	if err = cmp.Or(err, file.SyncData()); err == nil {
		err = cmp.Or(s.fs.Rename(path+".tmp", path), durable.SyncDirectory(s.fs, s.directory))
	}
	if err != nil {
		return errors.Join(fmt.Errorf("rebuild %s: %w", path, err), file.Close())
	}
	s.rebuildCount.Add(1)
	return s.index.replaceFile(file)
}

// CountRebuilds returns how often the index was found damaged and rebuilt since Open.
func (s *Store) CountRebuilds() uint64 { return s.rebuildCount.Load() }
