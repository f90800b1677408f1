package admission

import (
	"context"
	"sync"
	"time"
)

const (
	// targetLatency follows from the request's deadline, not from the path's best latency.
	// A smaller window cannot shorten a delay that distance or other programs cause.
	targetLatency = HoldTimeout / 2
	// minWindowSize is small because all shards on all nodes admit that many at the start of a flood.
	minWindowSize = 8
	// Between distant sites, a window would double too slowly for a burst. A commit that has met no
	// queue therefore earns a further credit for each latencyPerCredit that it took.
	latencyPerCredit = 10 * time.Millisecond
	// periodCount periods make up targetLatency.
	periodCount = 16
	// An overloaded window has a waiter for every creditsPerWaiter credits.
	creditsPerWaiter = 4
)

// Window limits the new entries in flight to the number that the whole path has committed during the
// last targetLatency, plus minWindowSize. By Little's law they then take about that long, whichever
// processor, disk or link is the limit. While they take less, the size doubles with each commit. The
// excess waits in the window's queue, where it has cost little and is shed by priority.
type Window struct {
	queue     *Queue
	startTime time.Time

	mutex sync.Mutex
	// size is minWindowSize plus the sum of creditCounts.
	size int
	// creditCounts is a ring of the earned credits, whose newest element is for the period with index period.
	creditCounts [periodCount]int
	// minLatency is that of all commits so far, or targetLatency if it is lower.
	minLatency time.Duration
	period     int64
}

// Credit is one admitted request.
type Credit struct{ admissionTime time.Time }

// NewWindow returns a window in which priority p waits for at most maxDelays[p].
func NewWindow(maxDelays ...time.Duration) *Window {
	return &Window{queue: NewQueue(minWindowSize, maxDelays...), startTime: time.Now(), size: minWindowSize, minLatency: targetLatency}
}

// CheckBacklog returns the refusal that AcquireCredit would return without waiting.
func (w *Window) CheckBacklog(priority Priority, client Client) error {
	return w.queue.CheckBacklog(priority, client)
}

// AcquireCredit takes a credit, which the caller must release, or returns a refusal.
func (w *Window) AcquireCredit(ctx context.Context, priority Priority, client Client) (Credit, error) {
	if err := w.queue.Acquire(ctx, priority, client); err != nil {
		return Credit{}, err
	}
	return Credit{admissionTime: time.Now()}, nil
}

// ReleaseCredit ends a request. It ignores the zero Credit.
func (w *Window) ReleaseCredit(credit Credit, isCommitted bool) {
	if credit != (Credit{}) {
		w.updateSize(credit, isCommitted)
		w.queue.Release()
	}
}

// updateSize runs only when a request ends, so the window keeps its size through a stall.
func (w *Window) updateSize(credit Credit, isCommitted bool) {
	w.mutex.Lock()
	now, previousSize := time.Now(), w.size
	period := int64(now.Sub(w.startTime) / (targetLatency / periodCount))
	for w.period = max(w.period, period-periodCount); w.period < period; {
		w.period++
		w.size -= w.creditCounts[w.period%periodCount]
		w.creditCounts[w.period%periodCount] = 0
	}
	if isCommitted {
		latency, creditCount := now.Sub(credit.admissionTime), 1
		if w.minLatency = min(w.minLatency, latency); latency <= w.minLatency*5/4 {
			creditCount += int(w.minLatency / latencyPerCredit)
		}
		w.creditCounts[period%periodCount] += creditCount
		w.size += creditCount
	}
	size := w.size
	w.mutex.Unlock()
	if size != previousSize {
		w.queue.resize(size-previousSize, size/creditsPerWaiter)
	}
}
