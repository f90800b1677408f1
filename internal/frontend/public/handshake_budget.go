package public

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

const (
	// handshakeProcessorShare is what handshakes get of processors that have other work.
	handshakeProcessorShare = 0.05
	// handshakeBurst is for how long an unused share accumulates.
	handshakeBurst = 100 * time.Millisecond
	// An address opens no further connection while its waiting handshakes would take over maxHandshakeBacklog,
	// at its rate of turns in the last backlogInterval. Even a waiting connection costs as much as a receipt.
	maxHandshakeBacklog, backlogInterval = time.Second, 50 * time.Millisecond
	// minBacklogCount handshakes of an address may always wait.
	minBacklogCount = 64
	// A step is charged estimatedStepDuration in advance, and its measured duration in the end. One that exceeds
	// maxStepDuration, which covers a signature with RSA-4096, has been preempted.
	estimatedStepDuration, maxStepDuration = 200 * time.Microsecond, 5 * time.Millisecond
)

// handshakeBudget gives the steps of TLS handshakes a share of the CPU time, from a token bucket, and the time in which
// a processor has nothing else to do. A larger share would sustain an overload, in which clients open a connection for
// each request. Addresses take turns. An address first continues its started handshakes, and then starts the newest,
// whose client has the most time left. See journal/connections.md.
type handshakeBudget struct {
	// waitForProcessor returns once all work that was ready at its call has begun.
	waitForProcessor func()
	setPassShares    func(dropCause, passShares)
	// processorCount is the CPU time that each second adds.
	processorCount float64
	// idleCredit is the CPU time of the steps that follow each waitForProcessor: a usual step for each processor.
	idleCredit time.Duration

	mutex sync.Mutex
	// credit is negative after steps that exceeded their estimate.
	credit     time.Duration
	refillTime time.Time
	// meanStepDuration is a moving mean of the charged steps.
	meanStepDuration time.Duration
	// rotation lists the values of queues in service order.
	rotation     list.List
	queues       map[admission.Client]*handshakeQueue
	waitingCount atomic.Int64
	// isDispatching holds while rotation is not empty, and dispatchTurns runs.
	isDispatching     bool
	intervalStartTime time.Time
}

// handshakeQueue exists only while its address has a waiter.
type handshakeQueue struct {
	source            admission.Client
	position          *list.Element
	started, starting list.List
	// isExempt is for a trusted proxy, which needs new connections for its health checks.
	isExempt bool
	// startCount covers the current backlogInterval.
	startCount int
}

type handshakeWaiter struct {
	granted     chan struct{}
	arrivalTime time.Time
	// isCharged is false for a turn in idle time. It is final once granted is closed.
	isCharged bool
	queue     *handshakeQueue
	list      *list.List
	// position is nil once the waiter has left list.
	position *list.Element
}

func newHandshakeBudget(processorCount int) *handshakeBudget {
	return &handshakeBudget{
		waitForProcessor: admission.YieldToNetwork, processorCount: handshakeProcessorShare * float64(processorCount),
		idleCredit: time.Duration(processorCount) * estimatedStepDuration, meanStepDuration: estimatedStepDuration,
		queues: map[admission.Client]*handshakeQueue{},
	}
}

// requestTurn returns nil if the step may begin at once. Otherwise the caller must call waitForTurn.
func (b *handshakeBudget) requestTurn(source admission.Client, hasStarted, isExempt bool) *handshakeWaiter {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refill()
	b.grantTurns()
	if b.credit > 0 {
		b.credit -= estimatedStepDuration
		return nil
	}
	queue := b.queues[source]
	if queue == nil {
		queue = &handshakeQueue{source: source, isExempt: isExempt}
		queue.position = b.rotation.PushBack(queue)
		b.queues[source] = queue
	}
	waiter := &handshakeWaiter{granted: make(chan struct{}), arrivalTime: b.refillTime, queue: queue, list: &queue.starting}
	if hasStarted {
		waiter.list = &queue.started
	}
	waiter.position = waiter.list.PushFront(waiter)
	b.waitingCount.Add(1)
	if !b.isDispatching {
		b.isDispatching, b.intervalStartTime = true, b.refillTime
		go b.dispatchTurns()
	}
	return waiter
}

