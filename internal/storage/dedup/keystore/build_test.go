package keystore

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

func TestBuildResumesAndWritesEachRecordTwice(t *testing.T) {
	// With a second slot, the next batch is read during each write.
	for _, slotCount := range []int64{1, 2} {
		checkInterruptedBuild(t, slotCount)
	}
}

func checkInterruptedBuild(t *testing.T, slotCount int64) {
	const batchEntries, batchCount = 16, maxMergeInputs + 100
	log, _ := makeEntries(0, batchEntries*batchCount)
	for i := range log {
		log[i].Key = log[i%1000].Key
		log[i].Key[0] >>= partitionBits
	}
	errInterrupted, interruptedSize := errors.New("the source is unavailable"), ct.TreeSize(batchEntries*(batchCount-50))
	var readEntries ct.TreeSize
	writtenBytes := 0
	build := Build{
		End: ct.TreeSize(len(log)), BatchEntries: batchEntries, Slots: semaphore.NewWeighted(slotCount),
		Wait: func(_ context.Context, byteCount int) error { writtenBytes += byteCount; return nil },
		ReadBatch: func(start, end ct.TreeSize) (KeyLists, error) {
			if start == interruptedSize {
				return nil, errInterrupted
			}
			readEntries += end - start
			return slices.Concat(listKeys(log, 0, start, start+5), listKeys(log, 0, start+5, end)), nil
		},
	}
	filesystem := vfs.NewMem()
	store := openStore(t, filesystem, "store")
	require.ErrorIs(t, store.Build(t.Context(), build), errInterrupted)
	require.NoError(t, errors.Join(checkInvariant(t, store, log), store.Close()))

	store, interruptedSize = openStore(t, filesystem, "store"), ct.MaxTreeSize
	require.NoError(t, store.Build(t.Context(), build))
	snapshot, watermark, _ := store.takeSnapshot(0)
	require.Equal(t, build.End, watermark)
	require.Equal(t, build.End, readEntries)
	require.True(t, build.Slots.TryAcquire(slotCount), "every slot is released")
	require.LessOrEqual(t, len(snapshot.runs), 8)
	require.LessOrEqual(t, writtenBytes, 2*len(log)*recordLength+2*batchCount*bucketLength)
	require.NoError(t, errors.Join(checkInvariant(t, store, log), store.Close()))
}

func TestRecordKeepsTheHighestIndex(t *testing.T) {
	key := segment.IndexedKey{Index: ct.MaxTreeSize - 1, Timestamp: 1 << 63}
	require.Equal(t, Match{Found: true, Index: key.Index, Timestamp: key.Timestamp}, new(encodeRecord(&key)).getMatch())
}

// TestCostsAreBoundedUpTo100BillionEntries applies the rules for merges and filter tables to runs without files.
func TestCostsAreBoundedUpTo100BillionEntries(t *testing.T) {
	var state partitionState
	var size, writtenEntries, tableEntries ct.TreeSize
	var maxRunCount, maxRowLength int
	for size < 100e9 {
		state.runs = append(state.runs, &run{runID: runID{start: size, end: size + urgentFlushEntries}})
		size, writtenEntries = size+urgentFlushEntries, writtenEntries+urgentFlushEntries
		for _, tier := range []tier{smallTier, largeTier} {
			if runs := state.selectTableRuns(); tier == largeTier && runs != nil {
				require.LessOrEqual(t, size-state.filters.getEnd(), residentLargeRuns*getMinLargeRunEntries(size), "every run after the table is resident")
				state.filters = &filterTable{tableLayout: computeLayout(ct.LogID{}, listRunIDs(runs))}
				maxRowLength = max(maxRowLength, state.filters.rowLength)
				tableEntries += ct.TreeSize(state.filters.rowCount * int64(state.filters.rowLength) * PartitionCount / int64(BytesPerEntry))
			}
			for inputs := selectMerge(tier.selectRuns(&state)); inputs != nil; inputs = selectMerge(tier.selectRuns(&state)) {
				id, first := getMergedID(inputs), slices.Index(state.runs, inputs[0])
				require.LessOrEqual(t, id.countEntries(), ct.TreeSize(maxRunEntries))
				state.runs, writtenEntries = slices.Replace(state.runs, first, first+len(inputs), &run{runID: id}), writtenEntries+id.countEntries()
			}
		}
		maxRunCount = max(maxRunCount, len(state.runs))
		for _, milestone := range []ct.TreeSize{2e9, 20e9, 100e9} {
			if size >= milestone && size-urgentFlushEntries < milestone {
				t.Logf("%d entries: at most %d runs and rows of %d bytes; per entry %d bytes of runs and %d of filter tables",
					milestone, maxRunCount, maxRowLength, writtenEntries*ct.TreeSize(BytesPerEntry)/size, tableEntries*ct.TreeSize(BytesPerEntry)/size)
			}
		}
	}
	require.LessOrEqual(t, maxRunCount, 32)
	require.LessOrEqual(t, maxRowLength, 32<<10)
	// The scheduler grants the index at least 64 times the log's growth.
	require.Less(t, (writtenEntries+tableEntries)/size, ct.TreeSize(64))
}
