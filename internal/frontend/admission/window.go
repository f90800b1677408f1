package admission

import (
	"context"
	"sync"
	"time"
)

// journal/flow-control.md explains these values.
const (
	minWindowSize = 16
	// idleWindowSize lets a path that has shown no congestion absorb a failover or a burst.
	idleWindowSize = 2048
	// targetLatency follows from the request's deadline, not from the path's best latency.
	// A smaller window cannot shorten a delay that other programs cause.
	targetLatency = HoldTimeout / 2
	// sampleWeight is the share of the window that one slow request determines.
	sampleWeight = 1.0 / 16
)

// Window limits the new entries in flight to what the whole path completes within a
// target latency, whichever processor, disk or link is the limit. The excess waits in
// the window's queue, where it has cost nothing yet and is shed by priority.
type Window struct {
	queue *Queue

	mutex         sync.Mutex
	size          float64
	inFlightCount int
}

// Credit is one admitted request.
type Credit struct {
	admittedAt time.Time
	// inFlightCount is that of the window at admittedAt, with this request.
	inFlightCount int
}

// NewWindow returns a window in which priority p waits for at most maxDelays[p].
func NewWindow(maxDelays ...time.Duration) *Window {
	return &Window{queue: NewQueue(idleWindowSize, maxDelays...), size: idleWindowSize}
}

// CheckBacklog returns the refusal that AcquireCredit would return without waiting.
func (w *Window) CheckBacklog(priority Priority, client Client) error {
	return w.queue.CheckBacklog(priority, client)
}

// AcquireCredit returns a credit, which the caller must release, or a refusal.
func (w *Window) AcquireCredit(ctx context.Context, priority Priority, client Client) (Credit, error) {
	if err := w.queue.Acquire(ctx, priority, client); err != nil {
		return Credit{}, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.inFlightCount++
	return Credit{admittedAt: time.Now(), inFlightCount: w.inFlightCount}, nil
}

// ReleaseCredit ends a request and resizes the window. It ignores the zero Credit.
func (w *Window) ReleaseCredit(credit Credit, isCommitted bool) {
	if credit.inFlightCount == 0 {
		return
	}
	w.mutex.Lock()
	w.inFlightCount--
	previousSize, ratio := int(w.size), float64(time.Since(credit.admittedAt))/float64(targetLatency)
	if ratio > 1 {
		// By Little's law, inFlightCount / ratio requests would have met the target.
		w.size = max(minWindowSize, w.size+sampleWeight*(float64(credit.inFlightCount)/ratio-w.size))
	} else if isCommitted && previousSize < max(idleWindowSize, 2*credit.inFlightCount) {
		w.size += 1 - ratio
	}
	addedCount := int(w.size) - previousSize
	w.mutex.Unlock()
	w.queue.addSlots(1 + addedCount)
}
