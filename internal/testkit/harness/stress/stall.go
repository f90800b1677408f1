package stress

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/testkit/harness/inject"
)

const (
	// A fault begins after healthyPeriod, and traffic continues for recoveryPeriod after its end.
	healthyPeriod  = 3 * time.Second
	recoveryPeriod = 8 * time.Second
	// clientCollectionDelay is within the 3 s in which latency may be high.
	clientCollectionDelay = 2500 * time.Millisecond

	memorySampleCount = 6
)

// MeasureStall blocks commits for b.Duration: it pauses all external etcd members
// if there are any, and otherwise blocks the writes and fsyncs of all nodes.
// Clients retry each submission for retryTimeout.
func (b *Benchmark) MeasureStall(ctx context.Context, retryTimeout time.Duration) error {
	options := b.newWorkload("p256", b.Rate)
	options.Duration, options.RetryTimeout = healthyPeriod+b.Duration+recoveryPeriod, retryTimeout
	options.Pollers = 4
	if err := b.writeCorpus(ctx, &options, countLeaves(options)); err != nil {
		return err
	}
	var residentMiB [memorySampleCount]int
	result, err := b.runPhase(ctx, options, func(ctx context.Context) error {
		wait.Sleep(ctx, healthyPeriod)
		start := time.Now()
		err := b.setStalled(true)
		for i := 0; i < memorySampleCount && err == nil; i++ {
			wait.Sleep(ctx, b.Duration*time.Duration(i+1)/memorySampleCount-time.Since(start))
			residentMiB[i], err = b.readMaxResidentMiB()
		}
		err = errors.Join(err, b.setStalled(false))
		// The client's first collection after its retries shrinks thousands of stacks, and
		// delays requests by about 200 ms. Later, that would count as the nodes' latency.
		wait.Sleep(ctx, clientCollectionDelay)
		runtime.GC()
		return err
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(b.Output, "attempts: %s, %d refusals, %d transport errors; %d failed checkpoint reads\n",
		formatLatency(result.AttemptLatency), result.Refusals, result.TransportErrors, result.Readers["poller"].Failures)
	series := listP99(result.Summary, 0)
	fmt.Fprintf(b.Output, "p99 ms by second: before %v, after %v\nRSS MiB during the stall: %v\n%s\n",
		series[:min(2, len(series))], listP99(result.Summary, healthyPeriod+b.Duration), residentMiB, result.formatUsage())
	return nil
}

func (b *Benchmark) setStalled(isStalled bool) error {
	var group errgroup.Group
	for _, member := range b.Cluster.EtcdMembers {
		if isStalled {
			group.Go(member.Process().Pause)
		} else {
			group.Go(member.Process().Resume)
		}
	}
	if len(b.Cluster.EtcdMembers) == 0 {
		var faults inject.Faults
		if isStalled {
			faults.Disk = inject.Stall
		}
		for _, node := range b.Cluster.Nodes {
			group.Go(func() error { return node.SetFaults(faults) })
		}
	}
	return group.Wait()
}

func (b *Benchmark) readMaxResidentMiB() (maximum int, err error) {
	for _, node := range b.Cluster.Nodes {
		entry, err := procfs.NewProc(node.Process().PID())
		if err != nil {
			return 0, err
		}
		stat, err := entry.Stat()
		if err != nil {
			return 0, err
		}
		maximum = max(maximum, stat.ResidentMemory()>>20)
	}
	return maximum, nil
}
