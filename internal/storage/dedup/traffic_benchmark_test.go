package dedup

import (
	"context"
	"errors"
	"flag"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

var trafficRateFlag = flag.Int("rate", 24_000, "entries per second that BenchmarkTrafficBesideBackgroundWork looks up and appends")

// BenchmarkTrafficBesideBackgroundWork looks up and appends new keys in open loop, while the scheduler paces merges of the
// whole store, or the build of another shard. Latencies count from the scheduled time. Use -benchtime 1x and -segments 512.
func BenchmarkTrafficBesideBackgroundWork(b *testing.B) {
	for _, work := range []string{"none", "merge", "rebuild"} {
		b.Run(work, func(b *testing.B) {
			var newEntryCount atomic.Uint64
			var writtenBytes atomic.Int64
			pacer := scheduler.New(scheduler.Options{CountNewEntries: func() uint64 { return newEntryCount.Swap(0) }, MeasureProcessorDelay: scheduler.NewProcessorMeter()})
			segments := &countingSegments{}
			index, err := New(Options{GetRequiredCopies: getRequiredCopies, Logs: []*ct.Log{testLog}, Segments: segments, Scheduler: pacer})
			require.NoError(b, err)
			directory, size := b.TempDir(), ct.TreeSize(*segmentCountFlag)*ct.SegmentSize
			ends := []ct.TreeSize{size}
			if work == "merge" {
				ends = []ct.TreeSize{size / 2, size}
			}
			writeUnmergedRuns(b, directory, ends)
			store, err := keystore.Open(keystore.Options{
				Directory: directory, FS: vfs.Default, FileCache: index.fileCache, FlushInterval: flushInterval,
				WaitForMerge: func(ctx context.Context, byteCount int) error {
					writtenBytes.Add(int64(byteCount))
					return index.newWriteWaiter(mergeWork)(ctx, byteCount)
				},
			})
			require.NoError(b, err)
			defer store.Close()
			testutil.WaitUntil(b, waitTimeout, "the filter tables are written", func() bool {
				return len(testutil.Must(filepath.Glob(filepath.Join(directory, "*.filters")))) == keystore.PartitionCount
			})
			writtenBytes.Store(0)
			if work == "rebuild" {
				defer startEndlessBuild(b, index)()
			}
			elapsed := sendTraffic(b, store, pacer, &newEntryCount)
			b.ReportMetric(float64(writtenBytes.Load())/float64(keystore.BytesPerEntry)/elapsed.Seconds(), "merged-keys/s")
			b.ReportMetric(float64(segments.readCount.Load())*ct.SegmentSize/keystore.PartitionCount/elapsed.Seconds(), "built-keys/s")
		})
	}
}

// writeUnmergedRuns leaves a store whose partitions have runs with the given ends.
func writeUnmergedRuns(b *testing.B, directory string, ends []ct.TreeSize) {
	waitUntilClosed := func(ctx context.Context, _ int) error { <-ctx.Done(); return ctx.Err() }
	store, err := keystore.Open(keystore.Options{Directory: directory, FS: vfs.Default, WaitForMerge: waitUntilClosed})
	require.NoError(b, err)
	for _, end := range ends {
		for partition := range keystore.AllPartitions.All() {
			start := store.Watermarks()[partition]
			var lists keystore.KeyLists
			for index := ct.LeafIndex(start).Segment(); index.End() <= end; index++ {
				keys, _ := syntheticSegments{}.ReadKeys(b.Context(), testShard, index, partition.KeyRange())
				lists = append(lists, keys)
			}
			require.NoError(b, store.Ingest(b.Context(), partition, start, end, lists, nil))
		}
	}
	require.NoError(b, store.Close())
}

func startEndlessBuild(b *testing.B, index *Index) (stop func()) {
	store, err := keystore.Open(keystore.Options{Directory: b.TempDir(), FS: vfs.Default})
	require.NoError(b, err)
	r := newReplica(index, testLog, index.logs.Get(testLog.Name))
	r.updateState(func(state *replicaState) { state.held, state.sealedSize = keystore.AllPartitions, ct.MaxTreeSize })
	ctx, cancel := context.WithCancel(b.Context())
	var worker sync.WaitGroup
	worker.Go(func() { _ = r.maintainPartitions(ctx, store) })
	return func() { cancel(); worker.Wait(); require.NoError(b, store.Close()) }
}

// sendTraffic reports each batch's delay to pacer, as a submit node does.
func sendTraffic(b *testing.B, store *keystore.Store, pacer *scheduler.Scheduler, newEntryCount *atomic.Uint64) (elapsed time.Duration) {
	const duration, batchInterval = 10 * time.Second, 2 * time.Millisecond
	batchSize := int(math.Ceil(float64(*trafficRateFlag) * batchInterval.Seconds()))
	latencies, next, started := make([]time.Duration, duration/batchInterval), ct.LeafIndex(store.Watermarks()[0]), time.Now()
	var lookups sync.WaitGroup
	var diskBatchCount atomic.Int64
	var maxAppendDelay time.Duration
	for batch := range latencies {
		entries, keys := make([]ct.KeyRecord, batchSize), make([]ct.DedupKey, batchSize)
		for i := range entries {
			entries[i], keys[i] = makeEntry(int(next)+i), makeEntry(-int(next)-i).Key
		}
		dueTime := started.Add(time.Duration(batch) * batchInterval)
		wait.Sleep(b.Context(), time.Until(dueTime))
		lookups.Go(func() {
			matches, _, err := store.LookupCached(keystore.AllPartitions, keys)
			if errors.Is(err, keystore.ErrNotCached) {
				diskBatchCount.Add(1)
				matches, _, err = store.Lookup(keystore.AllPartitions, keys)
			}
			latencies[batch] = time.Since(dueTime)
			pacer.RecordQueueDelay(latencies[batch])
			if err != nil || slices.ContainsFunc(matches, func(match keystore.Match) bool { return match.Found }) {
				b.Errorf("absent keys have matches %v, error %v", matches, err)
			}
		})
		require.NoError(b, store.Append(keystore.AllPartitions, next, entries))
		maxAppendDelay, next = max(maxAppendDelay, time.Since(dueTime)), next+ct.LeafIndex(batchSize)
		newEntryCount.Add(uint64(batchSize))
	}
	lookups.Wait()
	b.ReportMetric(maxAppendDelay.Seconds()*1000, "max-append-delay-ms")
	slices.Sort(latencies)
	for name, percentile := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
		b.ReportMetric(latencies[(len(latencies)-1)*percentile/100].Seconds()*1000, name)
	}
	b.ReportMetric(float64(diskBatchCount.Load())/float64(len(latencies)), "disk-batch-share")
	return time.Since(started)
}
