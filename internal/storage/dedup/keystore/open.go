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

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/base/wait"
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
	// WaitForMerge, if not nil, paces the writes of background merges and filter tables.
	WaitForMerge WaitFunc
	// Readers, if not nil, limits the concurrent reads of Lookup, which fails instead of waiting.
	Readers *semaphore.Weighted
}

// Open opens or creates a store. A permanent error wraps ErrCorrupt or ErrDisk.
func Open(options Options) (*Store, error) {
	s := &Store{options: options, flushRequests: make(chan struct{}, 1), urgentFlushRequests: make(chan struct{}, 1), filterRequests: make(chan struct{}, 1)}
	for tier := range tierCount {
		s.mergeRequests[tier] = make(chan struct{}, 1)
	}
	s.health, s.setFault = context.WithCancelCause(context.Background())
	if err := s.reportFault(s.loadFiles()); err != nil {
		return nil, cmp.Or(s.Close(), err)
	}
	s.workers.Go(func() { s.serveRequests(s.flushRequests, s.flushAndPause) })
	for tier := range tierCount {
		s.workers.Go(func() { s.serveRequests(s.mergeRequests[tier], func() error { return s.mergeTier(s.health, tier) }) })
	}
	s.workers.Go(func() { s.serveRequests(s.filterRequests, func() error { return s.updateFilterTables(s.health) }) })
	wait.Signal(s.filterRequests)
	return s, nil
}

// loadFiles loads the files that are in use, and deletes the others.
func (s *Store) loadFiles() error {
	filesystem := s.options.FS
	if err := filesystem.MkdirAll(s.options.Directory, 0o700); err != nil {
		return err
	}
	names, err := filesystem.List(s.options.Directory)
	// The previous process may have stopped between a rename and its fsync.
	if err := errors.Join(err, s.syncDirectory(filepath.Dir(s.options.Directory)), s.syncDirectory(s.options.Directory)); err != nil {
		return err
	}
	var runIDs, tableIDs []runID
	for _, name := range names {
		prefix, isTable := strings.CutSuffix(name, filterTableSuffix)
		if id, isValid := parseRunName(name); isValid {
			runIDs = append(runIDs, id)
		} else if id, isValid := parseRunName(prefix + runSuffix); isValid && isTable && id.start == 0 {
			tableIDs = append(tableIDs, id)
		} else if strings.HasSuffix(name, temporarySuffix) {
			err = errors.Join(err, filesystem.Remove(s.getPath(name)))
		}
	}
	runIDs, runErr := s.selectConsecutiveRuns(runIDs)
	if err := errors.Join(err, runErr, s.loadFilterTables(tableIDs)); err != nil {
		return err
	}
	for _, id := range runIDs {
		state := &s.partitions[id.partition]
		loaded, err := s.loadRun(id, s.getPath(id.String()), state.filters.getEnd())
		if err != nil {
			return err
		}
		state.runs = append(state.runs, loaded)
	}
	return nil
}

func compareStartAndLongest(a, b runID) int {
	return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(b.end, a.end))
}

// selectConsecutiveRuns returns the longest runs that are consecutive from entry 0, and sets the watermarks. It
// deletes the others, which are the inputs of a finished merge or follow a missing file.
func (s *Store) selectConsecutiveRuns(ids []runID) (selected []runID, err error) {
	slices.SortFunc(ids, compareStartAndLongest)
	for _, id := range ids {
		if id.start == s.watermarks[id.partition] {
			selected, s.watermarks[id.partition] = append(selected, id), id.end
		} else {
			err = errors.Join(err, s.options.FS.Remove(s.getPath(id.String())))
		}
	}
	return selected, err
}

// loadFilterTables loads each partition's longest readable table within its watermark, and deletes the others.
func (s *Store) loadFilterTables(ids []runID) (err error) {
	slices.SortFunc(ids, compareStartAndLongest)
	for _, id := range ids {
		state := &s.partitions[id.partition]
		if state.filters == nil && id.end <= s.watermarks[id.partition] {
			// A table with a damaged header is written again.
			if state.filters, _ = s.loadFilterTable(id); state.filters != nil {
				continue
			}
		}
		err = errors.Join(err, s.options.FS.Remove(s.getPath(getTableName(id.partition, id.end))))
	}
	return err
}

// requestMaintenance has the background workers look for merges and filter tables that are due.
func (s *Store) requestMaintenance() {
	for _, requests := range s.mergeRequests {
		wait.Signal(requests)
	}
	wait.Signal(s.filterRequests)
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
	if err == nil || isTransient(err) {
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
	closeFiles(s.detachPartitions(AllPartitions)...)
	s.nameMutex.Unlock()
	s.workers.Wait()
	return err
}
