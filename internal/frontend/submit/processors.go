package submit

import (
	"context"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

const (
	// yieldPeriod is the amount of signature work between yields. Precertificates and
	// committed entries use urgentYieldPeriod, or refusing other requests would starve them.
	yieldPeriod       = time.Millisecond
	urgentYieldPeriod = 10 * time.Millisecond
)

// The stages that need a processor. Signing comes first, because the other costs of its entries are spent.
const (
	stageSign admission.Priority = iota
	stageVerify
)

// processorQueue runs batches of signature work below the priority of all other goroutines,
// so that a backlog forms in the pipeline, where it is ordered and shed, and not in the Go
// scheduler or its poller, where it would delay heartbeats and commits.
type processorQueue struct {
	slots *admission.Queue
	// workSinceYield is in nanoseconds.
	workSinceYield atomic.Int64
}

type processorSlot struct {
	queue     *processorQueue
	startTime time.Time
}

func newProcessorQueue() *processorQueue {
	slotCount := runtime.GOMAXPROCS(0)
	if slotCount > 2 {
		// With every processor busy, the runtime polls the network only every 10 ms.
		slotCount--
	}
	const unlimitedDelay = time.Duration(math.MaxInt64)
	return &processorQueue{slots: admission.NewQueue(slotCount, unlimitedDelay, unlimitedDelay)}
}

// acquireSlot waits for a processor.
func (q *processorQueue) acquireSlot(stage admission.Priority) processorSlot {
	// Only a full queue refuses, and its batches must finish too.
	for q.slots.Acquire(context.Background(), stage, admission.Client{}) != nil {
		time.Sleep(yieldPeriod)
	}
	return processorSlot{q, time.Now()}
}

func (s processorSlot) release(isUrgent bool) {
	period := yieldPeriod
	if isUrgent {
		period = urgentYieldPeriod
	}
	if s.queue.workSinceYield.Add(int64(time.Since(s.startTime))) < int64(period) {
		s.queue.slots.Release()
		return
	}
	s.queue.workSinceYield.Store(0)
	// The slot stays taken until the connections that are now ready have been served. Its batch does not wait for that.
	go func() {
		admission.YieldToNetwork()
		s.queue.slots.Release()
	}()
}
