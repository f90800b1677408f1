package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/testkit/harness"
)

// sample is the state of one node.
type sample struct {
	cpuSeconds, writtenBytes, peakMemoryBytes float64
	// metrics maps each series, with its labels, to its value.
	metrics map[string]float64
}

func sampleNodes(ctx context.Context, cluster *harness.Dev) (samples []sample, _ error) {
	for _, node := range cluster.Nodes {
		process, err := procfs.NewProc(node.Process().PID())
		if err != nil {
			return nil, err
		}
		stat, statErr := process.Stat()
		transfers, ioErr := process.IO()
		status, statusErr := process.NewStatus()
		if err := errors.Join(statErr, ioErr, statusErr); err != nil {
			return nil, err
		}
		samples = append(samples, sample{stat.CPUTime(), float64(transfers.WriteBytes), float64(status.VmHWM), map[string]float64{}})
	}
	for i, node := range cluster.Nodes {
		text, err := cluster.FetchBody(ctx, node.AdminURL+"/metrics")
		if err != nil {
			return nil, err
		}
		for line := range strings.Lines(string(text)) {
			series, value, _ := strings.Cut(strings.TrimSpace(line), " ")
			samples[i].metrics[series], _ = strconv.ParseFloat(value, 64) // A comment has no value.
		}
	}
	return samples, nil
}

// sumSeries adds the series that begin with prefix.
func (s sample) sumSeries(prefix string) (sum float64) {
	for series, value := range s.metrics {
		if strings.HasPrefix(series, prefix) {
			sum += value
		}
	}
	return sum
}

func measureCluster(ctx context.Context, cluster *harness.Dev, load *generator, o options) error {
	sequencerNode, err := harness.FindSequencer(ctx, cluster.Nodes...)
	if err != nil {
		return err
	}
	wait.Sleep(ctx, o.warmUp)
	load.takeTotals()
	startTime := time.Now()
	before, err := sampleNodes(ctx, cluster)
	if err != nil {
		return err
	}
	var tasks errgroup.Group
	if o.profileDirectory != "" {
		for _, node := range cluster.Nodes {
			for _, kind := range []string{"profile", "allocs"} {
				tasks.Go(func() error { return saveProfile(node, kind, o) })
			}
		}
	}
	if o.pause > 0 {
		paused := sequencerNode
		if others := cluster.Exclude(sequencerNode); o.pausesLastNode {
			paused = others[len(others)-1]
		} else if !o.pausesSequencer {
			paused = others[0]
		}
		tasks.Go(func() error { return pauseMember(ctx, paused, load, o) })
	}
	wait.Sleep(ctx, o.duration)
	totals, elapsed := load.takeTotals(), time.Since(startTime)
	after, err := sampleNodes(ctx, cluster)
	if err != nil {
		return err
	}
	if totals.committedCount == 0 {
		return fmt.Errorf("no entry was committed\n%s", cluster.FormatLogs(20))
	}
	printReport(cluster.Nodes, before, after, totals, elapsed)
	return tasks.Wait()
}

func saveProfile(node *harness.Node, kind string, o options) error {
	response, err := http.Get(fmt.Sprintf("%s/debug/pprof/%s?seconds=%d", node.AdminURL, kind, int(o.duration.Seconds())-1))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return errors.Join(err, os.MkdirAll(o.profileDirectory, 0o700), os.WriteFile(filepath.Join(o.profileDirectory, node.Name+"."+kind), content, 0o600))
}

// pauseMember prints how long member then needs to follow the checkpoints again.
func pauseMember(ctx context.Context, member *harness.Node, load *generator, o options) error {
	if err := syscall.Kill(member.Process().PID(), syscall.SIGSTOP); err != nil {
		return err
	}
	wait.Sleep(ctx, o.pause)
	if err := syscall.Kill(member.Process().PID(), syscall.SIGCONT); err != nil {
		return err
	}
	for resumeTime := time.Now(); time.Since(resumeTime) < o.duration-o.pause && wait.Sleep(ctx, 50*time.Millisecond); {
		if load.hasRecentEntries(ctx, topology.NodeName(member.Name)) {
			fmt.Printf("%s held the recent entries %v after its pause\n", member.Name, time.Since(resumeTime).Round(10*time.Millisecond))
			return nil
		}
	}
	fmt.Printf("%s did not catch up\n", member.Name)
	return nil
}

func printReport(nodes []*harness.Node, before, after []sample, totals loadTotals, elapsed time.Duration) {
	count, totalSeconds := float64(totals.committedCount), 0.0
	computeIncrease := func(i int, series string) float64 { return after[i].metrics[series] - before[i].metrics[series] }
	fmt.Println("node  CPU µs/entry  allocated B/entry  disk B/entry  peak MiB  unsealed segments  unindexed entries  uploaded tiles")
	for i, node := range nodes {
		seconds := after[i].cpuSeconds - before[i].cpuSeconds
		totalSeconds += seconds
		fmt.Printf("%-4s  %12.2f  %17.0f  %12.0f  %8.0f  %17.0f  %17.0f  %14.0f\n", node.Name, 1e6*seconds/count, computeIncrease(i, "go_memstats_alloc_bytes_total")/count,
			(after[i].writtenBytes-before[i].writtenBytes)/count, after[i].peakMemoryBytes/(1<<20),
			after[i].sumSeries("tilelog_segments_unsealed"), after[i].sumSeries("tilelog_dedup_lag_entries"), computeIncrease(i, "tilelog_evidence_uploaded_tiles_total"))
	}
	for i, node := range nodes {
		var means []string
		for _, series := range slices.Sorted(maps.Keys(after[i].metrics)) {
			labels, isPhase := strings.CutPrefix(series, "tilelog_commit_phase_seconds_sum")
			if entryCount := computeIncrease(i, "tilelog_commit_phase_seconds_count"+labels); isPhase && entryCount > 0 {
				means = append(means, fmt.Sprintf("%s %.1f", strings.Split(labels, `"`)[1], 1e3*computeIncrease(i, series)/entryCount))
			}
		}
		if means != nil {
			fmt.Printf("mean ms on %s: %s\n", node.Name, strings.Join(means, ", "))
		}
	}
	slices.Sort(totals.latencies)
	getPercentile := func(percent int) time.Duration {
		return totals.latencies[len(totals.latencies)*percent/100].Round(100 * time.Microsecond)
	}
	fmt.Printf("%.0f entries/s, %.2f CPU µs/entry, %.2f cores, p50 %v, p99 %v, %d refused\n",
		count/elapsed.Seconds(), 1e6*totalSeconds/count, totalSeconds/elapsed.Seconds(), getPercentile(50), getPercentile(99), totals.refusedCount)
}
