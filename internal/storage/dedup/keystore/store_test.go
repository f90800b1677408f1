package keystore

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/pebblefs"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func makeEntry(index int) ct.KeyRecord {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], uint64(index))
	return ct.KeyRecord{Key: sha256.Sum256(encoded[:]), Timestamp: 1_800_000_000_000 + ct.Timestamp(index)}
}

func makeEntries(start, end int) (entries []ct.KeyRecord, keys []ct.DedupKey) {
	entries, keys = make([]ct.KeyRecord, end-start), make([]ct.DedupKey, end-start)
	for i := range entries {
		entries[i] = makeEntry(start + i)
		keys[i] = entries[i].Key
	}
	return entries, keys
}

func waitUntilMerged(store *Store) {
	for ; store.health.Err() == nil; time.Sleep(10 * time.Millisecond) {
		store.mutex.RLock()
		unflushed := store.listUnflushed(flushEntries)
		isTableDue := slices.ContainsFunc(store.partitions[:], func(p partitionState) bool { return p.selectTableRuns() != nil })
		store.mutex.RUnlock()
		smallMerge, _ := store.findSmallestMerge(smallTier)
		largeMerge, _ := store.findSmallestMerge(largeTier)
		if smallMerge == nil && largeMerge == nil && unflushed == 0 && !isTableDue {
			return
		}
	}
}

func openStore(t rapid.TB, filesystem vfs.FS, directory string) *Store {
	t.Helper()
	options := Options{Directory: directory, FS: pebblefs.Adapt(filesystem)}
	if filesystem == vfs.Default {
		options.FileCache = NewFileCache(64)
	}
	store, err := Open(options)
	require.NoError(t, err)
	return store
}

// newInvariantChecker returns a function that looks up every key of log, and returns the error of Lookup.
func newInvariantChecker(t rapid.TB, log []ct.KeyRecord) func(*Store) error {
	originals := map[ct.DedupKey]Match{}
	for i, entry := range slices.Backward(log) {
		originals[entry.Key] = Match{Found: true, Index: ct.LeafIndex(i), Timestamp: entry.Timestamp}
	}
	keys := slices.Collect(maps.Keys(originals))
	return func(store *Store) error {
		matches, watermarks, err := store.Lookup(AllPartitions, keys)
		if err != nil {
			return err
		}
		for i, key := range keys {
			expected, watermark := originals[key], watermarks[PartitionOf(key)]
			if ct.TreeSize(expected.Index) >= watermark {
				expected = Match{}
			}
			if matches[i] != expected {
				t.Errorf("key %x at watermark %d: got %+v, expected %+v", key, watermark, matches[i], expected)
				break
			}
		}
		return nil
	}
}

func checkInvariant(t rapid.TB, store *Store, log []ct.KeyRecord) error {
	return newInvariantChecker(t, log)(store)
}

func listKeys(log []ct.KeyRecord, partition Partition, start, end ct.TreeSize) KeyLists {
	var run []segment.IndexedKey
	for i := start; i < end; i++ {
		if PartitionOf(log[i].Key) == partition {
			run = append(run, segment.IndexedKey{Key: log[i].Key, Index: ct.LeafIndex(i), Timestamp: log[i].Timestamp})
		}
	}
	slices.SortFunc(run, func(a, b segment.IndexedKey) int {
		return cmp.Or(bytes.Compare(a.Key[:], b.Key[:]), cmp.Compare(a.Index, b.Index))
	})
	return KeyLists{run}
}

