package storage_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/segment/segmenttest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSealing measures one segment of real entries from its publication
// until three nodes hold it and have trimmed, with the CPU time of all nodes.
func BenchmarkSealing(b *testing.B) {
	cluster := newTestCluster(b, 3)
	cluster.content = segmenttest.NewRealisticLog(b)
	cluster.startAll()
	_, err := getID(ct.SegmentIndex(b.N - 1)).ReadRoot(cluster.content.ReadTile) // Fills the cache of roots.
	require.NoError(b, err)
	b.ResetTimer()
	cpuAtStart := getCPUTime(b)
	for index := range ct.SegmentIndex(b.N) {
		cluster.publish(index.End())
		for _, node := range cluster.nodes {
			node.waitUntilTrimmed(index.End())
			testutil.WaitUntil(b, waitTimeout, "the node has a copy", func() bool {
				_, err := os.Stat(node.getPath(getID(index)))
				return err == nil
			})
		}
	}
	b.ReportMetric(float64((getCPUTime(b)-cpuAtStart).Microseconds())/float64(b.N*ct.SegmentSize), "CPU-µs/entry")
}

var entryRateFlag = flag.Int("entry-rate", 200_000, "entries per second that BenchmarkSustainedSealing publishes")

// BenchmarkSustainedSealing publishes 40 segments of real entries at a fixed rate. It reports the largest backlog
// of a member, the time from the last publication to the last trim, and the CPU time of all nodes, which
// includes generating each entry twice. Use -benchtime 1x.
func BenchmarkSustainedSealing(b *testing.B) {
	const segmentCount = 40
	content := segmenttest.NewRealisticLog(b)
	_, err := getID(segmentCount - 1).ReadRoot(content.ReadTile) // Fills the cache of roots.
	require.NoError(b, err)
	for _, nodeCount := range []int{3, 5, 20} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			cluster := newTestCluster(b, nodeCount)
			cluster.content = content
			cluster.configure = func(options *storage.Options) { options.RepairDelay = 0 }
			cluster.startAll()
			members, maxBacklog := cluster.nodes[:3], ct.TreeSize(0)
			startTime, cpuAtStart := time.Now(), getCPUTime(b)
			for index := range ct.SegmentIndex(segmentCount) {
				time.Sleep(time.Until(startTime.Add(time.Duration(index.Start()) * time.Second / time.Duration(*entryRateFlag))))
				cluster.publish(index.End())
				for _, node := range members {
					base, published := node.replica.Bounds()
					maxBacklog = max(maxBacklog, (published-base)/ct.SegmentSize)
				}
			}
			lastPublicationTime := time.Now()
			for _, node := range members {
				node.waitUntilTrimmed(segmentCount * ct.SegmentSize)
			}
			b.ReportMetric(time.Since(lastPublicationTime).Seconds(), "drain-s")
			b.ReportMetric(float64(maxBacklog), "max-unsealed-segments")
			for index := range ct.SegmentIndex(segmentCount) {
				testutil.WaitUntil(b, waitTimeout, "exactly three nodes have a copy", func() bool {
					return len(slices.DeleteFunc(slices.Clone(cluster.nodes), func(node *testNode) bool {
						_, err := os.Stat(node.getPath(getID(index)))
						return err != nil
					})) == 3
				})
			}
			b.ReportMetric(float64((getCPUTime(b)-cpuAtStart).Microseconds())/(segmentCount*ct.SegmentSize), "CPU-µs/entry")
		})
	}
}

// BenchmarkReadTile reads real data tiles from the page cache, one at a time.
func BenchmarkReadTile(b *testing.B) {
	cluster := newTestCluster(b, 1)
	cluster.content = segmenttest.NewRealisticLog(b)
	cluster.nodes[0].writeFile(getID(0), cluster.content.BuildSegment(b, getID(0)))
	cluster.startAll()
	for name, store := range map[string]*storage.Store{"local": cluster.nodes[0].store, "remote": cluster.openClient(topology.RoleRead)} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for position := 0; b.Loop(); position++ {
				content, err := store.ReadTile(b.Context(), testShard, getID(0).GetDataTile(position%ct.TileWidth))
				require.NoError(b, err)
				b.SetBytes(int64(len(content)))
			}
		})
	}
}

// BenchmarkRestart measures the time from Open until Waiting is empty, on one of
// three nodes that each hold 122,072 segments. The files are valid headers with
// empty blocks, and the nodes share them; they take 1 GB.
func BenchmarkRestart(b *testing.B) {
	const logCount, segmentsPerLog, preambleSize, headerSize = 8, 15259, 16, 6253
	cluster := newTestCluster(b, 3)
	node := cluster.nodes[0]
	header := make([]byte, headerSize)
	copy(header[:preambleSize], getSegmentFile(b, 0))
	var logs []*ct.Log
	for i := range byte(logCount) {
		logs = append(logs, &ct.Log{Name: ct.ShardName('a' + i), ID: ct.LogID{i}})
		for index := range ct.SegmentIndex(segmentsPerLog) {
			binary.BigEndian.AppendUint64(append(header[:preambleSize], logs[i].ID[:]...), uint64(index))
			node.writeFile(segment.ID{Log: logs[i].ID, Index: index}, appendChecksum(header[:headerSize-crc32.Size]))
		}
	}
	cluster.configure = func(options *storage.Options) {
		options.Logs, options.Directory, options.WriteSet, options.RepairDelay = logs, node.directory, uncreatedShard{}, 0
	}
	cluster.startAll()
	for b.Loop() {
		b.StopTimer()
		node.stop()
		b.StartTimer()
		node.start()
		node.waitUntilReady()
	}
	time.Sleep(observationPeriod)
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "process-heap-MB")
}

// BenchmarkRepair measures the time to replace the 24 copies of a destroyed node.
func BenchmarkRepair(b *testing.B) {
	const segmentCount = 24
	for _, survivorCount := range []int{3, 6, 12, 24} {
		b.Run(fmt.Sprint("survivors=", survivorCount), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				cluster := newTestCluster(b, survivorCount)
				for i := range segmentCount {
					writeCopies(ct.SegmentIndex(i), cluster.nodes[i%survivorCount], cluster.nodes[(i+1)%survivorCount])
				}
				getRoot(b, segmentCount-1) // Fills the cache of roots.
				b.StartTimer()
				cluster.startAll()
				cluster.waitForRedundancy(cluster.nodes[0].store, topology.Redundancy{3: segmentCount})
			}
		})
	}
}
