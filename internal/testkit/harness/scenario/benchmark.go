package scenario

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
	"navarretrust.example/tilelog/internal/testkit/load"
)

const (
	// The idle phase begins after idleDelay, when the work of the start has ended.
	idleDelay, idleDuration = 3 * time.Second, 10 * time.Second
	failoverPeriod          = 6 * time.Second
	// The reference workload runs at dailyMeanRate and at BenchmarkOptions.Rate.
	dailyMeanRate, referenceMonitorCount = 46, 40
)

// BenchmarkOptions configures RunBenchmark.
type BenchmarkOptions struct {
	// KeyTypes are issuer key types; each gets a fixed-rate and a saturation phase on one shard.
	KeyTypes []string
	// Rate and Duration define the fixed-rate phases. A zero Duration omits them.
	Rate     float64
	Duration time.Duration
	// SaturationEntries are submitted over Connections. Zero omits those phases.
	SaturationEntries, Connections int
	// WarmupEntries precede the measured phases. Half a segment puts each later
	// sealing in the middle of a phase, so that its cost is counted there.
	WarmupEntries int
	// FailoverCount is how often the sequencer is killed, and how often paused.
	FailoverCount int
	// ClientCPUs, if set, is the taskset(1) list of cores for the calling process.
	ClientCPUs string
	Output     io.Writer
}

type phase struct {
	name      string
	leafCount int
	load      load.Options
}

func (options BenchmarkOptions) listPhases(cluster *harness.Cluster) []phase {
	var phases []phase
	addWorkload := func(name string, leafCount int, workload load.Options) {
		// A phase lasts until its corpus ends.
		workload.Target, workload.Duration = cluster.Target, 0
		workload.CorpusFile = filepath.Join(cluster.Directory, fmt.Sprintf("corpus-%d", len(phases)))
		if leafCount > 0 {
			phases = append(phases, phase{name, leafCount, workload})
		}
	}
	addPhase := func(name, keyType string, leafCount, connections int) {
		workload := load.DefaultOptions()
		workload.Shards = []string{cluster.Target.Logs[0].Name}
		workload.KeyMix, workload.Rate, workload.Connections = keyType, options.Rate, connections
		// Only new entries: duplicates are cheaper, and readers are not receipts.
		workload.DuplicateShare, workload.TailingMonitors, workload.Pollers, workload.ProbeRate = 0, 0, 0, 1
		addWorkload(name, leafCount, workload)
	}
	addPhase("warmup", "mix", options.WarmupEntries, options.Connections)
	for _, rate := range []float64{options.Rate, dailyMeanRate} {
		workload := load.DefaultOptions()
		workload.Rate, workload.TailingMonitors = rate, referenceMonitorCount
		addWorkload(fmt.Sprintf("reference %g/s", rate), int(rate*options.Duration.Seconds()), workload)
	}
	for _, keyType := range options.KeyTypes {
		addPhase(fmt.Sprintf("%g/s", options.Rate), keyType, int(options.Rate*options.Duration.Seconds()), 0)
		addPhase("saturation", keyType, options.SaturationEntries, options.Connections)
	}
	return phases
}

// RunBenchmark measures latency, CPU time, memory and failover,
// verifies every receipt, and prints the results.
func RunBenchmark(ctx context.Context, cluster *harness.Cluster, options BenchmarkOptions) error {
	// Leaves are issued beforehand, on all cores: that costs more than logging them.
	phases := options.listPhases(cluster)
	for _, phase := range phases {
		if err := load.WriteCorpus(ctx, phase.load, phase.leafCount); err != nil {
			return err
		}
	}
	if err := pinClient(ctx, cluster, options.ClientCPUs); err != nil {
		return err
	}
	if err := sleepUntil(ctx, time.Now().Add(idleDelay)); err != nil {
		return err
	}
	idle, err := MeasureUsage(cluster, func() error { return sleepUntil(ctx, time.Now().Add(idleDuration)) })
	if err != nil {
		return err
	}
	fmt.Fprintf(options.Output, "%d nodes, %d shards, %.3f cores when idle; CPU is the sum over all nodes, RSS the highest peak so far\n",
		len(cluster.Nodes), len(cluster.Target.Logs), idle.CPUSeconds/idleDuration.Seconds())
	fmt.Fprintln(options.Output, "load              issuer   receipts  receipts/s  p50 ms  p99 ms  max ms  refusals  CPU us/receipt  cores  RSS MiB  client cores"+
		"  per receipt: wakeups  writes  written KiB  disk KiB  WAL fsyncs  lock commits")
	for _, phase := range phases {
		if err := runPhase(ctx, cluster, phase, options.Output); err != nil {
			return fmt.Errorf("%s phase with %s issuers: %w", phase.name, phase.load.KeyMix, err)
		}
	}
	workload := harness.NewLoadOptions(options.Rate)
	workload.Shards = []string{cluster.Target.Logs[0].Name}
	rounds := PlanFailovers(options.FailoverCount, 2*time.Duration(options.FailoverCount)*failoverPeriod, Kill, Pause)
	report, err := Run(ctx, cluster, Options{Rounds: rounds, Load: workload, MaxWriteGap: harness.RecoveryTimeout, Progress: io.Discard})
	if report != nil {
		fmt.Fprintf(options.Output, "\nsequencer failover at %g/s: %v", options.Rate, report)
	}
	return err
}

