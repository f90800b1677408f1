package keystore

import (
	"flag"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/pebblefs"
)

var keyCountFlag = flag.Int("keys", 1_000_000, "number of keys that BenchmarkStore appends")

func measureCPUTime(b *testing.B, work func()) time.Duration {
	var before, after syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	work()
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
}

// BenchmarkStore grows a store by appends, as a live log does. The number of runs varies
// with the size, so misses are measured at ten sizes in the second half. The time of
// appends includes flushes, merges and generating the keys. Use -benchtime 1x.
func BenchmarkStore(b *testing.B) {
	const batchSize, stepCount = 125, 20
	store := openStore(b, vfs.Default, b.TempDir())
	_, absentKeys := makeEntries(-20_000, 0)
	var appendTime, missTime time.Duration
	for step, size := 1, 0; step <= stepCount; step++ {
		appendTime += measureCPUTime(b, func() {
			for ; size < *keyCountFlag*step/stepCount; size += batchSize {
				entries, _ := makeEntries(size, size+batchSize)
				require.NoError(b, store.Append(AllPartitions, ct.LeafIndex(size), entries))
				waitUntilMerged(store) // No log grows fast enough to skip a merge.
			}
		})
		if step <= stepCount/2 {
			continue
		}
		missTime += measureCPUTime(b, func() {
			for i := range absentKeys {
				if matches, _, err := store.Lookup(AllPartitions, absentKeys[i:i+1]); err != nil || matches[0].Found {
					b.Fatalf("absent key has matches %v, error %v", matches, err)
				}
			}
		})
	}
	b.ReportMetric(float64(appendTime)/float64(*keyCountFlag), "append-cpu-ns/key")
	b.ReportMetric(float64(missTime)/float64(len(absentKeys)*stepCount/2), "miss-cpu-ns")
	require.NoError(b, store.Close())
}

// BenchmarkSustainedAppends appends 200,000 keys a second, as a replica does that follows the log. It
// reports how far the appends fell behind, and the CPU time without generating the keys. Use -benchtime 1x.
func BenchmarkSustainedAppends(b *testing.B) {
	const batchSize, batchInterval = 8000, 40 * time.Millisecond
	store, err := Open(Options{Directory: b.TempDir(), FS: pebblefs.Adapt(vfs.Default), FlushInterval: 4 * time.Second})
	require.NoError(b, err)
	entries, _ := makeEntries(0, *keyCountFlag)
	var maxDelay time.Duration
	cpuTime := measureCPUTime(b, func() {
		for start, dueTime := 0, time.Now(); start < len(entries); start, dueTime = start+batchSize, dueTime.Add(batchInterval) {
			time.Sleep(time.Until(dueTime))
			require.NoError(b, store.Append(AllPartitions, ct.LeafIndex(start), entries[start:min(start+batchSize, len(entries))]))
			maxDelay = max(maxDelay, time.Since(dueTime))
		}
		waitUntilMerged(store)
	})
	b.ReportMetric(float64(cpuTime)/float64(len(entries)), "cpu-ns/key")
	b.ReportMetric(maxDelay.Seconds()*1000, "max-delay-ms")
	require.NoError(b, store.Close())
}

// BenchmarkMissInLargeRuns reads the filters of 7 runs in each partition from the page cache. The runs have no records, and take 550 MB.
func BenchmarkMissInLargeRuns(b *testing.B) {
	const runCount, smallestRunEntries = 7, smallestLargeRunEntries
	directory := b.TempDir()
	store := openStore(b, vfs.Default, directory)
	for partition := range AllPartitions.All() {
		for level := runCount - 1; level >= 0; level-- {
			start := store.Watermarks()[partition]
			require.NoError(b, store.Ingest(b.Context(), partition, start, start+smallestRunEntries<<level, listKeys(nil, partition, 0, 0), nil))
		}
	}
	require.NoError(b, store.Close())
	_, keys := makeEntries(0, 1<<16)
	for _, fileCount := range []int{64, 512} {
		b.Run(fmt.Sprint("files=", fileCount), func(b *testing.B) {
			store, err := Open(Options{Directory: directory, FS: pebblefs.Adapt(vfs.Default), FileCache: NewFileCache(fileCount)})
			require.NoError(b, err)
			b.ReportAllocs()
			for i := 0; b.Loop(); i = (i + 1) % len(keys) {
				if matches, _, err := store.LookupCached(AllPartitions, keys[i:i+1]); err != nil || matches[0].Found {
					b.Fatalf("absent key has matches %v, error %v", matches, err)
				}
			}
			require.NoError(b, store.Close())
		})
	}
}