func TestInvariantHoldsAcrossWritesDropsAndPowerLoss(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		_, keys := makeEntries(0, 20)
		keys = append(keys, ct.DedupKey{}, ct.DedupKey{31: 1}, ct.DedupKey{0x10}, ct.DedupKey(bytes.Repeat([]byte{0xff}, keyLength)))
		log := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) ct.KeyRecord {
			return ct.KeyRecord{Key: rapid.SampledFrom(keys).Draw(t, "key"), Timestamp: ct.Timestamp(rapid.Uint64().Draw(t, "timestamp"))}
		}), 40, 40).Draw(t, "log")
		filesystem := vfs.NewCrashableMem()
		store := openStore(t, filesystem, "store")
		defer func() { require.NoError(t, store.Close()) }()
		drawRange := func(t *rapid.T) (Partition, ct.TreeSize, ct.TreeSize) {
			partition := PartitionOf(rapid.SampledFrom(log).Draw(t, "entry").Key)
			start := store.Watermarks()[partition]
			return partition, start, ct.TreeSize(rapid.IntRange(int(start), len(log)).Draw(t, "end"))
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				partition, start, end := drawRange(t)
				require.NoError(t, store.Append(partition.Set()|PartitionSet(rapid.Uint16().Draw(t, "others")), ct.LeafIndex(start), log[start:end]))
				if actual := store.Watermarks()[partition]; actual != end {
					t.Fatalf("watermark is %d, expected %d", actual, end)
				}
			},
			"ingest": func(t *rapid.T) {
				partition, start, end := drawRange(t)
				require.NoError(t, store.Ingest(t.Context(), partition, start, end, listKeys(log, partition, start, end), nil))
				var expected Digests
				for i, entry := range log[:end] {
					expected.Add(segment.IndexedKey{Key: entry.Key, Index: ct.LeafIndex(i), Timestamp: entry.Timestamp})
				}
				if actual, err := store.ComputeDigest(t.Context(), partition, end); err != nil || actual != expected[partition] {
					t.Fatalf("digest is %+v (error %v), expected %+v", actual, err, expected[partition])
				}
			},
			"drop": func(t *rapid.T) {
				dropped := PartitionSet(rapid.Uint16().Draw(t, "dropped"))
				require.NoError(t, store.Drop(dropped))
				if occupied := store.Watermarks().AtLeast(1); occupied&dropped != 0 {
					t.Fatalf("partitions %b are occupied after dropping %b", occupied, dropped)
				}
			},
			"flush": func(t *rapid.T) { require.NoError(t, store.flushMemtables(t.Context(), 1)) },
			"losePower": func(t *rapid.T) {
				random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
				filesystem = filesystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
				require.NoError(t, store.Close())
				store = openStore(t, filesystem, "store")
			},
			"": func(t *rapid.T) { require.NoError(t, checkInvariant(t, store, log)) },
		})
	})
}

func TestMissesAreConsistentWithConcurrentWrites(t *testing.T) {
	log, _ := makeEntries(0, 64)
	store := openStore(t, vfs.NewMem(), "store")
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for !t.Failed() && checkInvariant(t, store, log) == nil {
				continue
			}
		})
	}
	for range 50 {
		for i := range log {
			require.NoError(t, store.Append(AllPartitions, ct.LeafIndex(i), log[i:i+1]))
			require.NoError(t, store.flushMemtable(t.Context(), PartitionOf(log[i].Key), 8))
		}
		require.NoError(t, store.Drop(AllPartitions))
	}
	require.NoError(t, store.Close())
	readers.Wait()
}

