package admission

import (
	"container/list"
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
// queue holds only enough waiters to keep its consumers busy.
const (
	overloadDuration      = 2 * time.Second
	defaultOverloadLength = 128
)

var (
	// ErrQueueDelay refuses a request that has waited, or would wait, beyond the limit of its priority.
	ErrQueueDelay    = refusal.QueueDelay.Errorf("the node is overloaded: queue delay exceeds the limit for this request's priority")
	errQueueFull     = refusal.MemoryLimit.Errorf("the node is overloaded: %d requests are queued", maxWaiters)
	errClientWaiters = refusal.ClientLimit.Errorf("this client has %d requests queued", maxClientWaiters)
)

// FairQueue orders values by strict priority, then round-robin among clients, then by
// arrival. It is not safe for concurrent use.
type FairQueue[T any] struct {
	length int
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
	level    *priorityLevel
	position *list.Element
	waiters  list.List
}

// Waiter is a value's position in a FairQueue.
type Waiter[T any] struct {
	value      T
	enqueuedAt time.Time
	flow       *flow
	// position is nil once the waiter has been removed.
	position *list.Element
}

// NewFairQueue returns a queue that refuses values of priority p that would wait beyond maxDelays[p].
// Removing those that have done so is up to the caller.
func NewFairQueue[T any](maxDelays ...time.Duration) *FairQueue[T] {
	queue := &FairQueue[T]{overloadLength: defaultOverloadLength, levels: make([]priorityLevel, len(maxDelays))}
	for i, maxDelay := range maxDelays {
		queue.levels[i] = priorityLevel{maxDelay: maxDelay, flows: map[Client]*flow{}}
	}
	return queue
}

// Len returns the number of waiters.
func (q *FairQueue[T]) Len() int { return q.length }

// CheckBacklog returns the refusal that Push would return. It refuses at half of the delay
// limit, so that most refusals are immediate.
func (q *FairQueue[T]) CheckBacklog(priority Priority, client Client) error {
	if q.length == 0 {
		return nil
	}
	level := &q.levels[priority]
	switch clientFlow := level.flows[client]; {
	case q.length >= maxWaiters:
		return errQueueFull
	case clientFlow == nil:
		return nil
	case clientFlow.waiters.Len() >= maxClientWaiters:
		return errClientWaiters
	case clientFlow.waiters.Len() >= q.overloadLength && time.Since(level.refusalTime) < overloadDuration,
		time.Since(q.getOldestWaiter(clientFlow).enqueuedAt) > level.maxDelay/2:
		level.refusalTime = time.Now()
		return ErrQueueDelay
	}
	return nil
}

// Push adds value, or returns a refusal.
func (q *FairQueue[T]) Push(value T, priority Priority, client Client) (*Waiter[T], error) {
	if err := q.CheckBacklog(priority, client); err != nil {
		return nil, err
	}
	level := &q.levels[priority]
	clientFlow := level.flows[client]
	if clientFlow == nil {
		clientFlow = &flow{client: client, level: level}
		clientFlow.position = level.rotation.PushBack(clientFlow)
		level.flows[client] = clientFlow
	}
	queued := &Waiter[T]{value: value, enqueuedAt: time.Now(), flow: clientFlow}
	queued.position = clientFlow.waiters.PushBack(queued)
	q.length++
	return queued, nil
}

// Pop removes the next value in service order.
func (q *FairQueue[T]) Pop() (value T, isFound bool) {
	for i := range q.levels {
		rotation := &q.levels[i].rotation
		if front := rotation.Front(); front != nil {
			rotation.MoveToBack(front)
			next := q.getOldestWaiter(front.Value.(*flow))
			return next.value, q.Remove(next)
		}
	}
	return value, false
}

// Remove reports false if queued has already left the queue.
func (q *FairQueue[T]) Remove(queued *Waiter[T]) bool {
	if queued.position == nil {
		return false
	}
	clientFlow := queued.flow
	clientFlow.waiters.Remove(queued.position)
	queued.position = nil
	q.length--
	if clientFlow.waiters.Len() == 0 {
		clientFlow.level.rotation.Remove(clientFlow.position)
		delete(clientFlow.level.flows, clientFlow.client)
	}
	return true
}

func (*FairQueue[T]) getOldestWaiter(clientFlow *flow) *Waiter[T] {
	return clientFlow.waiters.Front().Value.(*Waiter[T])
}
