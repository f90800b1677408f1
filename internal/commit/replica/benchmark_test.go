package replica

import (
	"context"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// roundEntryCounts spreads 8 ms of 3,000 entries/s over 8 shards.
var roundEntryCounts = []int{9, 4, 3, 2, 2, 2, 1, 1}

func newBenchmarkLogs() (logs []*modelLog) {
	for number := range roundEntryCounts {
		logs = append(logs, newModelLog(number))
		logs[number].paddingBytes = 2100
	}
	return logs
}

func newDiskOptions(b *testing.B, logs ...*modelLog) Options {
	options := Options{FS: vfs.Default, Directory: b.TempDir(), WallClock: time.Now, Logger: slog.Default(), BootID: modelBootID, Fail: func(err error) { b.Error(err) }}
	for _, log := range logs {
		options.Logs = append(options.Logs, log.signer.Log)
	}
	return options
}

func startSet(b *testing.B, options Options) (set *Set, stop func()) {
	set = testutil.Must(Open(options))
	ctx, cancel := context.WithCancel(b.Context())
	var task sync.WaitGroup
	task.Go(func() { _ = set.Run(ctx) })
	return set, func() {
		cancel()
		task.Wait()
		require.NoError(b, set.Close())
	}
}

// runRound sends each log's append to its set, and waits for all responses.
func runRound(b *testing.B, logs []*modelLog, sets []*Set) {
	rounds := map[*Set][]*protocolpb.Request{}
	for i, log := range logs {
		set := sets[i%len(sets)]
		rounds[set] = append(rounds[set], log.buildAppend(0, roundEntryCounts[i], true))
		clear(log.leaves[len(log.leaves)-roundEntryCounts[i]:])
	}
	responses := make(chan []Result, len(rounds))
	for set, requests := range rounds {
		set.HandleRound(requests, func(results []Result) { responses <- results })
	}
	for range rounds {
		require.Zero(b, (<-responses)[0].Response.Refusal)
	}
}

func BenchmarkRound(b *testing.B) {
	for name, shardsPerJournal := range map[string]int{"shared": len(roundEntryCounts), "per-shard": 1} {
		b.Run(name, func(b *testing.B) {
			logs, self := newBenchmarkLogs(), testutil.Must(procfs.Self())
			var sets []*Set
			for start := 0; start < len(logs); start += shardsPerJournal {
				set, stop := startSet(b, newDiskOptions(b, logs[start:][:shardsPerJournal]...))
				b.Cleanup(stop)
				sets = append(sets, set)
			}
			initialSeconds, initialBytes := testutil.Must(self.Stat()).CPUTime(), testutil.Must(self.IO()).WriteBytes
			for b.Loop() {
				runRound(b, logs, sets)
			}
			b.ReportMetric(1e6*(testutil.Must(self.Stat()).CPUTime()-initialSeconds)/float64(b.N), "cpu-µs/op")
			b.ReportMetric(float64(testutil.Must(self.IO()).WriteBytes-initialBytes)/float64(b.N), "disk-B/op")
		})
	}
}

// BenchmarkOpen has the mean total of 8 tails, a nearly full journal file to replay, and an empty page cache.
func BenchmarkOpen(b *testing.B) {
	logs := newBenchmarkLogs()
	options := newDiskOptions(b, logs...)
	set, stop := startSet(b, options)
	for range 8 * 32768 / 24 {
		runRound(b, logs, []*Set{set})
	}
	for b.Loop() {
		b.StopTimer()
		for set.journal.GetDurableEnd().Offset < set.options.MaxFileBytes*9/10 {
			runRound(b, logs, []*Set{set})
		}
		stop()
		require.NoError(b, filepath.WalkDir(options.Directory, func(path string, _ fs.DirEntry, _ error) error {
			file := testutil.Must(os.Open(path))
			defer file.Close()
			return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
		}))
		b.StartTimer()
		set, stop = startSet(b, options)
	}
	stop()
}