func TestDamagedFilesNeverCauseAWrongAnswer(t *testing.T) {
	// Partition 0 has 24 records in two runs, the first of three buckets.
	log := slices.Repeat([]ct.KeyRecord{{Key: ct.DedupKey{0xff}}}, 2400)
	for i := 0; i < len(log); i += 100 {
		log[i] = makeEntry(i)
		log[i].Key[0] >>= partitionBits
	}
	original := vfs.NewMem()
	store := openStore(t, original, "store")
	require.NoError(t, errors.Join(store.Append(1, 0, log[:2100]), store.flushMemtables(t.Context(), 1), store.Append(1, 2100, log[2100:]), store.Close()))
	directory := t.TempDir()
	_, err := vfs.Clone(original, vfs.Default, "store", directory)
	require.NoError(t, err)
	names, err := original.List("store")
	require.NoError(t, err)

	detectedCount, checkLookups := 0, newInvariantChecker(t, log)
	checkContent := func(name string, content []byte) {
		filesystem, path := vfs.NewMem(), filepath.Join("store", name)
		_, err := vfs.Clone(original, filesystem, "store", "store")
		require.NoError(t, errors.Join(err, filesystem.Remove(path)))
		if content != nil {
			file, err := filesystem.Create(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.Write(slices.Clone(content))
			require.NoError(t, errors.Join(err, file.Close()))
		}
		store, err := Open(Options{Directory: "store", FS: pebblefs.Adapt(filesystem)})
		if err == nil {
			err = errors.Join(checkLookups(store), store.Close())
		}
		if errors.Is(err, ErrCorrupt) {
			detectedCount++
		} else if err != nil || t.Failed() {
			t.Fatalf("%s with %d bytes: error %v", name, len(content), err)
		}
	}
	for _, name := range names {
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		checkContent(name, nil)
		for offset := range content {
			checkContent(name, content[:offset])
			damaged := slices.Clone(content)
			damaged[offset] ^= 1 << (offset % 8)
			checkContent(name, damaged)
			clear(damaged[offset:min(offset+bucketLength, len(damaged))])
			checkContent(name, damaged)
		}
		checkContent(name, slices.Concat(content[:bucketLength], content[:bucketLength], content[2*bucketLength:]))
	}
	if detectedCount == 0 {
		t.Fatal("no damage was detected")
	}
}

func TestFullDiskIsNotCorruption(t *testing.T) {
	var isFull atomic.Bool
	filesystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	}))
	log, _ := makeEntries(0, 200)
	store := openStore(t, filesystem, "store")
	require.NoError(t, errors.Join(store.Append(AllPartitions, 0, log[:100]), store.flushMemtables(t.Context(), 1)))
	isFull.Store(true)
	require.NoError(t, store.Append(AllPartitions, 100, log[100:]))
	if err := store.Close(); !errors.Is(err, ErrDisk) || errors.Is(err, ErrCorrupt) {
		t.Fatalf("Close returned %v, expected only ErrDisk", err)
	}
	isFull.Store(false)
	store = openStore(t, filesystem, "store")
	if actual := store.Watermarks().Min(AllPartitions); actual != 100 {
		t.Errorf("watermark is %d, expected 100", actual)
	}
	require.NoError(t, errors.Join(checkInvariant(t, store, log), store.Close()))
}

func TestUnreadableAndForeignRunsAreCorruption(t *testing.T) {
	log, _ := makeEntries(0, 100)
	filesystem := vfs.NewMem()
	store := openStore(t, filesystem, "store")
	require.NoError(t, errors.Join(store.Append(AllPartitions, 0, log), store.Close()))
	unreadable := errorfs.Wrap(filesystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	}))
	for name, options := range map[string]Options{
		"unreadable sector": {Directory: "store", FS: pebblefs.Adapt(unreadable)},
		"another log":       {Directory: "store", FS: pebblefs.Adapt(filesystem), LogID: ct.LogID{1}},
	} {
		if _, err := Open(options); !errors.Is(err, ErrCorrupt) || errors.Is(err, ErrDisk) {
			t.Errorf("%s: Open returned %v, expected only ErrCorrupt", name, err)
		}
	}
}

func TestMergesKeepOriginalsAndBoundTheRunCount(t *testing.T) {
	const batchSize, batchCount = 1000, 32
	log, _ := makeEntries(0, batchSize*batchCount)
	for i := 7; i < len(log); i += 7 {
		log[i].Key = log[i/3].Key
	}
	directory := t.TempDir()
	store := openStore(t, vfs.Default, directory)
	for start := 0; start < len(log); start += batchSize {
		require.NoError(t, errors.Join(store.Append(1, ct.LeafIndex(start), log[start:][:batchSize]), store.flushMemtables(t.Context(), 1)))
	}
	waitUntilMerged(store)
	require.NoError(t, store.Close())
	if names, err := vfs.Default.List(directory); err != nil || len(names) > 5 {
		t.Errorf("store has files %v (error %v), expected at most 5", names, err)
	}
	store = openStore(t, vfs.Default, directory)
	if actual := store.Watermarks()[0]; int(actual) != len(log) {
		t.Errorf("watermark is %d, expected %d", actual, len(log))
	}
	require.NoError(t, errors.Join(checkInvariant(t, store, log), store.Close()))
}

func TestLargeMemtableIsFlushedBeforeTheInterval(t *testing.T) {
	store, err := Open(Options{Directory: "store", FS: pebblefs.Adapt(vfs.NewMem()), FlushInterval: time.Hour})
	require.NoError(t, err)
	// Partition 0 has a sixteenth of the entries, some of them twice.
	log := slices.Repeat([]ct.KeyRecord{{Key: ct.DedupKey{0xff}}}, flushEntries+urgentFlushEntries)
	for i := 0; i < len(log); i += PartitionCount {
		log[i] = makeEntry(i % (len(log) - 1024))
		log[i].Key[0] >>= partitionBits
	}
	require.NoError(t, store.Append(1, 0, log[:flushEntries]))
	waitUntilMerged(store)
	require.NoError(t, store.Append(1, flushEntries, log[flushEntries:len(log)-1]))
	require.NoError(t, checkInvariant(t, store, log))
	snapshot, _, _ := store.takeSnapshot(0)
	require.EqualValues(t, flushEntries, snapshot.getFlushedSize())
	require.NoError(t, store.Append(1, ct.LeafIndex(len(log)-1), log[len(log)-1:]))
	waitUntilMerged(store)
	require.NoError(t, errors.Join(checkInvariant(t, store, log), store.Close()))
}

