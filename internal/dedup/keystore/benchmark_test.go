package keystore

import (
	"flag"
	"math"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"navarretrust.example/tilelog/internal/ct"
)

var keyCountFlag = flag.Int("keys", 1_000_000, "number of keys that BenchmarkStore appends")

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkStore grows a store by appends, as a live log does, and then looks up
// absent keys one at a time. Each variant changes one setting. Use -benchtime 1x.
func BenchmarkStore(b *testing.B) {
	setLevels := func(change func(*pebble.LevelOptions)) func(*pebble.Options) {
		return func(tuning *pebble.Options) {
			for i := range tuning.Levels {
				change(&tuning.Levels[i])
			}
		}
	}
	for _, variant := range []struct {
		name   string
		change func(*pebble.Options)
	}{
		{"default", func(*pebble.Options) {}},
		{"filter=none", setLevels(func(level *pebble.LevelOptions) { level.FilterPolicy = pebble.NoFilterPolicy })},
		{"filter=all", setLevels(func(level *pebble.LevelOptions) { level.FilterPolicy = sparseFilter{maxKeysPerPrefix: math.MaxInt32} })},
		{"memtable=2MiB", func(tuning *pebble.Options) { tuning.MemTableSize = 2 << 20 }},
		{"base=8MiB", func(tuning *pebble.Options) { tuning.LBaseMaxBytes = 8 << 20 }},
		{"level0=4", func(tuning *pebble.Options) { tuning.L0CompactionThreshold = 4 }},
		{"rows", func(tuning *pebble.Options) { tuning.Experimental.EnableColumnarBlocks = func() bool { return false } }},
	} {
		b.Run(variant.name, func(b *testing.B) {
			options := newOptions(vfs.Default, b.TempDir())
			options.Cache = pebble.NewCache(48 << 20)
			defer options.Cache.Unref()
			tuning := newPebbleOptions(options)
			variant.change(tuning)
			store, err := openWithPebbleOptions(options, tuning)
			requireNoError(b, err)
			measureAppends(b, store)
			measureMisses(b, store)
			requireNoError(b, store.Close())
		})
	}
}

func measureAppends(b *testing.B, store *Store) {
	const batchSize = 1000
	keyCount, startCPU, longest := *keyCountFlag, getCPUTime(b), time.Duration(0)
	for start := 0; start < keyCount; start += batchSize {
		// No log grows this fast, so compactions get the time that they would have.
		for start%(50*batchSize) == 0 && int(store.db.Metrics().Levels[0].Sublevels) > store.tuning.L0CompactionThreshold {
			time.Sleep(time.Millisecond)
		}
		entries, _ := makeEntries(start, start+batchSize)
		started := time.Now()
		requireNoError(b, store.Append(AllPartitions, ct.LeafIndex(start), entries))
		longest = max(longest, time.Since(started))
	}
	for store.db.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(compactionPollInterval)
	}
	total := store.db.Metrics().Total()
	b.ReportMetric(float64(getCPUTime(b)-startCPU)/float64(keyCount), "append-cpu-ns/key")
	b.ReportMetric(float64(longest.Milliseconds()), "longest-append-ms")
	b.ReportMetric(float64(total.TablesSize)/float64(keyCount), "bytes/key")
	b.ReportMetric(total.WriteAmp(), "write-amplification")
}

func measureMisses(b *testing.B, store *Store) {
	_, keys := makeEntries(-50_000, 0)
	durations, startCPU := make([]time.Duration, len(keys)), getCPUTime(b)
	for i := range keys {
		started := time.Now()
		if matches, _, err := store.Lookup(keys[i : i+1]); err != nil || matches[0].Found {
			b.Fatalf("absent key has matches %v, error %v", matches, err)
		}
		durations[i] = time.Since(started)
	}
	b.ReportMetric(float64(getCPUTime(b)-startCPU)/float64(len(keys)), "miss-cpu-ns")
	slices.Sort(durations)
	b.ReportMetric(float64(durations[len(keys)/2]), "miss-p50-ns")
	b.ReportMetric(float64(durations[len(keys)*99/100]), "miss-p99-ns")
}
