// Package load generates and measures traffic for any static-ct-api log. It
// shares no tree or protocol code with the server.
package load

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/descriptors"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/testkit/history"
)

// recordQueueLength lets submissions continue through a disk stall of some seconds.
const recordQueueLength = 1 << 16

// run is the state of one call of Run.
type run struct {
	options Options
	// logs are the selected logs in Zipf rank order.
	logs    []history.Log
	issuers []issuer
	start   time.Time

	// readWeights is nil unless the run follows weights.
	submitWeights, readWeights weights

	workload        *workload
	statistics      *statistics
	events          chan *history.Event // nil without a record
	submitClient    *client
	readClient      *client
	backoffs        []backoff // of each CA instance
	digests         *digestCache
	probeLimiter    *rate.Limiter
	probeCount      atomic.Int64
	stalledCount    atomic.Int64
	connectionCount atomic.Int64
	// background counts readers, probes, stalled connections and the progress display.
	background sync.WaitGroup
}

// Run sends traffic until options.Duration has passed or ctx ends, waits for
// pending submissions, completes the record and returns the report. The end of
// ctx is a clean stop, not an error.
func Run(ctx context.Context, options Options) (*Report, error) {
	r, err := newRun(options)
	if err == nil {
		err = checkEndpoints(r.logs)
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A failure of the leaf supply or of the record ends the run.
	group, ctx := errgroup.WithContext(ctx)
	descriptors.GrowTable(maxPendingSubmissions)
	r.startWeightPolls(ctx)
	r.workload = r.startWorkload(ctx, group)
	wait.Sleep(ctx, time.Until(options.StartTime))
	r.start = time.Now()
	if err := r.startRecorder(ctx, group); err != nil {
		cancel()
		return nil, errors.Join(err, group.Wait())
	}
	if options.OnStart != nil {
		options.OnStart(r.start)
	}
	report := r.sendTraffic(ctx)
	cancel()
	if r.events != nil {
		close(r.events)
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return report, nil
}

func (r *run) startRecorder(ctx context.Context, group *errgroup.Group) error {
	// A run that failed while preparing leaves no record behind.
	if r.options.RecordFile == "" || !errors.Is(context.Cause(ctx), ctx.Err()) {
		return nil
	}
	record, err := history.CreateRecord(r.options.RecordFile, history.Header{Start: r.start, Logs: r.logs})
	if err != nil {
		return fmt.Errorf("create record: %w", err)
	}
	r.events = make(chan *history.Event, recordQueueLength)
	group.Go(func() error {
		for event := range r.events {
			if record.Write(*event) != nil {
				break
			}
		}
		// After a write failure, senders must not block while the run stops.
		group.Go(func() error {
			for range r.events {
				continue
			}
			return nil
		})
		return record.Close()
	})
	return nil
}

func (r *run) recordEvent(event *history.Event) {
	if r.events != nil {
		r.events <- event
	}
}

func (r *run) sendTraffic(ctx context.Context) *Report {
	initialCPU := MeasureCPU()
	// scheduleContext ends new submissions; drainContext ends everything else.
	scheduleContext, stopSchedule := context.WithCancel(ctx)
	defer stopSchedule()
	drainContext, stopDrain := context.WithCancel(context.WithoutCancel(ctx))
	defer stopDrain()
	r.submitClient, r.readClient = r.newClient(drainContext, r.options.Instances), r.newClient(drainContext, 0)
	r.submitClient.onConnect = func() { r.statistics.addConnection(time.Since(r.start)) }

	r.startReaders(scheduleContext)
	for i := range r.options.StalledConnections {
		r.background.Go(func() { r.keepConnectionStalled(scheduleContext, i) })
	}
	if r.options.Progress != nil {
		r.background.Go(func() { r.showProgress(drainContext) })
	}
	var submissions sync.WaitGroup
	submissions.Go(func() {
		defer stopSchedule()
		r.scheduleSubmissions(scheduleContext, &submissions, func(s *submission) { r.submit(drainContext, s) })
	})
	<-scheduleContext.Done()
	length := time.Since(r.start)
	r.statistics.endSchedule(length)
	defer time.AfterFunc(r.options.DrainTimeout, stopDrain).Stop()
	submissions.Wait()
	r.readFinalCheckpoints(drainContext)
	stopDrain()
	r.background.Wait()
	return r.buildReport(length, MeasureCPU()-initialCPU)
}

// TuneGarbageCollector trades memory for speed in a process that is dedicated to Run, unless GOGC is set. Each collection
// scans the stack of every pending submission, so by default a backlog slows the client down and thereby grows.
func TuneGarbageCollector() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
}

// MeasureCPU returns the CPU time of this process.
func MeasureCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