func TestSmallRunsAreMergedDuringALargeMerge(t *testing.T) {
	isLargeMergeStalled, release := make(chan struct{}), make(chan struct{})
	var store *Store
	var isArmed atomic.Bool
	// The filter table reads the first run before the merge does.
	hasTable := func() bool {
		snapshot, _, _ := store.takeSnapshot(0)
		return snapshot.filters.getEnd() == 2*smallestLargeRunEntries
	}
	filesystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, runID{end: smallestLargeRunEntries}.String()) && hasTable() && isArmed.Swap(false) {
			close(isLargeMergeStalled)
			<-release
		}
		return nil
	}))
	store = openStore(t, filesystem, "store")
	ingestEmptyRun := func(entryCount ct.TreeSize) {
		start := store.Watermarks()[0]
		require.NoError(t, store.Ingest(t.Context(), 0, start, start+entryCount, listKeys(nil, 0, 0, 0), nil))
	}
	countRuns := func() int {
		snapshot, _, _ := store.takeSnapshot(0)
		return len(snapshot.runs)
	}
	ingestEmptyRun(smallestLargeRunEntries)
	waitUntilMerged(store)
	isArmed.Store(true)
	ingestEmptyRun(smallestLargeRunEntries)
	<-isLargeMergeStalled
	ingestEmptyRun(1000)
	ingestEmptyRun(1000)
	testutil.WaitUntil(t, time.Minute, "the two small runs are merged", func() bool { return countRuns() == 3 })
	close(release)
	waitUntilMerged(store)
	require.Equal(t, 2, countRuns())
	require.NoError(t, store.Close())
}

func TestLargeRunIsReadFromItsFile(t *testing.T) {
	const size = 2 * smallestLargeRunEntries
	log, keys := makeEntries(0, 1000)
	partition, directory := PartitionOf(keys[0]), t.TempDir()
	store := openStore(t, vfs.Default, directory)
	require.NoError(t, store.Ingest(t.Context(), partition, 0, size, listKeys(log, partition, 0, 1000), nil))
	waitUntilMerged(store) // The writer of the filter table would detect the truncation below.
	expected, _, err := store.Lookup(AllPartitions, keys)
	require.NoError(t, errors.Join(err, checkInvariant(t, store, log)))
	if actual, _, err := store.LookupCached(AllPartitions, keys); errors.Is(err, ErrNotCached) {
		t.Log("the file system refused a nonblocking read")
	} else if err != nil || !slices.Equal(actual, expected) {
		t.Errorf("LookupCached differs from Lookup (error %v)", err)
	}
	require.NoError(t, os.Truncate(filepath.Join(directory, runID{partition: partition, end: size}.String()), 0))
	if _, _, err := store.LookupCached(AllPartitions, keys); !errors.Is(err, ErrNotCached) {
		t.Errorf("LookupCached in a truncated run returned %v, expected ErrNotCached", err)
	}
	if err := errors.Join(checkInvariant(t, store, log), store.Close()); !errors.Is(err, ErrCorrupt) {
		t.Errorf("Lookup in a truncated run returned %v, expected ErrCorrupt", err)
	}
}

func FuzzParseRunName(f *testing.F) {
	f.Add("f-65536-131072.run")
	f.Add("0-0-18446744073709551615.run")
	f.Fuzz(func(t *testing.T, name string) {
		highestKey := ct.DedupKey(bytes.Repeat([]byte{0xff}, keyLength))
		if id, isValid := parseRunName(name); isValid && id.findBucket(&highestKey) != id.countBuckets()-1 {
			t.Fatalf("the highest key of %s is in bucket %d of %d", id, id.findBucket(&highestKey), id.countBuckets())
		}
	})
}
