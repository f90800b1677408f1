package throughput

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/operator/dev"
	"navarretrust.example/tilelog/internal/testkit/history"
	"navarretrust.example/tilelog/internal/testkit/load"
)

// stepPause lets every client end one step and prepare the next.
const stepPause = 3 * time.Second

// Options configures Run. All clients of one measurement differ only in ClientIndex.
type Options struct {
	Steps []Step
	// Each step has a Warmup, in whose first half the load rises, and is then measured for Duration. Both are whole seconds.
	Warmup, Duration time.Duration
	// Workload is the traffic of all clients together, without a target, rate or duration.
	Workload                 load.Options
	ClientIndex, ClientCount int
	// StartTime is when the first step starts. It is required with several clients.
	StartTime time.Time
	// VerificationTime, if it is later, delays the check, whose downloads would disturb another measurement.
	VerificationTime time.Time
	// Directory receives the records. ProfileDirectory, if set, receives a CPU profile for each step and node.
	Directory, ProfileDirectory   string
	SkipVerification, SkipMetrics bool
	Progress                      io.Writer

	beforeVerification func() error
}

func (options *Options) checkRanges() error {
	switch {
	case options.ClientIndex < 0 || options.ClientIndex >= options.ClientCount:
		return fmt.Errorf("client index is %d, expected at least 0 and less than the client count %d", options.ClientIndex, options.ClientCount)
	case options.ClientCount > 1 && options.StartTime.IsZero():
		return fmt.Errorf("%d clients need a common start time", options.ClientCount)
	case options.Warmup < 0 || options.Duration <= 0 || options.Warmup%time.Second != 0 || options.Duration%time.Second != 0:
		return fmt.Errorf("warm-up is %v and duration is %v, expected whole seconds and a positive duration", options.Warmup, options.Duration)
	}
	for _, step := range options.Steps {
		if (step.Rate > 0) == (step.Connections >= options.ClientCount) {
			return fmt.Errorf("a step has rate %g and %d connections, expected a positive rate or a connection for each client", step.Rate, step.Connections)
		}
	}
	return nil
}

// Run sends this client's share of each step, and then checks its records against the log. Client 0 also observes the nodes.
func Run(ctx context.Context, cluster *Cluster, options Options) (*Result, error) {
	if err := options.checkRanges(); err != nil {
		return nil, err
	}
	if err := cluster.waitForStatus(ctx, cluster.checkWritable); err != nil {
		return nil, err
	}
	result := &Result{ClientIndex: options.ClientIndex, ClientCount: options.ClientCount}
	var recordFiles []string
	for index := range options.Steps {
		workload := options.buildWorkload(cluster, index)
		step, err := runStep(ctx, cluster, &options, index, workload)
		if err != nil {
			return nil, fmt.Errorf("step %d: %w", index+1, err)
		}
		result.Steps, recordFiles = append(result.Steps, *step), append(recordFiles, workload.RecordFile)
	}
	if options.SkipVerification {
		return result, nil
	}
	if options.beforeVerification != nil {
		if err := options.beforeVerification(); err != nil {
			return nil, err
		}
	}
	if options.ClientCount > 1 {
		// The check's downloads must not slow down another client's drain.
		wait.Sleep(ctx, time.Until(options.getStepStart(len(options.Steps)))-stepPause)
	}
	wait.Sleep(ctx, time.Until(options.VerificationTime))
	start := time.Now()
	checked, err := history.Verify(ctx, history.VerifyOptions{
		RecordFiles: recordFiles, TLS: cluster.tls, SkipsEarlierEntries: true, TemporaryDirectory: options.Directory,
	})
	result.Verdict = &Verdict{Receipts: checked.Receipts, LongestWriteGap: checked.LongestWriteGap.Seconds, Seconds: time.Since(start).Seconds()}
	if err = errors.Join(err, checked.Err()); err != nil {
		result.Verdict.Failure = err.Error()
	}
	return result, nil
}

func (options *Options) getStepStart(index int) time.Time {
	return options.StartTime.Add(time.Duration(index) * (options.Warmup + options.Duration + options.Workload.DrainTimeout + stepPause))
}

