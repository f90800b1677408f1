package keystore

import (
	"flag"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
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
				if matches, _, err := store.Lookup(absentKeys[i : i+1]); err != nil || matches[0].Found {
					b.Fatalf("absent key has matches %v, error %v", matches, err)
				}
			}
		})
	}
	b.ReportMetric(float64(appendTime)/float64(*keyCountFlag), "append-cpu-ns/key")
	b.ReportMetric(float64(missTime)/float64(len(absentKeys)*stepCount/2), "miss-cpu-ns")
	require.NoError(b, store.Close())
}
