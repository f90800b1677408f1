package load

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
)

// maxPendingSubmissions bounds the client's memory. Beyond it the schedule
// waits, which the report shows as send lag.
const maxPendingSubmissions = 200_000

// scheduleSubmissions returns at the end of the schedule. Submissions that are
// still pending then are counted in pending.
func (r *run) scheduleSubmissions(ctx context.Context, pending *sync.WaitGroup, submit func(*submission)) {
	end := cmp.Or(r.options.Duration, math.MaxInt64/2)
	switch {
	case r.options.Connections > 0:
		r.runClosedLoop(ctx, end, pending, submit)
	case r.options.Rate > 0:
		r.runOpenLoop(ctx, end, pending, submit)
	default:
		r.sleepUntil(ctx, end)
	}
}

func (r *run) sleepUntil(ctx context.Context, offset time.Duration) bool {
	return wait.Sleep(ctx, offset-time.Since(r.start))
}

// runOpenLoop follows a Poisson process that does not depend on responses. A
// late submission keeps its scheduled time and is never skipped.
func (r *run) runOpenLoop(ctx context.Context, end time.Duration, pending *sync.WaitGroup, submit func(*submission)) {
	// Workers are reused because growing a new goroutine's stack is expensive.
	idleWorkers := make(chan *submission)
	defer close(idleWorkers)
	workerCount := 0
	random := rand.New(rand.NewPCG(r.options.Seed, 2))
	for steadySeconds := 0.0; ; steadySeconds += random.ExpFloat64() / r.options.Rate {
		seconds := applyRampUp(steadySeconds, r.options.RampUp.Seconds())
		if seconds >= end.Seconds() {
			break
		}
		next := r.workload.drawSubmission(ctx)
		if next == nil {
			return
		}
		next.scheduled = time.Duration(seconds * float64(time.Second))
		if !r.sleepUntil(ctx, next.scheduled) {
			return
		}
		select {
		case idleWorkers <- next:
			continue
		default:
		}
		if workerCount == cmp.Or(r.options.MaxPending, maxPendingSubmissions) {
			select {
			case idleWorkers <- next:
			case <-ctx.Done():
			}
			continue
		}
		workerCount++
		pending.Go(func() {
			submit(next)
			for later := range idleWorkers {
				submit(later)
			}
		})
	}
	r.sleepUntil(ctx, end)
}

// applyRampUp converts the time of an arrival at a constant rate to that at a rate that rises linearly for rampSeconds.
func applyRampUp(steadySeconds, rampSeconds float64) float64 {
	if steadySeconds < rampSeconds/2 {
		return math.Sqrt(2 * rampSeconds * steadySeconds)
	}
	return steadySeconds + rampSeconds/2
}

func (r *run) runClosedLoop(ctx context.Context, end time.Duration, pending *sync.WaitGroup, submit func(*submission)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for i := range r.options.Connections {
		pending.Go(func() {
			defer cancel()
			r.sleepUntil(ctx, r.options.RampUp/time.Duration(r.options.Connections)*time.Duration(i))
			for ctx.Err() == nil {
				next := r.workload.drawSubmission(ctx)
				if next == nil {
					return
				}
				next.scheduled = time.Since(r.start)
				submit(next)
			}
		})
	}
	r.sleepUntil(ctx, end)
}
