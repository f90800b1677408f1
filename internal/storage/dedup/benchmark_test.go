package dedup

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

var (
	segmentCountFlag   = flag.Int("segments", 16, "number of segments that BenchmarkBuild and BenchmarkRebuild index")
	partitionCountFlag = flag.Int("partitions", keystore.PartitionCount, "number of partitions that BenchmarkRebuild indexes")
	readDelayFlag      = flag.Duration("read-delay", 0, "duration of each read of a segment in BenchmarkRebuild")
)

// syntheticSegments generates keys on demand. A key's 2-byte prefix is its offset in its segment.
type syntheticSegments struct{}

func makeSyntheticKey(index ct.LeafIndex) segment.IndexedKey {
	key := segment.IndexedKey{Index: index, Timestamp: 1_800_000_000_000 + ct.Timestamp(index)}
	random := rand.NewPCG(uint64(index)*0x9e3779b97f4a7c15, uint64(index))
	for offset := 0; offset < keyLength; offset += 8 {
		binary.BigEndian.PutUint64(key.Key[offset:], random.Uint64())
	}
	binary.BigEndian.PutUint16(key.Key[:], uint16(index))
	return key
}

func (syntheticSegments) ReadKeys(_ context.Context, _ ct.ShardName, index ct.SegmentIndex, keyRange segment.KeyRange) ([]segment.IndexedKey, error) {
	keys := make([]segment.IndexedKey, int(keyRange.Last-keyRange.First)+1)
	for i := range keys {
		keys[i] = makeSyntheticKey(index.Start() + ct.LeafIndex(keyRange.First) + ct.LeafIndex(i))
	}
	return keys, nil
}

// countingSegments counts and delays the reads of syntheticSegments.
type countingSegments struct {
	readCount atomic.Int64
	delay     time.Duration
}

func (s *countingSegments) ReadKeys(ctx context.Context, shard ct.ShardName, index ct.SegmentIndex, keyRange segment.KeyRange) ([]segment.IndexedKey, error) {
	s.readCount.Add(1)
	time.Sleep(s.delay)
	return syntheticSegments{}.ReadKeys(ctx, shard, index, keyRange)
}

// BenchmarkRebuild builds some partitions of a shard, including their merges and filter tables. Use -benchtime 1x.
func BenchmarkRebuild(b *testing.B) {
	segments, size := &countingSegments{delay: *readDelayFlag}, ct.TreeSize(*segmentCountFlag)*ct.SegmentSize
	partitions := keystore.AllPartitions >> (keystore.PartitionCount - *partitionCountFlag)
	index, err := New(Options{GetRequiredCopies: getRequiredCopies, Logs: []*ct.Log{testLog}, Segments: segments})
	require.NoError(b, err)
	store, err := keystore.Open(keystore.Options{Directory: b.TempDir(), FS: vfs.Default})
	require.NoError(b, err)
	r, started := newReplica(index, testLog, index.logs.Get(testLog.Name)), time.Now()
	r.updateState(func(state *replicaState) { state.held, state.sealedSize = partitions, size })
	go func() { _ = r.maintainPartitions(b.Context(), store) }()
	for store.Watermarks().Min(partitions) < size && store.Health().Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	keyCount := float64(size) * float64(partitions.Len()) / keystore.PartitionCount
	b.ReportMetric(keyCount/time.Since(started).Seconds(), "keys/s")
	var usage syscall.Rusage
	require.NoError(b, errors.Join(syscall.Getrusage(syscall.RUSAGE_SELF, &usage), store.Close()))
	b.ReportMetric(float64(usage.Utime.Nano()+usage.Stime.Nano())/keyCount, "cpu-ns/key")
	b.ReportMetric(float64(usage.Oublock)*512/keyCount, "written-bytes/key")
	b.ReportMetric(keyCount/float64(segments.readCount.Load()), "keys/read")
	b.ReportMetric(float64(usage.Maxrss>>10), "peak-MiB")
}

// BenchmarkBuild builds a whole shard on one node, restarts the node and looks keys up. Use -benchtime 1x.
func BenchmarkBuild(b *testing.B) {
	c := newCluster(b, 1)
	node, size := c.nodes[0], ct.TreeSize(*segmentCountFlag)*ct.SegmentSize
	c.log.isAbsent, c.segments = true, syntheticSegments{}
	isIndexed := func() bool { return node.getReplica().getWatermarks().Min(keystore.AllPartitions) == size }
	c.startNodes(node)
	started := time.Now()
	_, err := c.client.Build(b.Context(), testShard, size)
	require.NoError(b, err)
	for !isIndexed() && !b.Failed() {
		time.Sleep(10 * time.Millisecond)
	}
	b.ReportMetric(float64(size)/time.Since(started).Seconds(), "keys/s")
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(size)/time.Duration(usage.Utime.Nano()+usage.Stime.Nano()).Seconds(), "keys/cpu-s")

	node.stop()
	evictRuns(b, node.directory)
	started = time.Now()
	c.startNodes(node)
	testutil.WaitUntil(b, waitTimeout, "the store is open", isIndexed)
	b.ReportMetric(float64(time.Since(started).Milliseconds()), "restart-ms")

	measureLookups(b, "cold-miss", node.Index, 1000, size, false)
	// Each page of filters covers 2,048 entries, so these lookups load nearly all of them.
	measureLookups(b, "warming-miss", node.Index, 1000+int(size/256), size, false)
	measureLookups(b, "local-miss", node.Index, 50_000, size, false)
	testutil.WaitUntil(b, waitTimeout, "the client has reconnected", func() bool {
		_, err := c.client.Build(b.Context(), testShard, size)
		return err == nil
	})
	measureLookups(b, "remote-miss", c.client, 5000, size, false)
	b.ReportMetric(float64(evictRuns(b, node.directory))/float64(size), "bytes/key")
	measureLookups(b, "cold-hit", node.Index, 1000, size, true)
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Maxrss>>10), "peak-MiB")
}

func measureLookups(b *testing.B, name string, index *Index, lookupCount int, size ct.TreeSize, isPresent bool) {
	durations := make([]time.Duration, lookupCount)
	for i := range durations {
		leafIndex := ct.LeafIndex(rand.N(size))
		if !isPresent {
			leafIndex += ct.LeafIndex(size)
		}
		keys, started := []ct.DedupKey{makeSyntheticKey(leafIndex).Key}, time.Now()
		results, err := index.Lookup(b.Context(), testShard, keys)
		durations[i] = time.Since(started)
		if err != nil || results[0].Found != isPresent || isPresent && results[0].Index != leafIndex {
			b.Fatalf("entry %d has results %+v, error %v", leafIndex, results, err)
		}
	}
	slices.Sort(durations)
	b.ReportMetric(float64(durations[lookupCount/2]), name+"-p50-ns")
	b.ReportMetric(float64(durations[lookupCount*99/100]), name+"-p99-ns")
}

// evictRuns removes the runs and filter tables from the page cache and returns their total size.
func evictRuns(b *testing.B, directory string) (byteCount int64) {
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*-*-*.*"))
	require.NoError(b, err)
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(b, err)
		info, err := file.Stat()
		require.NoError(b, errors.Join(err, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
		byteCount += info.Size()
	}
	return byteCount
}
