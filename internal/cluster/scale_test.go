package cluster

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/lock/locktest"
	"navarretrust.example/tilelog/internal/peer/peertest"
	"navarretrust.example/tilelog/internal/topology"
)

func readCPUSeconds(b *testing.B) float64 {
	b.Helper()
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// BenchmarkScale reports the CPU time of all registries and of etcd, in one
// process, while they join and while they are idle. Run it with -benchtime 1x.
func BenchmarkScale(b *testing.B) {
	const idleDuration = 7 * time.Second
	for _, nodeCount := range []int{10, 100} {
		b.Run(fmt.Sprint(nodeCount), func(b *testing.B) {
			c := &testCluster{t: b, peers: peertest.New(b, 3), downAfter: defaultDownAfter}
			c.seeds = c.peers.Nodes()
			for i := 4; i <= nodeCount; i++ {
				c.peers.Add(topology.NodeName(fmt.Sprint("n", i)), topology.RoleStorage)
			}
			c.etcd.Store(locktest.Start(b).Etcd())
			start := readCPUSeconds(b)
			c.startNodes()
			c.waitUntil("every node knows every other", func() bool {
				return !slices.ContainsFunc(c.nodes, func(node *testNode) bool { return len(node.Nodes()) < nodeCount })
			})
			b.ReportMetric(readCPUSeconds(b)-start, "join-cpu-s")
			time.Sleep(2 * time.Second)
			start = readCPUSeconds(b)
			time.Sleep(idleDuration)
			b.ReportMetric(100*(readCPUSeconds(b)-start)/idleDuration.Seconds()/float64(nodeCount), "idle-%core/node")
			b.ReportMetric(float64(len(c.readHistory())), "writes")
		})
	}
}
