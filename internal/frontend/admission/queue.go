package admission

import (
	"container/list"
	"context"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/frontend/refusal"
)

// Priority is an index into a queue's delay limits. 0 is served first.
type Priority int

// A waiter retains a connection and a goroutine, about 24 KiB.
const (
	maxWaiters       = 8192
	maxClientWaiters = maxWaiters * 3 / 4
)

// A queue holds a burst for as long as its delay limits allow. A refusal shows an overload
// instead, which lasts until overloadDuration has passed without another. Each waiter makes an
// HTTP/1.1 client open a further connection, which costs more than a refusal, so an overloaded
// queue holds only enough waiters to keep its slots busy.
const (
	overloadDuration      = 2 * time.Second
	defaultOverloadLength = 128
)

var (
	errQueueDelay    = refusal.QueueDelay.Errorf("the node is overloaded: queue delay exceeds the limit for this request's priority")
	errQueueFull     = refusal.MemoryLimit.Errorf("the node is overloaded: %d requests are queued", maxWaiters)
	errClientWaiters = refusal.ClientLimit.Errorf("this client has %d requests queued", maxClientWaiters)
)

// Queue is a semaphore that grants slots by strict priority, then round-robin
// among clients, then in order of arrival.
type Queue struct {
	mutex sync.Mutex
	// freeSlots > 0 implies waiterCount == 0. It is negative while removed slots are in use.
	freeSlots, waiterCount int
	// overloadLength limits one client's waiters at an overloaded priority.
	overloadLength int
	levels         []priorityLevel
}

type priorityLevel struct {
	maxDelay    time.Duration
	refusalTime time.Time
	// rotation lists the values of flows in service order.
	rotation list.List
	flows    map[Client]*flow
}

// flow holds one client's waiters at one priority. It exists only while it has any.
type flow struct {
	client   Client
	position *list.Element
	waiters  list.List
}

type waiter struct {
	enqueuedAt time.Time
	granted    chan struct{}
	flow       *flow
	// position is nil once the waiter has been removed.
	position *list.Element
}

// NewQueue returns a queue in which priority p waits for at most maxDelays[p].
func NewQueue(slotCount int, maxDelays ...time.Duration) *Queue {
	queue := &Queue{freeSlots: slotCount, overloadLength: defaultOverloadLength, levels: make([]priorityLevel, len(maxDelays))}
	for i, maxDelay := range maxDelays {
		queue.levels[i] = priorityLevel{maxDelay: maxDelay, flows: map[Client]*flow{}}
	}
	return queue
}

// Acquire takes a slot, which the caller must Release, or returns a refusal.
func (q *Queue) Acquire(ctx context.Context, priority Priority, client Client) error {
	level := &q.levels[priority]
	queued, err := q.enqueueWaiter(level, client)
	if queued == nil {
		return err
	}
	timeout := time.NewTimer(level.maxDelay)
	defer timeout.Stop()
	select {
	case <-queued.granted:
		return nil
	case <-timeout.C:
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if queued.position == nil {
		return nil // The slot was granted concurrently.
	}
	q.removeWaiter(level, queued)
	return errQueueDelay
}

// enqueueWaiter returns a nil waiter if it took a free slot or refused.
func (q *Queue) enqueueWaiter(level *priorityLevel, client Client) (*waiter, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.freeSlots > 0 {
		q.freeSlots--
		return nil, nil
	}
	if err := q.checkLimits(level, client); err != nil {
		return nil, err
	}
	clientFlow := level.flows[client]
	if clientFlow == nil {
		clientFlow = &flow{client: client}
		clientFlow.position = level.rotation.PushBack(clientFlow)
		level.flows[client] = clientFlow
	}
	queued := &waiter{enqueuedAt: time.Now(), granted: make(chan struct{}), flow: clientFlow}
	queued.position = clientFlow.waiters.PushBack(queued)
	q.waiterCount++
	return queued, nil
}

// CheckBacklog returns the refusal that Acquire would return without waiting, so
// that a caller can skip the work that precedes Acquire.
func (q *Queue) CheckBacklog(priority Priority, client Client) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.checkLimits(&q.levels[priority], client)
}

// checkLimits refuses at half of the delay limit, so that most refusals are immediate.
func (q *Queue) checkLimits(level *priorityLevel, client Client) error {
	switch clientFlow := level.flows[client]; {
	case q.waiterCount >= maxWaiters:
		return errQueueFull
	case clientFlow == nil:
		return nil
	case clientFlow.waiters.Len() >= maxClientWaiters:
		return errClientWaiters
	case clientFlow.waiters.Len() >= q.overloadLength && time.Since(level.refusalTime) < overloadDuration,
		time.Since(clientFlow.getOldestWaiter().enqueuedAt) > level.maxDelay/2:
		level.refusalTime = time.Now()
		return errQueueDelay
	}
	return nil
}

// Release returns a slot.
func (q *Queue) Release() {
	// Waking a goroutine can be a system call, so it happens outside the mutex.
	if next := q.reassignSlot(); next != nil {
		close(next.granted)
	}
}

// resize is count calls of Release, or removes slots if count is negative.
func (q *Queue) resize(count, overloadLength int) {
	q.mutex.Lock()
	q.freeSlots, q.overloadLength = q.freeSlots+min(count, 0), overloadLength
	q.mutex.Unlock()
	for range count {
		q.Release()
	}
}

// reassignSlot returns the waiter that now owns a released slot, or nil.
func (q *Queue) reassignSlot() *waiter {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for i := range q.levels {
		level := &q.levels[i]
		if front := level.rotation.Front(); front != nil && q.freeSlots >= 0 {
			level.rotation.MoveToBack(front)
			next := front.Value.(*flow).getOldestWaiter()
			q.removeWaiter(level, next)
			return next
		}
	}
	q.freeSlots++
	return nil
}

// CountWaiters returns the queue length.
func (q *Queue) CountWaiters() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.waiterCount
}

func (f *flow) getOldestWaiter() *waiter { return f.waiters.Front().Value.(*waiter) }

func (q *Queue) removeWaiter(level *priorityLevel, queued *waiter) {
	queued.flow.waiters.Remove(queued.position)
	queued.position = nil
	q.waiterCount--
	if queued.flow.waiters.Len() == 0 {
		level.rotation.Remove(queued.flow.position)
		delete(level.flows, queued.flow.client)
	}
}
