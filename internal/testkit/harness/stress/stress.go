// Package stress measures a cluster under competing traffic, overload, stalls and
// TLS reconnections. Each scenario uses the first shard and prints its figures.
package stress

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
	"navarretrust.example/tilelog/internal/testkit/harness/scenario"
	"navarretrust.example/tilelog/internal/testkit/history"
	"navarretrust.example/tilelog/internal/testkit/load"
)

const (
	saturationConnections = 1536
	// attemptTimeout exceeds the 2 s in which a node must answer, so that late answers are measured.
	attemptTimeout = 5 * time.Second
)

// Benchmark is a ready cluster and the settings that all scenarios share.
type Benchmark struct {
	Cluster *harness.Cluster
	// NodeCPUs is empty, or has one taskset(1) list of cores for each node.
	NodeCPUs []string
	// Rate is that of new entries, and Duration the length of a measured phase.
	Rate     float64
	Duration time.Duration
	// ProfileFile, if set, receives the sequencer's CPU profile of the last measured phase.
	ProfileFile string
	Output      io.Writer

	clientTLS   *tls.Config
	corpusCount int
	// nodePrefix is a program, with its arguments, that runs each node's command.
	nodePrefix []string
}

// Run restarts each node on its cores, runs measure, and verifies every response.
func (b *Benchmark) Run(ctx context.Context, measure func(context.Context) error) error {
	if b.Duration < time.Second {
		return fmt.Errorf("duration is %v, expected at least 1s", b.Duration)
	}
	if len(b.NodeCPUs) > 0 && len(b.NodeCPUs) != len(b.Cluster.Nodes) {
		return fmt.Errorf("got %d lists of cores, expected one for each of %d nodes", len(b.NodeCPUs), len(b.Cluster.Nodes))
	}
	if len(b.NodeCPUs) > 0 || len(b.nodePrefix) > 0 {
		// A node sizes its queues by the cores and descriptors that it has at its start.
		if err := b.restartNodes(ctx); err != nil {
			return err
		}
	}
	if err := measure(ctx); err != nil {
		return err
	}
	records, err := filepath.Glob(filepath.Join(b.Cluster.Directory, "*.record"))
	if err != nil {
		return err
	}
	// Unlike in a fault test, a submission may end with a refusal.
	result, err := history.Verify(ctx, history.VerifyOptions{RecordFiles: records, Logs: b.Cluster.Target.Logs, TLS: b.clientTLS})
	if err = cmp.Or(err, result.Err()); err == nil {
		fmt.Fprintf(b.Output, "verified %d receipts, %d refusals, %d tile reads\n", result.Receipts, result.Refusals, result.TileReads)
	}
	return err
}

func (b *Benchmark) restartNodes(ctx context.Context) error {
	for _, node := range b.Cluster.Nodes {
		if err := node.Stop(ctx); err != nil {
			return err
		}
		if err := b.startNode(ctx, node); err != nil {
			return err
		}
	}
	return nil
}

// startNode starts node on its cores, and waits until all nodes are ready.
func (b *Benchmark) startNode(ctx context.Context, node *harness.Node) error {
	command := node.Command
	defer func() { node.Command = command }()
	node.Command = slices.Concat(b.nodePrefix, command)
	if len(b.NodeCPUs) > 0 {
		node.Command = append([]string{"taskset", "--cpu-list", b.NodeCPUs[slices.Index(b.Cluster.Nodes, node)]}, node.Command...)
	}
	if err := node.Start(); err != nil {
		return err
	}
	return harness.WaitUntilReady(ctx, b.Cluster.Nodes...)
}

// newWorkload returns an open loop of new entries at rate, without readers.
func (b *Benchmark) newWorkload(keyMix string, rate float64) load.Options {
	options := load.DefaultOptions()
	options.Target, options.Shards, options.TLS = b.Cluster.Target, []string{b.Cluster.Target.Logs[0].Name}, b.clientTLS
	options.KeyMix, options.Rate, options.Duration, options.AttemptTimeout = keyMix, rate, b.Duration, attemptTimeout
	options.DuplicateShare, options.TailingMonitors, options.Pollers, options.ProbeRate = 0, 0, 0, 1
	return options
}

