package keystore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// tableTestSize has two large runs, and small ones after them.
const tableTestSize = 5 * smallestLargeRunEntries

func getFilterTable(store *Store) *filterTable {
	snapshot, _, _ := store.takeSnapshot(0)
	return snapshot.filters
}

func requireFound(t *testing.T, store *Store, samples []segment.IndexedKey) {
	t.Helper()
	require.NotEmpty(t, samples)
	for _, sample := range samples {
		match, _ := countReads(t, store, sample.Key)
		require.Equal(t, Match{Found: true, Index: sample.Index}, match)
	}
}

func TestEveryBucketOfARowFitsItsColumnAtAnyTreeSize(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ends := rapid.SliceOfNDistinct(rapid.Uint64Range(1, ct.MaxTreeSize), 1, 200, rapid.ID).Draw(t, "ends")
		slices.Sort(ends)
		var ids []runID
		var id runID
		var bucketBytes int64
		for _, end := range ends {
			id.start, id.end = id.end, ct.TreeSize(end)
			ids, bucketBytes = append(ids, id), bucketBytes+id.countBuckets()*bucketLength
		}
		layout := computeLayout(ct.LogID{}, ids)
		require.LessOrEqual(t, (layout.rowCount-1)*int64(layout.rowLength), bucketBytes*4/3)
		require.GreaterOrEqual(t, layout.headerLength, 8+8*len(ids))
		// The keys around the first one of a row are the extremes of two rows.
		rowStart, _ := bits.Div64(rapid.Uint64Range(0, uint64(layout.rowCount)-1).Draw(t, "row"), 0, uint64(layout.rowCount))
		for _, position := range []uint64{rowStart - 1<<partitionBits, rowStart, rowStart + 1<<partitionBits, rapid.Uint64().Draw(t, "position")} {
			var key ct.DedupKey
			binary.BigEndian.PutUint64(key[:], position>>partitionBits)
			for i := range layout.columns {
				c, limit := &layout.columns[i], layout.rowLength
				if i+1 < len(ids) {
					limit = layout.columns[i+1].offset
				}
				start, end := layout.getBucketRange(c, scaleKey(&key, layout.rowCount))
				if index := c.findBucket(&key); index < start || index >= end || end > c.countBuckets() || c.offset+int(end-start)*bucketLength > limit {
					t.Fatalf("column %d at offset %d has buckets [%d, %d) for bucket %d, and ends at %d", i, c.offset, start, end, index, limit)
				}
			}
		}
	})
}

func TestNewKeyNeedsOneReadAlsoInAStoreOfAnEarlierRelease(t *testing.T) {
	directory, random := t.TempDir(), rand.New(rand.NewPCG(5, 6))
	store := openStore(t, vfs.Default, directory)
	samples := writeLiveRuns(t, store, tableTestSize, 0.01, 200)
	checkReadCounts := func() {
		require.Len(t, getFilterTable(store).columns, 2)
		for range 200 {
			match, readCount := countReads(t, store, makeRandomKey(random, random.Uint64()))
			require.Equal(t, Match{}, match)
			require.Equal(t, 1, readCount)
		}
		for _, sample := range samples {
			_, readCount := countReads(t, store, sample.Key)
			require.Equal(t, 2, readCount)
		}
		requireFound(t, store, samples)
		require.NoError(t, store.Close())
	}
	path := getFilterTable(store).path
	checkReadCounts()
	store = openStore(t, vfs.Default, directory)
	checkReadCounts()

	require.NoError(t, os.Remove(path))
	store = openStore(t, vfs.Default, directory)
	requireFound(t, store, samples)
	waitUntilMerged(store)
	checkReadCounts()
}

