package public

import (
	"container/list"
	"context"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

const (
	// handshakeProcessorShare is more than the handshake's part of a submission on a new connection.
	handshakeProcessorShare = 0.5
	// handshakeBurst is for how long an unused share accumulates.
	handshakeBurst = 100 * time.Millisecond
	// A step is charged estimatedStepDuration in advance, and its measured duration in the end. One that exceeds
	// maxStepDuration, which covers a signature with RSA-4096, has been preempted.
	estimatedStepDuration, maxStepDuration = 200 * time.Microsecond, 5 * time.Millisecond
)

// handshakeBudget is a token bucket of CPU time for the steps of TLS handshakes. While it is empty, addresses take turns. An
// address first continues its started handshakes, and then starts the newest, whose client has the most time left.
// See journal/connections.md.
type handshakeBudget struct {
	// processorCount is the CPU time that each second adds.
	processorCount float64

	mutex sync.Mutex
	// credit is negative after steps that exceeded their estimate.
	credit     time.Duration
	refillTime time.Time
	// rotation lists the values of queues in service order.
	rotation     list.List
	queues       map[admission.Client]*handshakeQueue
	waitingCount int
	// timer runs while rotation is not empty.
	timer *time.Timer
}

// handshakeQueue exists only while its address has a waiter.
type handshakeQueue struct {
	source            admission.Client
	position          *list.Element
	started, starting list.List
}

type handshakeWaiter struct {
	granted chan struct{}
	queue   *handshakeQueue
	list    *list.List
	// position is nil once the waiter has left list.
	position *list.Element
}

func newHandshakeBudget(processorCount int) *handshakeBudget {
	b := &handshakeBudget{processorCount: handshakeProcessorShare * float64(processorCount), queues: map[admission.Client]*handshakeQueue{}}
	b.refill()
	b.timer = time.AfterFunc(0, func() { b.addCredit(0) })
	return b
}

// requestTurn returns nil if the step may begin at once. Otherwise the caller must call waitForTurn.
func (b *handshakeBudget) requestTurn(source admission.Client, hasStarted bool) *handshakeWaiter {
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
		queue = &handshakeQueue{source: source}
		queue.position = b.rotation.PushBack(queue)
		b.queues[source] = queue
	}
	waiter := &handshakeWaiter{granted: make(chan struct{}), queue: queue, list: &queue.starting}
	if hasStarted {
		waiter.list = &queue.started
	}
	waiter.position = waiter.list.PushFront(waiter)
	b.waitingCount++
	b.scheduleRefill()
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

// chargeStep replaces the estimate of a granted step.
func (b *handshakeBudget) chargeStep(duration time.Duration) {
	b.addCredit(estimatedStepDuration - min(duration, maxStepDuration))
}

func (b *handshakeBudget) addCredit(credit time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.credit += credit
	b.refill()
	b.grantTurns()
	b.scheduleRefill()
}

func (b *handshakeBudget) countWaiters() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.waitingCount
}

// The remaining methods require the mutex.

func (b *handshakeBudget) refill() {
	now := time.Now()
	b.credit = time.Duration(min(float64(b.credit)+b.processorCount*float64(now.Sub(b.refillTime)), b.processorCount*float64(handshakeBurst)))
	b.refillTime = now
}

// grantTurns leaves either no credit or no waiter.
func (b *handshakeBudget) grantTurns() {
	for ; b.credit > 0 && b.rotation.Len() > 0; b.credit -= estimatedStepDuration {
		queue := b.rotation.Front().Value.(*handshakeQueue)
		b.rotation.MoveToBack(queue.position)
		next := queue.started.Front()
		if next == nil {
			next = queue.starting.Front()
		}
		waiter := next.Value.(*handshakeWaiter)
		b.removeWaiter(waiter)
		close(waiter.granted)
	}
}

func (b *handshakeBudget) scheduleRefill() {
	if b.rotation.Len() > 0 {
		b.timer.Reset(time.Duration(float64(estimatedStepDuration-b.credit) / b.processorCount))
	}
}

func (b *handshakeBudget) removeWaiter(waiter *handshakeWaiter) {
	waiter.list.Remove(waiter.position)
	waiter.position = nil
	b.waitingCount--
	if queue := waiter.queue; queue.started.Len()+queue.starting.Len() == 0 {
		b.rotation.Remove(queue.position)
		delete(b.queues, queue.source)
	}
}
