package worstday

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
	"navarretrust.example/tilelog/internal/testkit/load"
	"navarretrust.example/tilelog/internal/testkit/throughput"
)

// Options configures Run. Durations other than RoundTrip are whole seconds.
type Options struct {
	// Binary is any release of tilelog, and HarnessBinary runs the clients.
	Binary, HarnessBinary string
	Directory             string
	// With a CoresPerNode of zero, all processes share all cores.
	NodeCount, CoresPerNode, WriteSetSize int
	RoundTrip                             time.Duration
	HasHAProxy                            bool
	// Mirror has no Endpoint. Its server runs on the clients' cores.
	Mirror throughput.Mirror

	// Rate is the peak's submissions per second. A Capacity of zero is measured if the event requires it.
	Rate, Capacity                            float64
	TailingMonitors, ExtraMonitors, Downloads int
	// ClientFlags are additional flags of `throughput run`.
	ClientFlags []string

	// The load runs for Warmup and Before, during the fault, and for After. That is doubled after a node's return.
	Warmup, Before, After time.Duration
	// MaxFault, if positive, shortens the fault.
	MaxFault time.Duration
	// StartDelay is the clients' time to prepare.
	StartDelay  time.Duration
	HasTimeline bool

	sharesCores bool
}

// run is the state of one call of Run.
type run struct {
	Options
	event   Event
	cluster *cluster
}

// Run measures event on a new cluster, and prints the figures. A missed goal is no error, but a failed verification is.
// It requires a process that sites.IsolateCommand has started, and can be called only once in it.
func Run(ctx context.Context, event Event, options Options, output io.Writer) error {
	if options.Before <= load.ReceiptDeadline || options.After <= 0 || options.MaxFault%time.Second != 0 {
		return fmt.Errorf("the times before, of and after the fault are %v, %v and %v, expected whole seconds, over %v before it and some after it",
			options.Before, options.MaxFault, options.After, load.ReceiptDeadline)
	}
	if event.adjust != nil {
		event.adjust(&options)
	}
	if !event.isOverload {
		options.Capacity = 0
	}
	if event.isReturn {
		options.After *= 2
	}
	if options.MaxFault > 0 {
		event.duration = min(event.duration, options.MaxFault)
	}
	group, err := process.NewGroup()
	if err != nil {
		return err
	}
	defer group.Close()
	r := &run{Options: options, event: event}
	if r.cluster, err = startCluster(ctx, group, options, event.hasDiskFault); err != nil {
		return err
	}
	if err := r.prepareCluster(ctx); err != nil {
		return err
	}
	return r.measureEvent(ctx, output)
}

func (r *run) prepareCluster(ctx context.Context) (err error) {
	if r.HasHAProxy {
		if err := r.cluster.startHAProxy(ctx); err != nil {
			return err
		}
	}
	if r.event.victims == siteRole {
		current, err := r.waitForRoles(ctx)
		if err != nil {
			return err
		}
		return r.cluster.moveToLargestSite(ctx, current)
	}
	if r.event.isOverload && r.Capacity == 0 {
		r.Capacity, err = r.measureCapacity(ctx)
	}
	return err
}

func (r *run) waitForRoles(ctx context.Context) (current roles, err error) {
	err = harness.WaitUntil(ctx, func() (err error) {
		current, err = r.cluster.readRoles(ctx)
		return err
	})
	return current, err
}

func (r *run) planLoadStart() time.Time { return time.Now().Add(r.StartDelay).Round(time.Second) }

func (r *run) measureEvent(ctx context.Context, output io.Writer) error {
	start := r.planLoadStart().Add(r.Warmup)
	period := Period{Name: r.event.Name, Start: start.Add(r.Before)}
	period.End = period.Start.Add(r.event.duration)
	end := period.End.Add(r.After)
	clients, err := r.startClients(ctx, r.planPeak(), start, r.Warmup, end.Sub(start))
	if err != nil {
		return err
	}
	peakClientCount := len(clients)
	if r.event.traffic != nil {
		added, err := r.startClients(ctx, r.event.traffic(r), period.Start, 0, r.event.duration, "--no-metrics", fmt.Sprint("--verify-time=", end.Add(load.ReceiptDeadline).Unix()))
		if err != nil {
			return err
		}
		clients = append(clients, added...)
	}
	current, err := r.injectFault(ctx, &period)
	if err != nil {
		return err
	}
	results, err := r.collectResults(ctx, clients)
	if err != nil {
		return err
	}
	if r.event.isOverload {
		peakClientCount = len(results)
	}
	err = Report{Periods: []Period{period}, Capacity: r.Capacity, HasTimeline: r.HasTimeline}.Write(output, results[:peakClientCount])
	if competitors := results[peakClientCount:]; len(competitors) > 0 {
		verdict, failure := throughput.CombineVerdicts(competitors)
		fmt.Fprintf(output, "  Competing traffic. %s\n  Competing traffic. %s\n", describeClients(competitors), verdict)
		err = errors.Join(err, failure)
	}
	fmt.Fprintf(output, "  At the start, %s: %v. Network: %v, in %.1f CPU seconds\n",
		period.Start.UTC().Format(time.TimeOnly), current, r.cluster.network.Delay, load.MeasureCPU().Seconds())
	fmt.Fprint(output, r.cluster.mirror.DescribeRequests(ctx))
	if exited := r.cluster.selectNodes(func(candidate *node) bool { return !candidate.process.IsAlive() }); len(exited) > 0 {
		err = errors.Join(err, fmt.Errorf("the nodes %v have exited", exited))
	}
	return err
}

// injectFault returns at the end of period, and sets its excluded nodes.
func (r *run) injectFault(ctx context.Context, period *Period) (current roles, err error) {
	if r.event.hasSnapshot {
		wait.Sleep(ctx, time.Until(period.Start.Add(-r.Before-r.Warmup/2)))
	} else {
		wait.Sleep(ctx, time.Until(period.Start.Add(-time.Second)))
	}
	if current, err = r.waitForRoles(ctx); err != nil {
		return current, err
	}
	victims, err := r.cluster.selectVictims(r.event.victims, current)
	if err == nil && r.event.hasSnapshot {
		err = applyToNodes(victims, takeSnapshot)
	}
	if err != nil || r.event.fault == nil {
		return current, err
	}
	if !slices.Equal(victims, r.cluster.nodes) {
		for _, victim := range victims {
			period.Excluded = append(period.Excluded, victim.String())
		}
	}
	// If the nodes were slow to tell their roles, the time after the fault is shorter.
	for time.Now().After(period.Start) {
		period.Start, period.End = period.Start.Add(time.Second), period.End.Add(time.Second)
	}
	wait.Sleep(ctx, time.Until(period.Start))
	repair, err := r.event.fault(ctx, r.cluster, victims)
	if err != nil {
		return current, err
	}
	wait.Sleep(ctx, time.Until(period.End))
	return current, repair()
}

func takeSnapshot(victim *node) (err error) {
	if err := victim.process.Pause(); err != nil {
		return err
	}
	victim.snapshot, err = disk.TakeSnapshot(victim.DataDirectory)
	return errors.Join(err, victim.process.Resume())
}