func TestFilterTableYieldsTheLowestEntryAcrossMerges(t *testing.T) {
	store, random := openStore(t, vfs.NewMem(), "store"), rand.New(rand.NewPCG(7, 8))
	var originals []segment.IndexedKey
	for start := ct.TreeSize(0); start < 7*smallestLargeRunEntries; start += smallestLargeRunEntries {
		// Each run repeats the keys of all earlier ones.
		for range 20 {
			originals = append(originals, segment.IndexedKey{Key: makeRandomKey(random, random.Uint64()), Index: ct.LeafIndex(start) + ct.LeafIndex(len(originals))})
		}
		keys := slices.Clone(originals)
		for i := range keys {
			keys[i].Index = ct.LeafIndex(start) + ct.LeafIndex(i)
		}
		slices.SortFunc(keys, func(a, b segment.IndexedKey) int { return bytes.Compare(a.Key[:], b.Key[:]) })
		require.NoError(t, store.Ingest(t.Context(), 0, start, start+smallestLargeRunEntries, KeyLists{keys}, nil))
		requireFound(t, store, originals)
		waitUntilMerged(store)
		requireFound(t, store, originals)
	}
	require.NoError(t, store.Close())
}

func TestDamagedFilterTableIsWrittenAgain(t *testing.T) {
	directory := t.TempDir()
	store := openStore(t, vfs.Default, directory)
	samples := writeLiveRuns(t, store, tableTestSize, 0.01, 50)
	table := getFilterTable(store)
	original, err := os.ReadFile(table.path)
	require.NoError(t, errors.Join(err, store.Close()))
	header, rows := original[:table.headerLength], original[table.headerLength:]
	contents := [][]byte{nil, header, slices.Concat(header, make([]byte, len(rows))), slices.Concat(header, rows[table.rowLength:])}
	// These are in the column count and the ends of both columns.
	for _, offset := range []int{0, 7, 13, 15, 23} {
		damaged := slices.Clone(original)
		damaged[offset] ^= 1
		contents = append(contents, damaged)
	}
	for i, content := range contents {
		require.NoError(t, os.WriteFile(table.path, content, 0o600))
		store = openStore(t, vfs.Default, directory)
		requireFound(t, store, samples)
		waitUntilMerged(store)
		require.NoError(t, store.Close())
		require.True(t, bytes.Equal(original, testutil.Must(os.ReadFile(table.path))), "content %d was not replaced", i)
	}
}

func TestFilterTableDoesNotOutliveItsRuns(t *testing.T) {
	directory := t.TempDir()
	store := openStore(t, vfs.Default, directory)
	writeLiveRuns(t, store, tableTestSize, 0.01, 0)
	table := getFilterTable(store)
	require.NoError(t, errors.Join(store.Close(), os.Remove(filepath.Join(directory, table.columns[1].String()))))
	store = openStore(t, vfs.Default, directory)
	require.NoFileExists(t, table.path)
	waitUntilMerged(store)
	require.Equal(t, table.columns[0].end, getFilterTable(store).getEnd())
	require.NoError(t, errors.Join(store.Drop(AllPartitions), store.Close()))
	require.Empty(t, testutil.Must(os.ReadDir(directory)))
}

func TestBackgroundWorkLeavesOnlyTheFiltersInThePageCache(t *testing.T) {
	directory := testutil.MakeDiskDirectory(t)
	store := openStore(t, vfs.Default, directory)
	samples := writeLiveRuns(t, store, tableTestSize, 1, 2000)
	table := getFilterTable(store)
	runPath := filepath.Join(directory, table.columns[0].String())
	runBytes := testutil.Must(os.Stat(runPath)).Size()
	require.Less(t, testutil.CountCachedBytes(t, runPath), runBytes/2)
	require.NoError(t, store.Scrub(t.Context(), 0, func(int) {}))
	keys := make([]ct.DedupKey, len(samples))
	for i := range keys {
		keys[i] = samples[i].Key
	}
	_, _, err := store.LookupInBackground(keys)
	require.NoError(t, err)
	require.Less(t, testutil.CountCachedBytes(t, runPath), runBytes/10)
	require.Greater(t, testutil.CountCachedBytes(t, table.path), table.rowCount*int64(table.rowLength)/2)
	require.NoError(t, store.Close())
}

func FuzzParseTableHeader(f *testing.F) {
	f.Add([]byte{7: 2, 15: 1, 23: 9}, uint8(9))
	f.Fuzz(func(t *testing.T, header []byte, end uint8) {
		if ids, err := parseTableHeader(bytes.NewReader(header), runID{end: ct.TreeSize(end)}); err == nil {
			table := filterTable{tableLayout: computeLayout(ct.LogID{}, ids)}
			require.EqualValues(t, end, table.getEnd())
		}
	})
}
