package keystore

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"navarretrust.example/tilelog/internal/ct"
	"navarretrust.example/tilelog/internal/segment"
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

func requireNoError(t rapid.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newOptions(filesystem vfs.FS, directory string) Options {
	return Options{Directory: directory, FS: filesystem, Fail: func(err error) { panic(err) }}
}

func openStore(t rapid.TB, filesystem vfs.FS, directory string) *Store {
	t.Helper()
	store, err := Open(newOptions(filesystem, directory))
	requireNoError(t, err)
	return store
}

// checkInvariant looks up every key of log, and returns the error of Lookup.
func checkInvariant(t rapid.TB, store *Store, log []ct.KeyRecord) error {
	t.Helper()
	keys, originals := make([]ct.DedupKey, len(log)), map[ct.DedupKey]Match{}
	for i, entry := range slices.Backward(log) {
		keys[i], originals[entry.Key] = entry.Key, Match{Found: true, Index: ct.LeafIndex(i), Timestamp: entry.Timestamp}
	}
	matches, watermarks, err := store.Lookup(keys)
	if err != nil {
		return err
	}
	for i, key := range keys {
		expected, watermark := originals[key], watermarks[PartitionOf(key)]
		if matches[i] != expected && (matches[i].Found || ct.TreeSize(expected.Index) < watermark) {
			t.Errorf("key %x at watermark %d: got %+v, expected %+v", key, watermark, matches[i], expected)
			break
		}
	}
	return nil
}

func produceRun(log []ct.KeyRecord, partition Partition, start, end ct.TreeSize) func(func([]segment.IndexedKey) error) error {
	var run []segment.IndexedKey
	for i := start; i < end; i++ {
		if PartitionOf(log[i].Key) == partition {
			run = append(run, segment.IndexedKey{Key: log[i].Key, Index: ct.LeafIndex(i), Timestamp: log[i].Timestamp})
		}
	}
	slices.SortFunc(run, func(a, b segment.IndexedKey) int {
		return cmp.Or(bytes.Compare(a.Key[:], b.Key[:]), cmp.Compare(a.Index, b.Index))
	})
	return func(writeRun func([]segment.IndexedKey) error) error { return writeRun(run) }
}

func TestInvariantHoldsAcrossWritesDropsAndPowerLoss(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		_, keys := makeEntries(0, 20)
		keys = append(keys, ct.DedupKey{}, ct.DedupKey{31: 1}, ct.DedupKey{0x10}, ct.DedupKey(recordsEnd))
		log := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) ct.KeyRecord {
			return ct.KeyRecord{Key: rapid.SampledFrom(keys).Draw(t, "key"), Timestamp: ct.Timestamp(rapid.Uint64().Draw(t, "timestamp"))}
		}), 40, 40).Draw(t, "log")
		filesystem := vfs.NewCrashableMem()
		store := openStore(t, filesystem, "store")
		defer func() { requireNoError(t, store.Close()) }()
		drawRange := func(t *rapid.T) (Partition, ct.TreeSize, ct.TreeSize) {
			partition := PartitionOf(rapid.SampledFrom(log).Draw(t, "entry").Key)
			start := store.Watermarks()[partition]
			return partition, start, ct.TreeSize(rapid.IntRange(int(start), len(log)).Draw(t, "end"))
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				partition, start, end := drawRange(t)
				requireNoError(t, store.Append(partition.Set()|PartitionSet(rapid.Uint16().Draw(t, "others")), ct.LeafIndex(start), log[start:end]))
				if actual := store.Watermarks()[partition]; actual != end {
					t.Fatalf("watermark is %d, expected %d", actual, end)
				}
			},
			"ingest": func(t *rapid.T) {
				partition, start, end := drawRange(t)
				requireNoError(t, store.Ingest(t.Context(), partition, start, end, produceRun(log, partition, start, end)))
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
				requireNoError(t, store.Drop(t.Context(), dropped))
				if occupied, err := store.ListOccupied(); err != nil || occupied&dropped != 0 {
					t.Fatalf("partitions %b are occupied (error %v) after dropping %b", occupied, err, dropped)
				}
			},
			"losePower": func(t *rapid.T) {
				random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
				filesystem = filesystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
				requireNoError(t, store.Close())
				store = openStore(t, filesystem, "store")
			},
			"": func(t *rapid.T) { requireNoError(t, checkInvariant(t, store, log)) },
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
			requireNoError(t, store.Append(AllPartitions, ct.LeafIndex(i), log[i:i+1]))
		}
		requireNoError(t, store.Drop(t.Context(), AllPartitions))
	}
	requireNoError(t, store.Close())
	readers.Wait()
}

