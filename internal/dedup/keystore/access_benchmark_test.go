package keystore

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/ct"
	"navarretrust.example/tilelog/internal/segment"
)

// BenchmarkFileAccess compares ways to get a run's descriptor. The runs have the buckets of
// a live store of -keys entries, and no records, which a miss does not read. Use -benchtime 1x.
func BenchmarkFileAccess(b *testing.B) {
	const partitions PartitionSet = 1<<10 - 1 // The share of one node in five.
	directory := b.TempDir()
	store := openStore(b, vfs.Default, directory)
	for partition := range partitions.All() {
		for start, length := ct.TreeSize(0), ct.TreeSize(1<<32); length >= flushEntries; length /= 2 {
			if ct.TreeSize(*keyCountFlag)&length != 0 {
				require.NoError(b, store.Ingest(b.Context(), partition, start, start+length, func(func([]segment.IndexedKey) error) error { return nil }))
				start += length
			}
		}
	}
	parent, err := os.Open(directory)
	require.NoError(b, err)
	defer parent.Close()
	openFile := func(parent int, path string) int {
		descriptor, _ := unix.Openat2(parent, path, &unix.OpenHow{Flags: unix.O_CLOEXEC, Resolve: resolveCached}) // readFile reports a failure.
		return descriptor
	}
	readFile := func(descriptor int, buffer []byte, offset int64) error {
		_, err := unix.Preadv2(descriptor, [][]byte{buffer}, offset, 0)
		return err
	}
	// The caches omit the reference counts that concurrent lookups would need.
	newCache := func(capacity int) (readFunc, func()) {
		cache, err := lru.NewWithEvict(capacity, func(_ *run, descriptor int) { _ = unix.Close(descriptor) })
		require.NoError(b, err)
		b.Cleanup(cache.Purge)
		return func(r *run, buffer []byte, offset int64) error {
			descriptor, found := cache.Get(r)
			if !found {
				descriptor = openFile(unix.AT_FDCWD, r.path)
				cache.Add(r, descriptor)
			}
			return readFile(descriptor, buffer, offset)
		}, cache.Purge
	}
	readUnbounded, _ := newCache(1 << 20)
	readInBatch, finishBatch := newCache(1 << 20)
	_, keys := makeEntries(0, 1<<15)
	keys = slices.DeleteFunc(keys, func(key ct.DedupKey) bool { return !partitions.Contains(PartitionOf(key)) })
	for _, batchSize := range []int{1, 256} {
		for _, option := range []struct {
			name string
			read readFunc
		}{
			{"always-open", readUnbounded},
			{"lru-64", (*run).readFromDisk},
			{"per-batch", readInBatch},
			{"per-read", func(r *run, buffer []byte, offset int64) error {
				descriptor := openFile(unix.AT_FDCWD, r.path)
				defer unix.Close(descriptor)
				return readFile(descriptor, buffer, offset)
			}},
			{"per-read-relative", func(r *run, buffer []byte, offset int64) error {
				descriptor := openFile(int(parent.Fd()), r.path[len(directory)+1:])
				defer unix.Close(descriptor)
				return readFile(descriptor, buffer, offset)
			}},
			{"per-read-vfs", func(r *run, buffer []byte, offset int64) error {
				_, err := r.ReadAt(buffer, offset)
				return err
			}},
		} {
			b.Run(fmt.Sprintf("%s/batch=%d", option.name, batchSize), func(b *testing.B) {
				_, _, err := store.Lookup(keys) // This fills the page cache.
				require.NoError(b, err)
				b.ReportMetric(float64(measureCPUTime(b, func() {
					for batch := range slices.Chunk(keys, batchSize) {
						if _, _, err := store.findKeys(batch, 1, option.read); err != nil {
							b.Fatal(err)
						}
						if option.name == "per-batch" {
							finishBatch()
						}
					}
				}))/float64(len(keys)), "miss-cpu-ns")
			})
		}
	}
	require.NoError(b, store.Close())
}
