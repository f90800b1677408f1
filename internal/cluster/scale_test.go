package cluster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

func readCPUSeconds(b *testing.B) float64 {
	b.Helper()
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// measurePhase runs action, and waits until isComplete holds for every node's table.
func (c *testCluster) measurePhase(b *testing.B, phase string, action func(), isComplete func([]topology.Node) bool) {
	b.Helper()
	startTime, startCPU := time.Now(), readCPUSeconds(b)
	action()
	for _, node := range c.nodes {
		c.waitUntil("the end of the phase "+phase, func() bool { return isComplete(node.Nodes()) })
	}
	b.ReportMetric(time.Since(startTime).Seconds(), phase+"-s")
	b.ReportMetric(1000*(readCPUSeconds(b)-startCPU)/float64(len(c.nodes)), phase+"-cpu-ms/node")
}

func (c *testCluster) matchesRunningNodes(nodes []topology.Node) bool {
	return countReadyNodes(nodes) == len(c.nodes)
}

// BenchmarkScale runs all registries and etcd in one process, through the start, an idle period
// and the failure of a lock node. Run it with -benchtime 1x. A node needs 25 file descriptors.
func BenchmarkScale(b *testing.B) {
	const idleDuration = 10 * time.Second
	for _, nodeCount := range []int{10, 100, 300, 600} {
		b.Run(fmt.Sprint(nodeCount), func(b *testing.B) {
			c := newCluster(b, 5, nodeCount, defaultDownAfter)
			c.measurePhase(b, "join", c.startNodes, c.matchesRunningNodes)
			time.Sleep(idleDuration)
			c.measurePhase(b, "idle", func() { time.Sleep(idleDuration) }, c.matchesRunningNodes)
			c.measurePhase(b, "failure", func() {
				c.nodes[0].stop()
				c.nodes = c.nodes[1:]
			}, c.matchesRunningNodes)
			b.ReportMetric(float64(len(c.readHistory())), "writes")
		})
	}
}

// BenchmarkRelay runs one fifth of a cluster of 3,000: one lock node and its 599 followers.
// The other nodes are only records, which are written all at once, twice.
func BenchmarkRelay(b *testing.B) {
	const runningCount, nodeCount = 600, 3000
	c := newCluster(b, 1, runningCount, defaultDownAfter)
	c.measurePhase(b, "join", c.startNodes, c.matchesRunningNodes)
	forEachOtherNode := func(write func(topology.NodeName) error) {
		var group errgroup.Group
		for i := runningCount; i < nodeCount; i++ {
			group.Go(func() error { return write(topology.NodeName(fmt.Sprint("n", i+1))) })
		}
		if err := group.Wait(); err != nil {
			b.Fatal(err)
		}
	}
	c.measurePhase(b, "register", func() {
		forEachOtherNode(func(name topology.NodeName) error {
			node := c.peers.Peers[1].Node
			node.Name, node.Host, node.Address, node.FreeBytes = name, string(name), string(name)+":8402", rand.Uint64N(1e12)
			node.State = topology.StateDown // No node probes it.
			_, err := c.nodes[0].swapRecord(b.Context(), record{Node: node, BootID: BootID(fmt.Sprintf("%X", rand.Uint64()))})
			return err
		})
	}, func(nodes []topology.Node) bool { return len(nodes) == nodeCount })
	c.measurePhase(b, "update", func() {
		forEachOtherNode(func(name topology.NodeName) error { return c.nodes[0].SetDraining(b.Context(), name, true) })
	}, func(nodes []topology.Node) bool {
		return !slices.ContainsFunc(nodes, func(node topology.Node) bool { return node.State == topology.StateDown && !node.Draining })
	})
	b.ReportMetric(float64(len(c.readHistory())), "writes")
}

func countReadyNodes(nodes []topology.Node) (count int) {
	for i := range nodes {
		if nodes[i].State == topology.StateReady {
			count++
		}
	}
	return count
}
