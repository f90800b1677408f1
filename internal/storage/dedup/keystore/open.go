package keystore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/format/ct"
)

const temporarySuffix = ".tmp"

var (
	// ErrCorrupt reports damaged content. The store must be closed and deleted.
	ErrCorrupt = errors.New("deduplication store is corrupt")
	// ErrDisk reports an error of the operating system, such as ENOSPC or EIO.
	ErrDisk = errors.New("deduplication store cannot use its disk")

	errClosed = errors.New("deduplication store is closed")
)

// Options configures a Store.
type Options struct {
	LogID     ct.LogID
	Directory string
	FS        vfs.FS
	// FileCache must be nil unless FS is vfs.Default. Without it, LookupCached reads no file.
	FileCache *FileCache
	// FlushInterval is the least time between the flushes of memtables that are not large.
	FlushInterval time.Duration
	// MergeLimiter, if not nil, limits the bytes per second that merges write.
	MergeLimiter *rate.Limiter
	// Readers, if not nil, limits the concurrent reads of Lookup, which fails instead of waiting.
	Readers *semaphore.Weighted
}

// Open opens or creates a store. A permanent error wraps ErrCorrupt or ErrDisk.
func Open(options Options) (*Store, error) {
	s := &Store{options: options, flushRequests: make(chan struct{}, 1), urgentFlushRequests: make(chan struct{}, 1)}
	for tier := range tierCount {
		s.mergeRequests[tier] = make(chan struct{}, 1)
	}
	s.health, s.setFault = context.WithCancelCause(context.Background())
	if err := s.reportFault(s.loadRuns()); err != nil {
		return nil, cmp.Or(s.Close(), err)
	}
	s.workers.Go(func() { s.serveRequests(s.flushRequests, s.flushAndPause) })
	for tier := range tierCount {
		s.workers.Go(func() { s.serveRequests(s.mergeRequests[tier], func() error { return s.mergeRuns(s.health, tier) }) })
	}
	return s, nil
}

// loadRuns loads the longest runs that are consecutive from entry 0. It deletes the
// others, which are the inputs of a finished merge or follow a missing file.
func (s *Store) loadRuns() error {
	filesystem := s.options.FS
	if err := filesystem.MkdirAll(s.options.Directory, 0o700); err != nil {
		return err
	}
	names, err := filesystem.List(s.options.Directory)
	// The previous process may have stopped between a rename and its fsync.
	if err := errors.Join(err, s.syncDirectory(filepath.Dir(s.options.Directory)), s.syncDirectory(s.options.Directory)); err != nil {
		return err
	}
	var ids []runID
	for _, name := range names {
		if id, isValid := parseRunName(name); isValid {
			ids = append(ids, id)
		} else if strings.HasSuffix(name, temporarySuffix) {
			err = errors.Join(err, filesystem.Remove(s.getPath(name)))
		}
	}
	slices.SortFunc(ids, func(a, b runID) int { return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(b.end, a.end)) })
	for _, id := range ids {
		if id.start != s.watermarks[id.partition] {
			err = errors.Join(err, filesystem.Remove(s.getPath(id.String())))
			continue
		}
		loaded, err := s.loadRun(id, s.getPath(id.String()))
		if err != nil {
			return err
		}
		s.partitions[id.partition].runs, s.watermarks[id.partition] = append(s.partitions[id.partition].runs, loaded), id.end
	}
	return err
}

func (s *Store) getPath(name string) string { return filepath.Join(s.options.Directory, name) }

func (s *Store) syncDirectory(path string) error { return durable.SyncDirectory(s.options.FS, path) }

// serveRequests calls work after each request, until the store's health ends.
func (s *Store) serveRequests(requests <-chan struct{}, work func() error) {
	for {
		select {
		case <-s.health.Done():
			return
		case <-requests:
			_ = s.reportFault(work()) // Health reports the error.
		}
	}
}

// reportFault makes the store unusable and returns its first fault, unless err is nil or transient.
func (s *Store) reportFault(err error) error {
	if err == nil || errors.Is(err, errRunRemoved) || errors.Is(err, errNoDescriptor) {
		return err
	}
	kind := ErrCorrupt
	_, isErrno := errors.AsType[syscall.Errno](err)
	if isErrno && !errors.Is(err, fs.ErrNotExist) {
		kind = ErrDisk
	}
	s.setFault(fmt.Errorf("%w: %w", kind, err))
	return context.Cause(s.health)
}

// ReportCorruption makes the store unusable, with a fault that wraps ErrCorrupt.
func (s *Store) ReportCorruption(err error) { s.setFault(fmt.Errorf("%w: %w", ErrCorrupt, err)) }

// Health returns a context that ends at the store's first fault, with a cause
// that wraps ErrCorrupt or ErrDisk, or when the store is closed.
func (s *Store) Health() context.Context { return s.health }

// Close flushes a healthy store and closes it. It returns the store's fault, if any.
// Only the methods that read may be called during or after Close.
func (s *Store) Close() error {
	_ = s.reportFault(s.flushMemtables(s.health, 1)) // The cause below includes it.
	err := context.Cause(s.health)
	s.setFault(errClosed)
	// nameMutex waits for an installation that began before the fault.
	s.nameMutex.Lock()
	closeRuns(s.detachPartitions(AllPartitions)...)
	s.nameMutex.Unlock()
	s.workers.Wait()
	return err
}
