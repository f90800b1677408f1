package read

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	// Each class has its own slots, so that downloads of old tiles cannot delay reads of new ones.
	recentSlots = 64
	bulkSlots   = 16
	// maxBulkPause guarantees bulkSlots/maxBulkPause = 1,333 tiles/s under CPU
	// contention, less fetch time. 40 monitors at 4,500 entries/s need 703.
	maxBulkPause       = 12 * time.Millisecond
	maxConversionPause = 50 * time.Millisecond
	// Late receipts may mean a full link. They slow bulk reads down to congestedBytesPerSecond,
	// which is 400 data tiles of 200 KB, and leaves a third of 1 Gbit/s free.
	congestedBytesPerSecond = 80_000_000
	// pauseFactor converts the Go scheduler's delay into a slot's pause.
	pauseFactor = 16
	minPause    = time.Millisecond

	// maxQueueDelay and admission.HoldTimeout add up to less than the shortest timeout of
	// a known monitor, 10 s.
	maxQueueDelay = 6 * time.Second
	// maxResumeDelay bounds each wait of a response that has begun, and so cannot be refused.
	maxResumeDelay = 30 * time.Second

	bandwidthBurstBytes = 4 << 20
)

// A response reserves memory before it is produced, so that a full budget delays new
// requests instead of aborting responses in progress.
const (
	// budgetBytes is the memory of each class.
	budgetBytes = 64 << 20
	// MaxMemoryBytes is the sum of the four classes and the Handler's cache.
	MaxMemoryBytes = 4*budgetBytes + convertedCacheBytes

	// These are reserved before a page is produced. A response of one page then keeps only its length.
	issuerWorkingBytes     = 256 << 10
	tileWorkingBytes       = 2 * segment.PageBytes
	conversionWorkingBytes = 6 * segment.PageBytes
	// pagedWorkingBytes covers a page as stored, decompressed and compressed again, and the gzip state.
	pagedWorkingBytes = 4 * segment.PageBytes
)

const (
	resumedPriority admission.Priority = iota
	newPriority
)

var (
	maxDelays = []time.Duration{resumedPriority: maxResumeDelay, newPriority: maxQueueDelay}

	errResponseMemory = refusal.MemoryLimit.Errorf("the node is overloaded: responses in progress hold all the memory of this kind of read")
)

// budget bounds the concurrency and the memory of one class of reads, and shares them
// fairly among clients. A slot covers producing a response's first page and not sending
// it, so a stalled client holds none.
type budget struct {
	queue  *admission.Queue
	memory *semaphore.Weighted
	// memoryWaiterCount makes idle downloads release their memory.
	memoryWaiterCount atomic.Int64
	// maxPause is 0 for the class that is never slowed.
	maxPause time.Duration
	// pausePerByte gives a long response a limit above maxPause while receipts are late.
	pausePerByte time.Duration
	bandwidth    *rate.Limiter
	congestion   *admission.Congestion
}

// budgets are separate, so that no class delays another.
type budgets struct {
	// bulk has older tiles that are served as stored, conversion the responses that cost
	// milliseconds of CPU, and large all responses of several pages.
	recent, bulk, conversion, large *budget
}

func newBudgets(congestion *admission.Congestion, bulkBytesPerSecond int) budgets {
	bandwidth := rate.NewLimiter(rate.Inf, bandwidthBurstBytes)
	if bulkBytesPerSecond > 0 {
		bandwidth = rate.NewLimiter(rate.Limit(bulkBytesPerSecond), bandwidthBurstBytes)
	}
	newBudget := func(slotCount int, maxPause time.Duration) *budget {
		return &budget{
			queue: admission.NewQueue(slotCount, maxDelays...), memory: semaphore.NewWeighted(budgetBytes),
			maxPause: maxPause, bandwidth: bandwidth, congestion: congestion,
		}
	}
	processorSlots := max(1, runtime.GOMAXPROCS(0)/4)
	bulk := newBudget(bulkSlots, maxBulkPause)
	bulk.pausePerByte = bulkSlots * time.Second / congestedBytesPerSecond
	return budgets{
		recent: newBudget(recentSlots, 0), bulk: bulk,
		conversion: newBudget(processorSlots, maxConversionPause), large: newBudget(processorSlots, maxConversionPause),
	}
}

// acquire takes a slot and byteCount bytes of memory, or neither.
func (b *budget) acquire(q query, priority admission.Priority, byteCount int64) error {
	deadline := time.Now().Add(maxDelays[priority])
	if err := b.queue.Acquire(q.clientContext, priority, q.client); err != nil {
		return err
	}
	if byteCount == 0 || b.memory.TryAcquire(byteCount) {
		return nil
	}
	b.memoryWaiterCount.Add(1)
	defer b.memoryWaiterCount.Add(-1)
	ctx, cancel := context.WithDeadline(q.clientContext, deadline)
	defer cancel()
	if b.memory.Acquire(ctx, byteCount) != nil {
		b.queue.Release()
		return errResponseMemory
	}
	return nil
}

// releaseSlot follows the production of length bytes.
func (b *budget) releaseSlot(length int) {
	if pause := b.computePause(length); pause >= minPause {
		time.AfterFunc(pause, b.queue.Release)
	} else {
		b.queue.Release()
	}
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
	processorPause := min(b.maxPause, pauseFactor*time.Since(start))
	congestionPause := min(max(b.maxPause, time.Duration(length)*b.pausePerByte), b.congestion.GetExcessLatency())
	return max(bandwidthPause, processorPause, congestionPause)
}
