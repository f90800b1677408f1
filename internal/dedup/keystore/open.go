package keystore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
)

const (
	memtableBytes      = 4 << 20
	minBlockCacheBytes = 24 << 20
)

var (
	// ErrCorrupt reports damaged content. The store must be closed and deleted.
	ErrCorrupt = errors.New("deduplication store is corrupt")
	// ErrDisk reports an error of the operating system, such as ENOSPC or EIO.
	ErrDisk = errors.New("deduplication store cannot use its disk")

	errClosed = errors.New("deduplication store is closed")
)

// Options configures a Store.
type Options struct {
	Directory string
	FS        vfs.FS
	// Cache is the block cache, which the stores of a node share.
	Cache *pebble.Cache
	// Fail receives errors after which Pebble cannot continue, or even be closed.
	Fail func(error)
}

// NewCache returns a block cache for storeCount stores. Pebble charges each
// store's two memtables to the cache, so its size bounds them too.
func NewCache(storeCount int) *pebble.Cache {
	return pebble.NewCache(minBlockCacheBytes + int64(storeCount)*2*memtableBytes)
}

// Open opens or creates a store. An error wraps ErrCorrupt or ErrDisk.
func Open(options Options) (*Store, error) {
	return openWithPebbleOptions(options, newPebbleOptions(options))
}

// newPebbleOptions returns the tuning that journal/dedup-store.md measures.
func newPebbleOptions(options Options) *pebble.Options {
	tuning := &pebble.Options{
		FS:       options.FS,
		Cache:    options.Cache,
		Logger:   fatalLogger{fail: options.Fail},
		Comparer: comparer,
		// This is the first format whose table footers have a checksum.
		FormatMajorVersion: pebble.FormatTableFormatV6,
		// The log is the WAL. Memtables are flushed in order, so a crash only lowers
		// the watermarks, whereas a lost WAL file could leave a gap below them.
		DisableWAL:                  true,
		MemTableSize:                memtableBytes,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       16,
		L0StopWritesThreshold:       1000,
		LBaseMaxBytes:               32 << 20,
		TargetFileSizes:             [...]int64{4 << 20, 4 << 20, 16 << 20, 64 << 20, 128 << 20, 128 << 20, 128 << 20},
		MaxManifestFileSize:         1 << 20,
		MaxOpenFiles:                4096,
	}
	tuning.Experimental.FileCacheShards = 1
	tuning.Experimental.ReadSamplingMultiplier = -1
	tuning.Experimental.IngestSplit = func() bool { return true }
	tuning.Experimental.DisableIngestAsFlushable = func() bool { return true }
	for level := range tuning.Levels {
		tuning.Levels[level] = pebble.LevelOptions{
			BlockSize:    4 << 10,
			FilterPolicy: sparseFilter{maxKeysPerPrefix: maxFilteredKeysPerPrefix},
			Compression:  func() *sstable.CompressionProfile { return sstable.NoCompression },
		}
	}
	return tuning
}

func openWithPebbleOptions(options Options, tuning *pebble.Options) (*Store, error) {
	s := &Store{tuning: tuning, ingestPath: options.FS.PathJoin(options.Directory, "ingest.tmp"), readers: semaphore.NewWeighted(maxReaders)}
	s.health, s.setFault = context.WithCancelCause(context.Background())
	tuning.EventListener = &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) { _ = s.reportFault(info.Details) },
		BackgroundError: func(err error) {
			if !errors.Is(err, pebble.ErrCancelledCompaction) {
				_ = s.reportFault(err)
			}
		},
	}
	tuning.EnsureDefaults()
	var err error
	if s.db, err = pebble.Open(options.Directory, tuning); err != nil {
		return nil, s.reportFault(err)
	}
	if err := s.loadState(); err != nil {
		return nil, errors.Join(s.reportFault(err), s.db.Close())
	}
	return s, nil
}

func (s *Store) loadState() error {
	loaded := new(state)
	s.state.Store(loaded)
	value, closer, err := s.db.Get(stateKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	_, err = binary.Decode(value, binary.BigEndian, loaded)
	return errors.Join(err, closer.Close())
}

// reportFault makes the store unusable unless err is nil, and returns the first fault.
func (s *Store) reportFault(err error) error {
	if err == nil {
		return nil
	}
	kind := ErrCorrupt
	_, isErrno := errors.AsType[syscall.Errno](err)
	if isErrno && !errors.Is(err, fs.ErrNotExist) {
		kind = ErrDisk
	}
	s.setFault(fmt.Errorf("%w: %w", kind, err))
	return context.Cause(s.health)
}

// Health returns a context that ends at the store's first fault, with a cause
// that wraps ErrCorrupt or ErrDisk, or when the store is closed.
func (s *Store) Health() context.Context { return s.health }

// Close flushes a healthy store and closes it. Only Lookup and ComputeDigest
// may be called during or after Close.
func (s *Store) Close() error {
	err := s.flush(context.Background())
	s.setFault(errClosed)
	s.deletionMutex.Lock()
	defer s.deletionMutex.Unlock()
	s.iterators.Wait()
	return errors.Join(err, s.db.Close())
}

// flush makes all writes durable. Pebble retries a failed flush forever, so a fault ends the wait.
func (s *Store) flush(ctx context.Context) error {
	if s.health.Err() != nil {
		return context.Cause(s.health)
	}
	flushed, err := s.db.AsyncFlush()
	if err != nil {
		return s.reportFault(err)
	}
	select {
	case <-flushed:
		return nil
	case <-s.health.Done():
		return context.Cause(s.health)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// fatalLogger drops Pebble's messages, because errors also arrive as events.
type fatalLogger struct {
	fail func(error)
}

func (fatalLogger) Infof(string, ...any)  {}
func (fatalLogger) Errorf(string, ...any) {}

// Fatalf never returns, as Pebble requires.
func (l fatalLogger) Fatalf(format string, arguments ...any) {
	l.fail(fmt.Errorf("%w: %s", ErrDisk, fmt.Sprintf(format, arguments...)))
	select {}
}