// waitForTurn reports false if ctx ends first.
func (b *handshakeBudget) waitForTurn(ctx context.Context, waiter *handshakeWaiter) bool {
	select {
	case <-waiter.granted:
		return true
	case <-ctx.Done():
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	isGranted := waiter.position == nil
	if !isGranted {
		b.removeWaiter(waiter)
	}
	return isGranted
}

// chargeStep replaces the estimate of a charged step.
func (b *handshakeBudget) chargeStep(duration time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	duration = min(duration, maxStepDuration)
	b.credit += estimatedStepDuration - duration
	b.meanStepDuration = (7*b.meanStepDuration + max(duration, estimatedStepDuration)) / 8
	b.refill()
	b.grantTurns()
}

func (b *handshakeBudget) dispatchTurns() {
	for isDispatching := true; isDispatching; isDispatching = b.grantIdleTurn() {
		b.waitForProcessor()
	}
}

// grantIdleTurn grants at least one turn, and reports whether waiters remain.
func (b *handshakeBudget) grantIdleTurn() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refill()
	for count := max(1, b.idleCredit/b.meanStepDuration); count > 0 && b.credit <= 0 && b.rotation.Len() > 0; count-- {
		b.grantTurn(false)
	}
	b.grantTurns()
	b.isDispatching = b.rotation.Len() > 0
	if elapsed := b.refillTime.Sub(b.intervalStartTime); elapsed >= backlogInterval || !b.isDispatching {
		b.intervalStartTime = b.refillTime
		b.limitBacklogs(elapsed)
	}
	return b.isDispatching
}

func (b *handshakeBudget) countWaiters() int { return int(b.waitingCount.Load()) }

// getOldestDelay returns the wait of the oldest handshake of source that has not started, or 0.
func (b *handshakeBudget) getOldestDelay(source admission.Client) time.Duration {
	if b.countWaiters() == 0 {
		return 0
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if queue := b.queues[source]; queue != nil && queue.starting.Len() > 0 {
		return time.Since(queue.starting.Back().Value.(*handshakeWaiter).arrivalTime)
	}
	return 0
}

// The remaining methods require the mutex.

func (b *handshakeBudget) refill() {
	now := time.Now()
	b.credit = time.Duration(min(float64(b.credit)+b.processorCount*float64(now.Sub(b.refillTime)), b.processorCount*float64(handshakeBurst)))
	b.refillTime = now
}

func (b *handshakeBudget) limitBacklogs(elapsed time.Duration) {
	shares := passShares{}
	for source, queue := range b.queues {
		limit := max(minBacklogCount, float64(queue.startCount)*maxHandshakeBacklog.Seconds()/elapsed.Seconds())
		if !queue.isExempt && float64(queue.starting.Len()) > limit {
			shares[source] = 0
		}
		queue.startCount = 0
	}
	b.setPassShares(handshakeLimit, shares)
}

// grantTurns leaves either no credit or no waiter.
func (b *handshakeBudget) grantTurns() {
	for b.credit > 0 && b.rotation.Len() > 0 {
		b.grantTurn(true)
	}
}

func (b *handshakeBudget) grantTurn(isCharged bool) {
	queue := b.rotation.Front().Value.(*handshakeQueue)
	b.rotation.MoveToBack(queue.position)
	next := queue.started.Front()
	if next == nil {
		next = queue.starting.Front()
		queue.startCount++
	}
	waiter := next.Value.(*handshakeWaiter)
	b.removeWaiter(waiter)
	if waiter.isCharged = isCharged; isCharged {
		b.credit -= estimatedStepDuration
	}
	close(waiter.granted)
}

func (b *handshakeBudget) removeWaiter(waiter *handshakeWaiter) {
	waiter.list.Remove(waiter.position)
	waiter.position = nil
	b.waitingCount.Add(-1)
	if queue := waiter.queue; queue.started.Len()+queue.starting.Len() == 0 {
		b.rotation.Remove(queue.position)
		delete(b.queues, queue.source)
	}
}
