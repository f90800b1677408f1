package disk

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/segment/segmenttest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// BenchmarkVerifyChecksums reads a segment of real entries from the device, beside small synchronous writes like a WAL's.
func BenchmarkVerifyChecksums(b *testing.B) {
	var id segment.ID
	options := Options{Directory: b.TempDir(), LogIDs: []ct.LogID{id.Log}, Logger: slog.Default()}
	content := segmenttest.NewRealisticLog(b).BuildSegment(b, id)
	require.NoError(b, os.WriteFile(testutil.Must(Open(options)).getPath(id, intactSuffix), content, 0o600))
	disk := testutil.Must(Open(options))
	file := testutil.Must(os.OpenFile(filepath.Join(options.Directory, "wal"), os.O_CREATE|os.O_WRONLY|os.O_SYNC, 0o600))
	defer file.Close()

	var latencies []time.Duration
	var isDone atomic.Bool
	var writer sync.WaitGroup
	writer.Go(func() {
		for ; len(latencies) == 0 || !isDone.Load(); time.Sleep(8 * time.Millisecond) {
			startTime := time.Now()
			testutil.Must(file.WriteAt(content[:32<<10], 0))
			latencies = append(latencies, time.Since(startTime))
		}
	})
	b.SetBytes(int64(len(content)))
	for b.Loop() {
		require.NoError(b, disk.VerifyChecksums(id, func() error { return nil }))
	}
	isDone.Store(true)
	writer.Wait()
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "fsync-p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "fsync-p99-ms")
}
