package node

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/metrics"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	loadSampleInterval = 100 * time.Millisecond
	// loadSampleCount is the length of the history. The processor count rises with one sample, and falls after that many.
	loadSampleCount = 20
	// maxCPUTimePerProcessor is a processor's share of the CPU time in the history's busiest sample.
	maxCPUTimePerProcessor = loadSampleInterval / 3
	// More than maxRunnableCount runnable goroutines are a backlog, which shows even while other programs take the CPU.
	maxRunnableCount = 32
	// unlimitedProcessorCount stands for the runtime's default.
	unlimitedProcessorCount = math.MaxInt
)

// loadHistory holds the processor count that each recent sample needed, oldest first.
type loadHistory []int

// newLoadHistory leaves a starting node all processors.
func newLoadHistory() loadHistory {
	return slices.Repeat(loadHistory{unlimitedProcessorCount}, loadSampleCount)
}

// recordSample returns the processor count for the next interval.
func (h loadHistory) recordSample(cpuTime time.Duration, runnableCount uint64) int {
	neededCount := 1 + int(cpuTime/maxCPUTimePerProcessor)
	if runnableCount > maxRunnableCount {
		neededCount = unlimitedProcessorCount
	}
	h[copy(h, h[1:])] = neededCount
	return slices.Max(h)
}

// adaptProcessorCount makes runtime.GOMAXPROCS follow the load, unless the environment sets it. With an idle
// processor, the runtime wakes a thread for each goroutine that becomes runnable. See journal/idle-cost.md.
// It must start after the components have derived their limits from runtime.GOMAXPROCS.
// A backlog counts only while isOnCommitPath: nodes that share a machine get CPU time by their number of
// threads, and those that commits wait for must get the most. See journal/sixty-nodes.md.
func adaptProcessorCount(ctx context.Context, isOnCommitPath func() bool) error {
	if os.Getenv("GOMAXPROCS") != "" {
		return nil
	}
	defer runtime.SetDefaultGOMAXPROCS()
	history, defaultCount := newLoadHistory(), runtime.GOMAXPROCS(0)
	var previous, current unix.Timespec
	for runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}; wait.SleepPeriod(ctx, loadSampleInterval); previous = current {
		if err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &current); err != nil {
			return err
		}
		metrics.Read(runnable)
		runnableCount := runnable[0].Value.Uint64()
		if runnableCount > maxRunnableCount && !isOnCommitPath() {
			runnableCount = 0
		}
		if count := history.recordSample(time.Duration(current.Nano()-previous.Nano()), runnableCount); count < defaultCount {
			runtime.GOMAXPROCS(count)
		} else if runtime.GOMAXPROCS(0) < defaultCount {
			runtime.SetDefaultGOMAXPROCS() // The default follows changes of the CPU affinity and the cgroup's limit.
			defaultCount = runtime.GOMAXPROCS(0)
		}
	}
	return nil
}

// isOnCommitPath reports whether this node is a lock node, a write set member, a standby or the sequencer.
func (n *node) isOnCommitPath(c *components) bool {
	return c.lockMember != nil || n.isWriteSetMember(c) || c.isStandby() || c.isLeading()
}

func (n *node) isWriteSetMember(c *components) bool {
	return c.replicas != nil && slices.ContainsFunc(n.getFile().ShardNames(), func(shard ct.ShardName) bool {
		return c.replicas.Get(shard) != nil && c.replicas.Get(shard).IsFollowing()
	})
}
