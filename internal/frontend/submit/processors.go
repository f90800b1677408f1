package submit

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

const (
	// yieldPeriod is the amount of signature work between yields. The two highest
	// priorities use urgentYieldPeriod, or refusing other requests would starve them.
	yieldPeriod       = time.Millisecond
	urgentYieldPeriod = 10 * time.Millisecond
)

// processorQueue runs signature work below the priority of all other goroutines,
// so that a backlog forms here, where it is ordered and shed, and not in the Go
// scheduler or its poller, where it would delay heartbeats and commits.
type processorQueue struct {
	*admission.Queue
	// workSinceYield is in nanoseconds.
	workSinceYield atomic.Int64
}

func newProcessorQueue() *processorQueue {
	slotCount := runtime.GOMAXPROCS(0)
	if slotCount > 2 {
		// With every processor busy, the runtime polls the network only every 10 ms.
		slotCount--
	}
	return &processorQueue{Queue: admission.NewQueue(slotCount, maxQueueDelays[:]...)}
}

func (q *processorQueue) runWork(ctx context.Context, priority admission.Priority, client admission.Client, work func() error) error {
	if err := q.Acquire(ctx, priority, client); err != nil {
		return err
	}
	defer q.Release()
	start := time.Now()
	err := work()
	period := yieldPeriod
	if priority <= priorityPrecertificate {
		period = urgentYieldPeriod
	}
	if q.workSinceYield.Add(int64(time.Since(start))) >= int64(period) {
		q.workSinceYield.Store(0)
		// The slot stays taken until the connections that are now ready have been served.
		admission.YieldToNetwork()
	}
	return err
}