func TestDamagedFilesNeverCauseAWrongAnswer(t *testing.T) {
	log, _ := makeEntries(0, 300)
	original := vfs.NewMem()
	store := openStore(t, original, "store")
	for start := 0; start < len(log); start += 100 {
		requireNoError(t, store.Append(AllPartitions, ct.LeafIndex(start), log[start:start+100]))
		requireNoError(t, store.flush(t.Context()))
	}
	requireNoError(t, store.Close())
	directory := t.TempDir()
	_, err := vfs.Clone(original, vfs.Default, "store", directory)
	requireNoError(t, err)
	names, err := original.List("store")
	requireNoError(t, err)

	slices.Sort(names)
	firstTable, detectedCount := names[slices.IndexFunc(names, func(name string) bool { return filepath.Ext(name) == ".sst" })], 0
	checkContent := func(name string, content []byte) {
		filesystem, path := vfs.NewMem(), filepath.Join("store", name)
		_, err := vfs.Clone(original, filesystem, "store", "store")
		requireNoError(t, errors.Join(err, filesystem.Remove(path)))
		if content != nil {
			file, err := filesystem.Create(path, vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			_, err = file.Write(slices.Clone(content))
			requireNoError(t, errors.Join(err, file.Close()))
		}
		store, err := Open(newOptions(filesystem, "store"))
		if err == nil {
			err = errors.Join(checkInvariant(t, store, log), store.Close())
		}
		if errors.Is(err, ErrCorrupt) {
			detectedCount++
		} else if err != nil || t.Failed() {
			t.Fatalf("%s with %d bytes: error %v", name, len(content), err)
		}
	}
	for _, name := range names {
		content, err := os.ReadFile(filepath.Join(directory, name))
		requireNoError(t, err)
		checkContent(name, nil)
		// Every byte of a manifest and of a table's footer is tried, and a sample of the rest.
		for offset := range content {
			if len(content)-offset < 64 && name == firstTable || strings.HasPrefix(name, "MANIFEST") || offset%211 == 0 {
				checkContent(name, content[:offset])
				flipped := slices.Clone(content)
				flipped[offset] ^= 1 << (offset % 8)
				checkContent(name, flipped)
			}
		}
	}
	if detectedCount == 0 {
		t.Fatal("no damage was detected")
	}
}

func TestFullDiskIsNotCorruption(t *testing.T) {
	var isFull atomic.Bool
	filesystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	log, _ := makeEntries(0, 200)
	store := openStore(t, filesystem, "store")
	requireNoError(t, errors.Join(store.Append(AllPartitions, 0, log[:100]), store.flush(t.Context())))
	isFull.Store(true)
	requireNoError(t, store.Append(AllPartitions, 100, log[100:]))
	if err := store.Close(); !errors.Is(err, ErrDisk) || errors.Is(err, ErrCorrupt) {
		t.Fatalf("Close returned %v, expected only ErrDisk", err)
	}
	isFull.Store(false)
	store = openStore(t, filesystem, "store")
	if actual := store.Watermarks().Min(AllPartitions); actual != 100 {
		t.Errorf("watermark is %d, expected 100", actual)
	}
	requireNoError(t, errors.Join(checkInvariant(t, store, log), store.Close()))
}

func TestIngestedDenseTableHasNoFilterAndNoFalseMiss(t *testing.T) {
	log, _ := makeEntries(0, minTableKeys)
	writer := sparseFilter{maxKeysPerPrefix: maxFilteredKeysPerPrefix}.NewWriter(pebble.TableFilter)
	for i := range log {
		clear(log[i].Key[:2])
		writer.AddKey(log[i].Key[:])
	}
	if filter := writer.Finish(nil); len(filter) != 1 {
		t.Errorf("filter has %d bytes, expected 1", len(filter))
	}
	store := openStore(t, vfs.Default, t.TempDir())
	requireNoError(t, store.Ingest(t.Context(), 0, 0, minTableKeys, produceRun(log, 0, 0, minTableKeys)))
	if actual := store.Watermarks()[0]; actual != minTableKeys {
		t.Errorf("watermark is %d, expected %d", actual, minTableKeys)
	}
	requireNoError(t, errors.Join(checkInvariant(t, store, log), store.Close()))
}

func FuzzParseRecord(f *testing.F) {
	f.Add(appendRecord(nil, &segment.IndexedKey{Index: ct.MaxTreeSize - 1, Timestamp: 1 << 63}))
	f.Add([]byte{0})
	f.Fuzz(func(t *testing.T, record []byte) {
		expected, err := parseRecord(record)
		if err != nil {
			return
		}
		if actual, err := parseRecord(appendRecord(nil, &expected)); err != nil || actual != expected {
			t.Fatalf("round trip of %+v gave %+v, error %v", expected, actual, err)
		}
	})
}
