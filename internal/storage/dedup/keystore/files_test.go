package keystore

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/pebblefs"
)

// appendRun writes log[start:end] to a run of each partition, and finishes the merges that follow.
func appendRun(t *testing.T, store *Store, partitions PartitionSet, log []ct.KeyRecord, start, end int) {
	t.Helper()
	require.NoError(t, errors.Join(store.Append(partitions, ct.LeafIndex(start), log[start:end]), store.flushMemtables(t.Context(), 1), store.mergeTier(t.Context(), smallTier)))
	require.NoError(t, store.Drop(0)) // This waits until a background merge has deleted its inputs.
}

// countOpenRuns includes deleted files.
func countOpenRuns(t *testing.T, directory string) (fileCount int) {
	t.Helper()
	directory, resolveErr := filepath.EvalSymlinks(directory)
	links, err := filepath.Glob("/proc/self/fd/*")
	require.NoError(t, errors.Join(resolveErr, err))
	for _, link := range links {
		if path, err := os.Readlink(link); err == nil && strings.HasPrefix(path, directory) && strings.Contains(path, ".run") {
			fileCount++
		}
	}
	return fileCount
}

func TestStoresShareALimitOfOpenFiles(t *testing.T) {
	const fileLimit = 3
	log, _ := makeEntries(0, 200)
	directory, cache := t.TempDir(), NewFileCache(fileLimit)
	var stores []*Store
	for i := range 3 {
		store, err := Open(Options{Directory: filepath.Join(directory, strconv.Itoa(i)), FS: pebblefs.Adapt(vfs.Default), FileCache: cache})
		require.NoError(t, err)
		stores = append(stores, store)
		appendRun(t, store, 0b1111, log, 0, len(log))
	}
	for _, store := range stores {
		require.NoError(t, checkInvariant(t, store, log))
		require.Equal(t, fileLimit, countOpenRuns(t, directory))
	}
	require.NoError(t, stores[2].Drop(AllPartitions))
	require.Zero(t, countOpenRuns(t, directory))
	require.NoError(t, errors.Join(checkInvariant(t, stores[0], log), stores[0].Close(), stores[1].Close(), stores[2].Close()))
	require.Zero(t, countOpenRuns(t, directory))
}

func TestLookupsAreCorrectDuringEvictionsAndMerges(t *testing.T) {
	log, _ := makeEntries(0, 800)
	directory := t.TempDir()
	store, err := Open(Options{Directory: directory, FS: pebblefs.Adapt(vfs.Default), FileCache: NewFileCache(1)})
	require.NoError(t, err)
	checkLookups := newInvariantChecker(t, log)
	var readers sync.WaitGroup
	readerErrs := make([]error, 2)
	for i := range readerErrs {
		readers.Go(func() {
			for readerErrs[i] == nil && !t.Failed() {
				readerErrs[i] = checkLookups(store)
			}
		})
	}
	for range 2 {
		require.NoError(t, store.Drop(AllPartitions))
		for start := 0; start < len(log); start += 100 {
			appendRun(t, store, 0b11, log, start, start+100)
		}
	}
	err = store.Close()
	readers.Wait()
	require.NoError(t, err)
	require.Equal(t, []error{errClosed, errClosed}, readerErrs)
	require.Zero(t, countOpenRuns(t, directory))
}

func TestReadsSurviveAMergeAndDescriptorExhaustion(t *testing.T) {
	log, _ := makeEntries(0, 800)
	const digestSize = 600
	var expected Digests
	for i, entry := range log[:digestSize] {
		expected.Add(segment.IndexedKey{Key: entry.Key, Index: ct.LeafIndex(i), Timestamp: entry.Timestamp})
	}
	for name, readStore := range map[string]func(*testing.T, *Store) error{
		"Lookup": func(t *testing.T, store *Store) error {
			for i, entry := range log[:digestSize] {
				matches, _, err := store.Lookup(AllPartitions, []ct.DedupKey{entry.Key})
				if err != nil {
					return err
				} else if PartitionOf(entry.Key) == 0 {
					require.Equal(t, Match{Found: true, Index: ct.LeafIndex(i), Timestamp: entry.Timestamp}, matches[0])
				}
			}
			return nil
		},
		"Scrub": func(t *testing.T, store *Store) error {
			return store.Scrub(t.Context(), 0, func(int) {})
		},
		"ComputeDigest": func(t *testing.T, store *Store) error {
			actual, err := store.ComputeDigest(t.Context(), 0, digestSize)
			if err == nil {
				require.Equal(t, expected[0], actual)
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			var beforeOpen atomic.Pointer[func() error]
			store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpOpen && operation.Path == "store/0-400-600.run" {
					if inject := beforeOpen.Swap(nil); inject != nil {
						return (*inject)()
					}
				}
				return nil
			})), "store")
			appendRun(t, store, 1, log, 0, 400)
			appendRun(t, store, 1, log, 400, digestSize)

			beforeOpen.Store(new(func() error { return syscall.EMFILE }))
			require.ErrorIs(t, readStore(t, store), errNoDescriptor)
			beforeOpen.Store(new(func() error { appendRun(t, store, 1, log, digestSize, len(log)); return nil }))
			require.NoError(t, readStore(t, store))
			require.Nil(t, beforeOpen.Load(), "the merge must have interrupted the read")
			require.NoError(t, store.Close())
		})
	}
}

func TestScrubFindsEveryDamagedByteAndAMissingFile(t *testing.T) {
	const path, size = "store/0-0-3000.run", 3000
	log := []ct.KeyRecord{{Key: ct.DedupKey{0x00}}, {Key: ct.DedupKey{0x01}}, {Key: ct.DedupKey{0x0f}}}
	fileBytes := 3*bucketLength + len(log)*recordLength
	checkDetection := func(damageFile func(vfs.FS) error) {
		filesystem, scrubbedBytes := vfs.NewMem(), 0
		store := openStore(t, filesystem, "store")
		require.NoError(t, store.Ingest(t.Context(), 0, 0, size, listKeys(log, 0, 0, ct.TreeSize(len(log))), nil))
		require.NoError(t, store.Scrub(t.Context(), 0, func(byteCount int) { scrubbedBytes += byteCount }))
		require.Equal(t, fileBytes, scrubbedBytes)
		require.NoError(t, damageFile(filesystem))
		require.ErrorIs(t, store.Scrub(t.Context(), 0, func(int) {}), ErrCorrupt)
		require.ErrorIs(t, store.Close(), ErrCorrupt)
	}
	checkDetection(func(filesystem vfs.FS) error { return filesystem.Remove(path) })
	for offset := range int64(fileBytes) {
		checkDetection(func(filesystem vfs.FS) error {
			file, err := filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			var content [1]byte
			_, readErr := file.ReadAt(content[:], offset)
			_, err = file.WriteAt([]byte{content[0] ^ 1}, offset)
			return errors.Join(readErr, err, file.Close())
		})
	}
}
