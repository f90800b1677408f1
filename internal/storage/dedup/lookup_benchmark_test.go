package dedup

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/format/ct"
)

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkLookup has every node look up 5,000 absent keys a second, in a batch every 4 ms and in an open
// loop. It reports the CPU time of all nodes. Use -benchtime 1x.
func BenchmarkLookup(b *testing.B) {
	const batchSize, batchInterval, batchCount = 20, 4 * time.Millisecond, 1000
	for _, nodeCount := range []int{3, 5, 20} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			c := newCluster(b, nodeCount)
			c.log.appendEntries(3*ct.SegmentSize + 30_000)
			c.startNodes(c.nodes...)
			c.waitUntilIndexed(c.nodes...)
			for _, node := range c.nodes {
				c.waitUntilFound(node.Index)
			}
			keys := make([]ct.DedupKey, nodeCount*batchCount*batchSize)
			for i := range keys {
				keys[i] = makeEntry(-1 - i).Key
			}
			time.Sleep(monitor.MaxPenalty)
			durations := make([]time.Duration, nodeCount*batchCount)
			var group sync.WaitGroup
			startTime, startCPUTime := time.Now(), getCPUTime(b)
			for nodeIndex, node := range c.nodes {
				group.Go(func() {
					for batch := nodeIndex; batch < len(durations); batch += nodeCount {
						dueTime := startTime.Add(time.Duration(batch) * batchInterval / time.Duration(nodeCount))
						time.Sleep(time.Until(dueTime))
						group.Go(func() {
							results, err := node.Lookup(context.Background(), testShard, keys[batch*batchSize:][:batchSize])
							durations[batch] = time.Since(dueTime)
							if err != nil || slices.ContainsFunc(results, func(result Result) bool { return result.Found || result.Watermark == 0 }) {
								b.Errorf("absent keys have results %+v, error %v", results, err)
							}
						})
					}
				})
			}
			group.Wait()
			b.ReportMetric(float64((getCPUTime(b)-startCPUTime).Microseconds())/float64(len(keys)), "CPU-µs/key")
			slices.Sort(durations)
			b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

// BenchmarkLookupInMemory looks up absent keys in a store with two runs and a memtable.
func BenchmarkLookupInMemory(b *testing.B) {
	c := newCluster(b, 1)
	c.startNodes(c.nodes...)
	for _, entryCount := range []int{2 * ct.SegmentSize, ct.SegmentSize, ct.SegmentSize / 2} {
		c.log.appendEntries(entryCount)
		c.waitUntilIndexed(c.nodes...)
	}
	keys := make([]ct.DedupKey, 1<<16)
	for i := range keys {
		keys[i] = makeEntry(-1 - i).Key
	}
	for _, batchSize := range []int{1, 64} {
		b.Run(fmt.Sprint("keys=", batchSize), func(b *testing.B) {
			b.ReportAllocs()
			for start := 0; b.Loop(); start = (start + batchSize) % len(keys) {
				if c.nodes[0].LookupInMemory(testShard, keys[start:][:batchSize]) == nil {
					b.Fatal("the local replica did not answer")
				}
			}
		})
	}
}
