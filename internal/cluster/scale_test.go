package cluster

import (
	"fmt"
	"syscall"
	"testing"
	"time"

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

// BenchmarkScale runs all registries and etcd in one process, through the start,
// an idle period and the failure of a lock node. Run it with -benchtime 1x.
// 3,000 nodes need about 20 GB of memory and 100,000 file descriptors.
func BenchmarkScale(b *testing.B) {
	const idleDuration = 10 * time.Second
	for _, nodeCount := range []int{10, 100, 300, 1000, 3000} {
		b.Run(fmt.Sprint(nodeCount), func(b *testing.B) {
			c := newCluster(b, 5, nodeCount, defaultDownAfter)
			measurePhase := func(phase string, action func()) {
				startTime, startCPU := time.Now(), readCPUSeconds(b)
				action()
				for _, node := range c.nodes {
					c.waitUntil("exactly the running nodes are ready", func() bool { return countReadyNodes(node.Nodes()) == len(c.nodes) })
				}
				b.ReportMetric(time.Since(startTime).Seconds(), phase+"-s")
				b.ReportMetric(1000*(readCPUSeconds(b)-startCPU)/float64(nodeCount), phase+"-cpu-ms/node")
			}
			measurePhase("join", c.startNodes)
			time.Sleep(idleDuration)
			measurePhase("idle", func() { time.Sleep(idleDuration) })
			measurePhase("failure", func() {
				c.nodes[0].stop()
				c.nodes = c.nodes[1:]
			})
			b.ReportMetric(float64(len(c.readHistory())), "writes")
		})
	}
}

func countReadyNodes(nodes []topology.Node) (count int) {
	for i := range nodes {
		if nodes[i].State == topology.StateReady {
			count++
		}
	}
	return count
}
