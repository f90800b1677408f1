package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
	"navarretrust.example/tilelog/internal/testkit/load"
)

const (
	// recordedRate is that of the verified submissions. A record of the closed loop would outgrow the log.
	recordedRate     = 100
	rolePollInterval = 200 * time.Millisecond
)

// SaturationOptions configures RunSaturation.
type SaturationOptions struct {
	Duration, ReportInterval time.Duration
	// Connections, KeyType and DuplicateShare define the closed loop.
	Connections    int
	KeyType        string
	DuplicateShare float64
	// ClientCPUs, if set, is the taskset(1) list of cores for the calling process.
	ClientCPUs string
	Output     io.Writer
}

// RunSaturation loads the first shard in a closed loop and prints the nodes'
// resource use. It fails if the epoch or the lock leader changes.
func RunSaturation(ctx context.Context, cluster *harness.Cluster, options SaturationOptions) error {
	if options.Duration <= 0 || options.ReportInterval <= 0 || options.Connections <= 0 {
		return fmt.Errorf("got duration %v, interval %v and %d connections, expected positive values", options.Duration, options.ReportInterval, options.Connections)
	}
	if err := pinClient(ctx, cluster, options.ClientCPUs); err != nil {
		return err
	}
	workload := harness.NewLoadOptions(recordedRate)
	workload.Target, workload.Shards = cluster.Target, []string{cluster.Target.Logs[0].Name}
	workload.TailingMonitors, workload.ProbeRate = 0, 1
	recorded, err := cluster.StartLoad(ctx, workload)
	if err != nil {
		return err
	}
	workload.Connections, workload.KeyMix, workload.DuplicateShare = options.Connections, options.KeyType, options.DuplicateShare

	runContext, cancel := context.WithTimeout(ctx, options.Duration)
	defer cancel()
	group, runContext := errgroup.WithContext(runContext)
	var report *load.Report
	group.Go(func() (err error) {
		report, err = load.Run(runContext, workload)
		return err
	})
	group.Go(func() error { return reportResources(runContext, cluster, options) })
	epochChanges, leaderChanges := countRoleChanges(runContext, cluster, options.Output)
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Fprintf(options.Output, "closed loop: %.0f receipts/s for %.0f s, p99 %.1f ms, %d refusals\n%d epoch changes, %d lock leader changes\n",
		report.ReceiptsPerSecond, report.Seconds, report.Latency.P99, report.Refusals, epochChanges, leaderChanges)
	if report, err = recorded.Stop(); err != nil {
		return err
	}
	fmt.Fprintf(options.Output, "recorded %d/s: p99 %.1f ms, %d refusals\n", recordedRate, report.Latency.P99, report.Refusals)
	if epochChanges+leaderChanges > 0 {
		err = fmt.Errorf("got %d epoch changes and %d lock leader changes, expected none", epochChanges, leaderChanges)
	}
	result, verificationErr := cluster.VerifyHistory(ctx, harness.RecoveryTimeout)
	if verificationErr == nil {
		fmt.Fprintf(options.Output, "history verified: %v\n", result)
	}
	return errors.Join(err, verificationErr)
}

// countRoleChanges polls every node until ctx ends. Changes between two polls count as at most one.
func countRoleChanges(ctx context.Context, cluster *harness.Cluster, output io.Writer) (epochChanges, leaderChanges int) {
	var epoch uint64
	var leader *harness.Node
	for ; ctx.Err() == nil; wait.Sleep(ctx, rolePollInterval) {
		for _, node := range cluster.Nodes {
			status, err := node.ReadStatus(ctx)
			if err != nil {
				continue
			}
			if shard := status.Shards[0]; shard.Epoch > epoch {
				fmt.Fprintf(output, "%s epoch %d, sequencer %s\n", time.Now().Format(logTimeLayout), shard.Epoch, shard.Sequencer)
				if epoch != 0 {
					epochChanges++
				}
				epoch = shard.Epoch
			}
			if status.IsLockLeader && node != leader {
				fmt.Fprintf(output, "%s lock leader %s\n", time.Now().Format(logTimeLayout), node)
				if leader != nil {
					leaderChanges++
				}
				leader = node
			}
		}
	}
	return epochChanges, leaderChanges
}

// reportResources prints one row per node and interval until ctx ends.
func reportResources(ctx context.Context, cluster *harness.Cluster, options SaturationOptions) error {
	fmt.Fprintln(options.Output, "seconds  node  cores  RSS MiB  descriptors  lock MiB  data MiB")
	cpuSeconds := map[*harness.Node]float64{}
	start := time.Now()
	for previous := start; ; wait.Sleep(ctx, options.ReportInterval) {
		now := time.Now()
		for _, node := range cluster.Nodes {
			usage, err := node.Process().ReadUsage()
			if err != nil {
				return fmt.Errorf("measure %s: %w", node, err)
			}
			if before, isKnown := cpuSeconds[node]; isKnown {
				fmt.Fprintf(options.Output, "%7.0f  %-4s  %5.2f  %7d  %11d  %8d  %8d\n", now.Sub(start).Seconds(), node,
					(usage.CPUSeconds-before)/now.Sub(previous).Seconds(), usage.ResidentBytes>>20, usage.DescriptorCount,
					disk.MeasureSize(filepath.Join(node.DataDirectory, "lock"))>>20, disk.MeasureSize(node.DataDirectory)>>20)
			}
			cpuSeconds[node] = usage.CPUSeconds
		}
		previous = now
		if ctx.Err() != nil {
			break
		}
	}
	return nil
}