// writeCorpus issues the new leaves of options beforehand.
func (b *Benchmark) writeCorpus(ctx context.Context, options *load.Options, leafCount int) error {
	b.corpusCount++
	options.CorpusFile = filepath.Join(b.Cluster.Directory, fmt.Sprintf("corpus-%d", b.corpusCount))
	return load.WriteCorpus(ctx, *options, leafCount)
}

// countLeaves returns the number of new leaves that an open loop needs, with a margin.
func countLeaves(options load.Options) int {
	return 256 + int(1.02*options.Rate*(1-options.DuplicateShare-options.InvalidShare)*options.Duration.Seconds())
}

// newSaturation returns a closed loop that ends after entryCount new entries.
func (b *Benchmark) newSaturation(ctx context.Context, keyMix string, entryCount int) (load.Options, error) {
	options := b.newWorkload(keyMix, 0)
	options.Connections, options.Duration = saturationConnections, 0
	err := b.writeCorpus(ctx, &options, entryCount)
	return options, err
}

// phase is the result of one workload, and what all nodes used meanwhile.
type phase struct {
	*load.Report
	process.Usage
}

func (p phase) computeMicrosecondsPerRequest() float64 {
	return 1e6 * p.CPUSeconds / float64(p.Submissions)
}

func (p phase) formatUsage() string {
	return fmt.Sprintf("servers %.1f cores, peak RSS %d MiB; client %.1f cores, send lag p99 %.0f ms",
		p.CPUSeconds/p.Seconds, p.PeakResidentBytes>>20, p.Generator.CPUSeconds/p.Seconds, p.Generator.SendLag.P99)
}

// runPhase runs options, and the concurrent actions from the start of its schedule.
func (b *Benchmark) runPhase(ctx context.Context, options load.Options, actions ...func(context.Context) error) (result phase, err error) {
	group, ctx := errgroup.WithContext(ctx)
	traffic, err := b.Cluster.StartLoad(ctx, options)
	if err != nil {
		return phase{}, err
	}
	for _, action := range actions {
		group.Go(func() error { return action(ctx) })
	}
	result.Usage, err = scenario.MeasureUsage(b.Cluster, func() (err error) {
		result.Report, err = traffic.Wait()
		return err
	})
	return result, errors.Join(err, group.Wait())
}

// saveProfile covers the first three quarters of a measured phase.
func (b *Benchmark) saveProfile(ctx context.Context) error {
	if b.ProfileFile == "" {
		return nil
	}
	node, err := harness.FindSequencer(ctx, b.Cluster.Nodes...)
	if err != nil {
		return err
	}
	url := fmt.Sprintf("%s/debug/pprof/profile?seconds=%d", node.AdminURL, max(1, int(0.75*b.Duration.Seconds())))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: status %d with body %.300q", url, response.StatusCode, profile)
	}
	return errors.Join(err, os.WriteFile(b.ProfileFile, profile, 0o600))
}

func formatLatency(latency load.Latency) string {
	return fmt.Sprintf("p50/p99/max %.0f/%.0f/%.0f ms", latency.P50, latency.P99, latency.Max)
}

// listP99 returns the p99 latency of the submissions scheduled in each second from offset on.
func listP99(summary load.Summary, offset time.Duration) (milliseconds []int) {
	for _, second := range summary.Series[min(int(offset.Seconds()), len(summary.Series)):] {
		if second.Latency.Max > 0 {
			milliseconds = append(milliseconds, int(second.Latency.P99))
		} else if second.Scheduled > 0 {
			milliseconds = append(milliseconds, -1) // No submission of this second got a receipt.
		}
	}
	return milliseconds
}