func runPhase(ctx context.Context, cluster *harness.Cluster, phase phase, output io.Writer) error {
	before, err := readCommitCounts(ctx, cluster)
	if err != nil {
		return err
	}
	var report *load.Report
	usage, err := MeasureUsage(cluster, func() (err error) {
		report, err = cluster.RunLoad(ctx, phase.load)
		return err
	})
	if err != nil {
		return err
	}
	after, err := readCommitCounts(ctx, cluster)
	if err != nil {
		return err
	}
	warning, receiptCount := "", float64(report.Receipts)
	if report.Generator.FellBehind {
		warning = " (client fell behind)"
	}
	fmt.Fprintf(output, "%-16s  %-7s  %8d  %10.0f  %6.1f  %6.1f  %6.1f  %8d  %14.0f  %5.2f  %7d  %12.2f  %20.2f  %6.2f  %11.1f  %8.1f  %10.3f  %12.3f%s\n",
		phase.name, phase.load.KeyMix, report.Receipts, report.ReceiptsPerSecond, report.Latency.P50, report.Latency.P99, report.Latency.Max,
		report.Refusals, 1e6*usage.CPUSeconds/receiptCount, usage.CPUSeconds/report.Seconds, usage.PeakResidentBytes>>20,
		report.Generator.CPUSeconds/report.Seconds,
		float64(usage.WakeupCount)/receiptCount, float64(usage.WriteCount)/receiptCount, float64(usage.WriteBytes)/1024/receiptCount, float64(usage.DiskBytes)/1024/receiptCount,
		float64(after.syncCount-before.syncCount)/receiptCount, float64(after.swapCount-before.swapCount)/receiptCount, warning)
	return os.Remove(phase.load.CorpusFile)
}

// commitCounts are the totals of all nodes. A swap is one lock transaction, which each lock node also fsyncs.
type commitCounts struct{ syncCount, swapCount uint64 }

func readCommitCounts(ctx context.Context, cluster *harness.Cluster) (total commitCounts, err error) {
	for _, node := range cluster.Nodes {
		families, err := fetchMetrics(ctx, cluster, node)
		if err != nil {
			return total, err
		}
		for name, count := range map[string]*uint64{"tilelog_wal_sync_duration_seconds": &total.syncCount, "tilelog_lock_swap_duration_seconds": &total.swapCount} {
			for _, metric := range families[name].GetMetric() {
				*count += metric.GetHistogram().GetSampleCount()
			}
		}
	}
	return total, nil
}

// MeasureUsage returns the resources that all nodes used during action, and the
// highest peak resident size among them.
func MeasureUsage(cluster *harness.Cluster, action func() error) (process.Usage, error) {
	before, err := readUsage(cluster)
	if err != nil {
		return process.Usage{}, err
	}
	if err := action(); err != nil {
		return process.Usage{}, err
	}
	usage, err := readUsage(cluster)
	usage.CPUSeconds -= before.CPUSeconds
	usage.WakeupCount -= before.WakeupCount
	usage.WriteCount -= before.WriteCount
	usage.WriteBytes -= before.WriteBytes
	usage.DiskBytes -= before.DiskBytes
	return usage, err
}

func readUsage(cluster *harness.Cluster) (process.Usage, error) {
	var total process.Usage
	for _, node := range cluster.Nodes {
		usage, err := node.Process().ReadUsage()
		if err != nil {
			return process.Usage{}, fmt.Errorf("measure %s: %w", node, err)
		}
		total.CPUSeconds += usage.CPUSeconds
		total.WakeupCount += usage.WakeupCount
		total.WriteCount += usage.WriteCount
		total.WriteBytes += usage.WriteBytes
		total.DiskBytes += usage.DiskBytes
		total.PeakResidentBytes = max(total.PeakResidentBytes, usage.PeakResidentBytes)
	}
	return total, nil
}

// pinClient restricts the calling process and cluster.Servers to a taskset(1) list of cores, unless that is empty.
func pinClient(ctx context.Context, cluster *harness.Cluster, cpus string) error {
	if cpus == "" {
		return nil
	}
	pids := []int{os.Getpid()}
	for _, server := range cluster.Servers {
		pids = append(pids, server.Process().PID())
	}
	for _, pid := range pids {
		command := exec.CommandContext(ctx, "taskset", "--all-tasks", "--pid", "--cpu-list", cpus, strconv.Itoa(pid))
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%v: %w: %s", command, err, output)
		}
	}
	runtime.SetDefaultGOMAXPROCS()
	return nil
}
