package keystore

import (
	"encoding/binary"
	"errors"
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

var (
	entryCountFlag = flag.Uint64("entries", 100_000_000, "tree size of BenchmarkColdLookups")
	densityFlag    = flag.Float64("density", 1, "fraction of the records that BenchmarkColdLookups stores; less than 1 hides false positives")
)

// makeRandomKey returns a key of partition 0.
func makeRandomKey(random *rand.Rand, position uint64) (key ct.DedupKey) {
	binary.BigEndian.PutUint64(key[:], position>>partitionBits)
	for offset := 8; offset < keyLength; offset += 8 {
		binary.BigEndian.PutUint64(key[offset:], random.Uint64())
	}
	return key
}

// writeLiveRuns gives partition 0 the run sizes of a store that has grown to size, and returns about sampleCount of its entries.
func writeLiveRuns(t testing.TB, store *Store, size ct.TreeSize, density, sampleCount float64) (samples []segment.IndexedKey) {
	random := rand.New(rand.NewPCG(1, 2))
	for id := (runID{}); id.end < size; {
		id.start, id.end = id.end, min(size, id.end+min(max((size-id.end)*7/10, flushEntries), maxRunEntries))
		meanGap := PartitionCount / (float64(id.countEntries()) * density)
		require.NoError(t, store.createRun(t.Context(), id, 0, nil, func(add func(*record) error) (err error) {
			var encoded record
			for position := 0.0; err == nil; {
				if position += max(random.ExpFloat64()*meanGap, 0x1p-50); position >= 1 {
					break
				}
				key := segment.IndexedKey{Key: makeRandomKey(random, uint64(position*math.MaxUint64)), Index: ct.LeafIndex(uint64(id.start) + random.Uint64N(uint64(id.countEntries())))}
				if random.Float64()*float64(size)*density < sampleCount*PartitionCount {
					samples = append(samples, key)
				}
				encoded = encodeRecord(&key)
				err = add(&encoded)
			}
			return err
		}))
	}
	waitUntilMerged(store)
	random.Shuffle(len(samples), func(i, j int) { samples[i], samples[j] = samples[j], samples[i] })
	return samples
}

func evictFiles(t testing.TB, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(t, err)
		vfs.EvictPages(file)
		require.NoError(t, file.Close())
	}
}

// countReads looks key up, and returns the number of reads of files.
func countReads(t testing.TB, store *Store, key ct.DedupKey) (match Match, readCount int) {
	matches, _, err := store.findKeys(AllPartitions, []ct.DedupKey{key}, 1, func(f *storedFile, buffer []byte, offset int64) error {
		readCount++
		return f.readFromDisk(buffer, offset)
	})
	require.NoError(t, err)
	return matches[0], readCount
}

// BenchmarkColdLookups empties the page cache before each lookup, as if the filters far exceeded the memory. Use -benchtime 1x.
func BenchmarkColdLookups(b *testing.B) {
	const lookupCount = 3000
	directory, random := testutil.MakeDiskDirectory(b), rand.New(rand.NewPCG(3, 4))
	store, err := Open(Options{Directory: directory, FS: vfs.Default, FileCache: NewFileCache(64)})
	require.NoError(b, err)
	duplicates, newKeys := writeLiveRuns(b, store, ct.TreeSize(*entryCountFlag), *densityFlag, lookupCount), make([]segment.IndexedKey, lookupCount)
	for i := range newKeys {
		newKeys[i].Key = makeRandomKey(random, random.Uint64())
	}
	for name, keys := range map[string][]segment.IndexedKey{"new": newKeys, "duplicate": duplicates} {
		var before, after syscall.Rusage
		totalReads, durations := 0, make([]time.Duration, len(keys))
		beforeErr := syscall.Getrusage(syscall.RUSAGE_SELF, &before)
		for i, key := range keys {
			evictFiles(b, directory)
			started := time.Now()
			match, readCount := countReads(b, store, key.Key)
			durations[i], totalReads = time.Since(started), totalReads+readCount
			require.Equal(b, Match{Found: name == "duplicate", Index: key.Index}, match)
		}
		require.NoError(b, errors.Join(beforeErr, syscall.Getrusage(syscall.RUSAGE_SELF, &after)))
		slices.Sort(durations)
		b.ReportMetric(float64(totalReads)/float64(len(keys)), name+"-reads")
		b.ReportMetric(float64(after.Inblock-before.Inblock)/2/float64(len(keys)), name+"-disk-KiB")
		b.ReportMetric(float64(durations[len(keys)/2].Microseconds()), name+"-p50-µs")
		b.ReportMetric(float64(durations[len(keys)*99/100].Microseconds()), name+"-p99-µs")
	}
	lookUpNewKeys := func() {
		for i := range newKeys {
			_, _, _ = store.Lookup(AllPartitions, []ct.DedupKey{newKeys[i].Key}) // The loop above has checked them.
		}
	}
	lookUpNewKeys()
	b.ReportMetric(float64(measureCPUTime(b, lookUpNewKeys))/lookupCount, "warm-new-cpu-ns")
	require.NoError(b, store.Close())
}
