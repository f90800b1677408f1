package read

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	// Each class has its own slots, so that downloads of old tiles cannot delay reads of new ones.
	recentSlots = 64
	bulkSlots   = 16
	// minEntryCount is the scheduler's cost of a response with few entries, or none.
	minEntryCount = 32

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
	// MaxMemoryBytes is the sum of the four classes, the Handler's cache and its batches.
	MaxMemoryBytes = 4*budgetBytes + convertedCacheBytes + batchMemoryBytes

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
	scheduler         *scheduler.Scheduler
	// bandwidth is nil unless the operator has capped this class.
	bandwidth *rate.Limiter
}

// flow is one of the scheduler's clients. Behind a shared address, downloads then cannot delay recent tiles.
type flow struct {
	client admission.Client
	budget *budget
}

// budgets are separate, so that no class delays another.
type budgets struct {
	// bulk has older tiles that are served as stored, conversion the responses that cost
	// milliseconds of CPU, and large all responses of several pages.
	recent, bulk, conversion, large *budget
}

func newBudgets(nodeScheduler *scheduler.Scheduler, bulkBytesPerSecond int) budgets {
	var bulkBandwidth *rate.Limiter
	if bulkBytesPerSecond > 0 {
		bulkBandwidth = rate.NewLimiter(rate.Limit(bulkBytesPerSecond), bandwidthBurstBytes)
	}
	newBudget := func(slotCount int, bandwidth *rate.Limiter) *budget {
		return &budget{
			queue: admission.NewQueue(slotCount, maxDelays...), memory: semaphore.NewWeighted(budgetBytes),
			scheduler: nodeScheduler, bandwidth: bandwidth,
		}
	}
	processorCount := runtime.GOMAXPROCS(0)
	return budgets{
		recent: newBudget(recentSlots, nil), bulk: newBudget(bulkSlots, bulkBandwidth),
		conversion: newBudget(processorCount, bulkBandwidth), large: newBudget(max(1, processorCount/4), bulkBandwidth),
	}
}

// waitForTurn returns once the scheduler permits a page of entryCount entries, or refuses after timeout.
func (b *budget) waitForTurn(q query, entryCount int, timeout time.Duration) error {
	if !b.scheduler.WaitForClientTurn(q.clientContext, scheduler.Reads, flow{q.client, b}, max(entryCount, minEntryCount), timeout) {
		return admission.ErrQueueDelay
	}
	return nil
}

// acquire waits for the scheduler, and then takes a slot and byteCount bytes of memory, or neither.
func (b *budget) acquire(q query, priority admission.Priority, entryCount int, byteCount int64) error {
	deadline := time.Now().Add(maxDelays[priority])
	if err := b.waitForTurn(q, entryCount, maxDelays[priority]); err != nil {
		return err
	}
	if err := b.acquireSlot(q, priority, deadline); err != nil {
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

// acquireSlot ends at deadline. The queue's own timeout suffices unless the scheduler has used part of the time.
func (b *budget) acquireSlot(q query, priority admission.Priority, deadline time.Time) error {
	ctx := q.clientContext
	if time.Until(deadline) < maxDelays[priority]-time.Millisecond {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	return b.queue.Acquire(ctx, priority, q.client)
}

// releaseSlot follows the production of length bytes.
func (b *budget) releaseSlot(length int) {
	if pause := b.computePause(length); pause > 0 {
		time.AfterFunc(pause, b.queue.Release)
	} else {
		b.queue.Release()
	}
}

// computePause returns the wait that the bandwidth cap requires after a page of length bytes.
func (b *budget) computePause(length int) time.Duration {
	if b.bandwidth == nil {
		return 0
	}
	return b.bandwidth.ReserveN(time.Now(), min(length, bandwidthBurstBytes)).Delay()
}
