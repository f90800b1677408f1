package admission

import (
	"context"
	"sync"
	"time"
)

const (
	// targetLatency follows from the request's deadline. A smaller window cannot shorten
	// a delay that distance, slow disks or other programs cause.
	targetLatency = HoldTimeout / 2
	// minWindowSize is small because all shards on all nodes admit that many at the start of a flood.
	minWindowSize = 8
	// Many nodes divide sharedMinSize instead, down to largeClusterMinSize each. Their windows
	// would otherwise hold more than an overloaded cluster commits before the requests expire.
	sharedMinSize, largeClusterMinSize = 10 * minWindowSize, 2
	// Between distant sites, a window would double too slowly for a burst. It therefore has a
	// further credit for each distancePerCredit of a round trip.
	distancePerCredit = 500 * time.Microsecond
	// A commit has several fsyncs in series, so slow disks alone can exceed targetLatency. The part of
	// an fsync above normalDiskLatency counts as distance, diskDelayFactor times. Above maxDiskLatency, no commit is in time.
	normalDiskLatency, maxDiskLatency = 50 * time.Millisecond, 300 * time.Millisecond
	diskDelayFactor                   = 2
	// periodCount periods make up the target latency.
	periodCount = 16
	// An overloaded window has a waiter for every creditsPerWaiter credits.
	creditsPerWaiter = 2
)

// Window limits the new entries in flight to the number that the whole path has committed during the
// last target latency, plus a minimum. By Little's law they then take about that long, whichever
// processor, disk or link is the limit. While they take less, the size doubles with each commit. The
// excess waits in the window's queue, where it has cost little and is shed by priority.
type Window struct {
	// GetNodeCount returns the number of submit nodes. It may be replaced before the first call.
	GetNodeCount func() int
	// GetDiskLatency returns the duration of an fsync, without any queueing. It may be replaced likewise.
	GetDiskLatency func() time.Duration

	queue       *Queue
	getDistance func() time.Duration

	mutex sync.Mutex
	// size is the minimum plus commitCount, which is the sum of commitCounts.
	size, commitCount int
	// commitCounts is a ring. The element at periodIndex is for the period that began at periodTime.
	commitCounts           [periodCount]int
	periodIndex            int
	periodTime, commitTime time.Time
}

// NewWindow returns a window in which priority p waits for at most maxDelays[p]. getDistance
// returns the network's round trip between nodes, without any queueing.
func NewWindow(getDistance func() time.Duration, maxDelays ...time.Duration) *Window {
	return &Window{
		GetNodeCount: func() int { return 1 }, GetDiskLatency: func() time.Duration { return 0 },
		queue: NewQueue(0, maxDelays...), getDistance: getDistance,
	}
}

// getFixedDelay measures the delays that a smaller window cannot shorten.
func (w *Window) getFixedDelay() time.Duration {
	return w.getDistance() + diskDelayFactor*max(0, min(w.GetDiskLatency(), maxDiskLatency)-normalDiskLatency)
}

// CheckBacklog returns the refusal that AcquireCredit would return without waiting.
func (w *Window) CheckBacklog(priority Priority, client Client) error {
	return w.queue.CheckBacklog(priority, client)
}

// AcquireCredit takes a credit, which the caller must release, or returns a refusal.
func (w *Window) AcquireCredit(ctx context.Context, priority Priority, client Client) error {
	fixedDelay := w.getFixedDelay()
	w.mutex.Lock()
	w.updateSize(fixedDelay)
	w.mutex.Unlock()
	return w.queue.Acquire(ctx, priority, client)
}

// ReleaseCredit ends a request. Only then do commits expire, so the window keeps its size through a stall.
func (w *Window) ReleaseCredit(isCommitted bool) {
	fixedDelay := w.getFixedDelay()
	defer w.queue.Release()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now, period := time.Now(), targetLatency/periodCount
	elapsed := now.Sub(w.periodTime)
	for range min(int64(elapsed/period), periodCount) {
		w.periodIndex = (w.periodIndex + 1) % periodCount
		w.commitCount -= w.commitCounts[w.periodIndex]
		w.commitCounts[w.periodIndex] = 0
	}
	w.periodTime = now.Add(-elapsed % period)
	if isCommitted {
		w.commitCounts[w.periodIndex]++
		w.commitCount, w.commitTime = w.commitCount+1, now
	}
	w.updateSize(fixedDelay)
}

// IsCommitting distinguishes a window that a flood has filled from one that a stall has filled.
// It is false before a stall has kept a precertificate waiting long enough to be refused.
func (w *Window) IsCommitting() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return time.Since(w.commitTime) < targetLatency/2
}

// updateSize requires the mutex.
func (w *Window) updateSize(fixedDelay time.Duration) {
	minSize := min(max(largeClusterMinSize, sharedMinSize/max(1, w.GetNodeCount())), minWindowSize)
	if size := minSize + int(fixedDelay/distancePerCredit) + w.commitCount; size != w.size {
		w.queue.resize(size-w.size, size/creditsPerWaiter)
		w.size = size
	}
}
