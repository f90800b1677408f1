package submit

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/admission"
)

// Priorities, from last shed to first shed. See journal/overload.md.
const (
	// priorityCommitted is the signature of a new entry, whose other costs are spent.
	priorityCommitted admission.Priority = iota
	priorityPrecertificate
	priorityCertificate
	priorityOld
	// priorityDuplicate also covers clients that mostly send invalid signatures.
	priorityDuplicate
)

const (
	// oldAge exceeds the 48 hours by which CAs may backdate NotBefore.
	oldAge = 49 * time.Hour

	maxSigningDelay = 400 * time.Millisecond
	memoryBytes     = 256 << 20
	// yieldPeriod is the amount of signature work between yields. The two highest
	// priorities use urgentYieldPeriod, or refusing other requests would starve them.
	yieldPeriod       = time.Millisecond
	urgentYieldPeriod = 10 * time.Millisecond
)

var (
	maxQueueDelays = [...]time.Duration{
		priorityCommitted:      maxSigningDelay,
		priorityPrecertificate: time.Second,
		priorityCertificate:    700 * time.Millisecond,
		priorityOld:            500 * time.Millisecond,
		priorityDuplicate:      maxSigningDelay,
	}
	memoryLimitPercents = [...]int{
		priorityPrecertificate: 100,
		priorityCertificate:    70,
		priorityOld:            50,
		priorityDuplicate:      40,
	}
)

// selectPriority takes the time since the certificate's NotBefore as age.
func selectPriority(isPrecertificate bool, age time.Duration, isClientSuspect bool) admission.Priority {
	switch {
	case isClientSuspect:
		return priorityDuplicate
	case age > oldAge:
		return priorityOld
	case isPrecertificate:
		return priorityPrecertificate
	}
	return priorityCertificate
}

// admitSubmission sheds a parsed request before it costs a lookup or a signature.
func (h *Handler) admitSubmission(reservation *admission.Reservation, priority admission.Priority, client admission.Client) error {
	if err := reservation.Grow(0, memoryLimitPercents[priority]); err != nil {
		return err
	}
	return h.processors.CheckBacklog(priority, client)
}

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
	queue := admission.NewQueue(slotCount, maxQueueDelays[:]...)
	queue.ShedEarly(priorityCertificate)
	return &processorQueue{Queue: queue}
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
