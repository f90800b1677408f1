package read

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

// journal/overload.md explains these values.
const (
	recentSlots = 64
	bulkSlots   = 16
	// maxBulkPause guarantees bulkSlots/maxBulkPause = 1,333 tiles/s under any
	// load, less fetch time. 40 monitors at 4,500 entries/s need 703.
	maxBulkPause       = 12 * time.Millisecond
	maxConversionPause = 50 * time.Millisecond
	// pauseFactor converts the Go scheduler's delay into a slot's pause.
	pauseFactor = 16
	minPause    = time.Millisecond

	// maxQueueDelay and admission.HoldTimeout add up to less than the shortest timeout of
	// a known monitor, 10 s.
	maxQueueDelay = 6 * time.Second

	bandwidthBurstBytes = 4 << 20
)

// budget bounds the concurrency of one class of reads, and shares it fairly among
// clients. A slot covers producing a response and not sending it, so a stalled
// client holds none.
type budget struct {
	queue *admission.Queue
	// maxPause is 0, and the rest nil, for the class that is never slowed.
	maxPause   time.Duration
	bandwidth  *rate.Limiter
	congestion *admission.Congestion
}

// newBudgets returns the budgets of recent tiles, of older tiles that are served
// as stored, and of responses that cost milliseconds of CPU.
func newBudgets(congestion *admission.Congestion, bulkBytesPerSecond int) (recent, bulk, conversion *budget) {
	bandwidth := rate.NewLimiter(rate.Inf, bandwidthBurstBytes)
	if bulkBytesPerSecond > 0 {
		bandwidth = rate.NewLimiter(rate.Limit(bulkBytesPerSecond), bandwidthBurstBytes)
	}
	return &budget{queue: admission.NewQueue(recentSlots, maxQueueDelay)},
		&budget{admission.NewQueue(bulkSlots, maxQueueDelay), maxBulkPause, bandwidth, congestion},
		&budget{admission.NewQueue(max(1, runtime.GOMAXPROCS(0)/4), maxQueueDelay), maxConversionPause, bandwidth, congestion}
}

// runRequest extends q.deadline by the time in the queue. Under overload, every request
// would otherwise get its slot too late to finish.
func (b *budget) runRequest(q query, produce func(context.Context) (resource, error)) (result resource, err error) {
	enqueueTime := time.Now()
	if err := b.queue.Acquire(q.clientContext, 0, q.client); err != nil {
		return resource{}, err
	}
	defer func() {
		if pause := b.computePause(len(result.body)); pause >= minPause {
			time.AfterFunc(pause, b.queue.Release)
		} else {
			b.queue.Release()
		}
	}()
	// A disconnect must not free the slot while the work that it began continues.
	ctx, cancel := context.WithDeadline(context.Background(), q.deadline.Add(time.Since(enqueueTime)))
	defer cancel()
	return produce(ctx)
}

// computePause returns how long a slot stays unused after a response of length
// bytes. A yield returns at once while a processor is idle, so only CPU contention,
// delayed receipts and the bandwidth cap cause pauses.
func (b *budget) computePause(length int) time.Duration {
	if b.maxPause == 0 {
		return 0
	}
	start := time.Now()
	bandwidthPause := b.bandwidth.ReserveN(start, min(length, bandwidthBurstBytes)).DelayFrom(start)
	runtime.Gosched()
	return max(bandwidthPause, min(b.maxPause, max(pauseFactor*time.Since(start), b.congestion.GetExcessLatency())))
}