// buildWorkload returns this client's share of a step.
func (options *Options) buildWorkload(cluster *Cluster, index int) load.Options {
	workload, step := options.Workload, options.Steps[index]
	workload.Target, workload.TLS, workload.Progress = cluster.target, cluster.tls, options.Progress
	workload.RecordFile = filepath.Join(options.Directory, fmt.Sprintf("step-%d.history", index+1))
	workload.RampUp, workload.Duration = options.Warmup/2, options.Warmup+options.Duration
	workload.Rate, workload.Connections = step.Rate/float64(options.ClientCount), step.Connections
	workload.ProbeRate /= float64(options.ClientCount)
	for _, count := range []*int{&workload.Connections, &workload.TailingMonitors, &workload.BulkMonitors, &workload.Pollers, &workload.StalledConnections} {
		*count = (*count + options.ClientIndex) / options.ClientCount
	}
	workload.Instances = (workload.Instances + options.ClientCount - 1) / options.ClientCount
	if workload.Seed != 0 {
		workload.Seed += uint64(options.ClientIndex) // Equal seeds would make arrivals simultaneous.
	}
	// A single client needs no pauses.
	if index == 0 || options.ClientCount > 1 {
		workload.StartTime = options.getStepStart(index)
	}
	return workload
}

func runStep(ctx context.Context, cluster *Cluster, options *Options, index int, workload load.Options) (*StepResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	step := &StepResult{Step: options.Steps[index]}
	var observers errgroup.Group
	workload.OnStart = func(start time.Time) {
		if step.Start = start.Add(options.Warmup); options.ClientIndex > 0 || options.SkipMetrics {
			return
		}
		step.Nodes = make([]NodeResult, len(cluster.nodes))
		step.Timeline = newTimeline(step.Start, options.Duration)
		observers.Go(func() error {
			step.Timeline.followRoles(ctx, cluster.nodes)
			return nil
		})
		for i, node := range cluster.nodes {
			observers.Go(func() error {
				step.Nodes[i] = observeNode(ctx, node, step.Timeline)
				return nil
			})
			if options.ProfileDirectory != "" {
				path := filepath.Join(options.ProfileDirectory, fmt.Sprintf("step-%d-%s.pprof", index+1, node.Name))
				observers.Go(func() error { return saveProfile(ctx, node, step.Start, options.Duration, path) })
			}
		}
	}
	report, err := load.Run(ctx, workload)
	if err != nil {
		cancel()
	}
	if profileErr := observers.Wait(); profileErr != nil && options.Progress != nil {
		fmt.Fprintln(options.Progress, "a profile is missing:", profileErr)
	}
	if err != nil || ctx.Err() != nil {
		return nil, errors.Join(err, ctx.Err())
	}
	firstSecond := int(options.Warmup / time.Second)
	encode := func(summary load.Summary) []load.EncodedSecond {
		return summary.EncodeSeries(firstSecond, int(options.Duration/time.Second))
	}
	step.Series, step.Precertificates = encode(report.Summary), encode(report.Classes["precertificate"])
	step.Endpoints, step.WriteGaps = map[string][]load.EncodedSecond{}, report.WriteGaps
	for name, summary := range report.Endpoints {
		step.Endpoints[name] = encode(summary)
	}
	step.Submissions, step.FinalErrors, step.Unanswered, step.TransportErrors = report.Submissions, report.FinalErrors, report.Unanswered, report.TransportErrors
	step.Tailing, step.Bulk, step.Generator = report.Readers["tailing"], report.Readers["bulk"], report.Generator
	return step, nil
}

func saveProfile(ctx context.Context, node dev.ManifestNode, start time.Time, duration time.Duration, path string) error {
	wait.Sleep(ctx, time.Until(start))
	profile, err := fetchBody(ctx, fmt.Sprintf("%s/debug/pprof/profile?seconds=%.0f", node.AdminURL, duration.Seconds()), duration+adminTimeout)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return os.WriteFile(path, profile, 0o600)
}
