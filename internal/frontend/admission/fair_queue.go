package admission

import (
	"container/list"
	"time"

	"navarretrust.example/tilelog/internal/frontend/refusal"
)

// Priority is an index into a queue's delay limits. 0 is served first.
type Priority int

// maxWaiters bounds a queue whose values have no memory budget. A waiter retains a connection and a goroutine, about 24 KiB.
const maxWaiters = 8192

// A queue holds a burst until a client's oldest waiter has waited half of its delay limit. That flow is then
// overloaded until it is empty, and holds only what it serves in standingDelay: each waiter makes an HTTP/1.1
// client open a further connection, which costs more than a refusal.
const (
	standingDelay = 100 * time.Millisecond
	// positionSlack keeps the estimate of a short flow's service rate above zero.
	positionSlack = 16
)

var (
	// ErrQueueDelay refuses a request that has waited, or would wait, beyond the limit of its priority.
	ErrQueueDelay    = refusal.QueueDelay.Errorf("the node is overloaded: queue delay exceeds the limit for this request's priority")
	errQueueFull     = refusal.MemoryLimit.Errorf("the node is overloaded: %d requests are queued", maxWaiters)
	errClientWaiters = refusal.ClientLimit.Errorf("this client has three quarters of the queued requests")
)

// FairQueue orders values by strict priority, then round-robin among clients, then by
// arrival. It is not safe for concurrent use.
type FairQueue[T any] struct {
	length, maxLength int
	levels            []priorityLevel
}

type priorityLevel struct {
	maxDelay time.Duration
	// rotation lists the values of flows in service order.
	rotation list.List
	flows    map[Client]*flow
}

// flow holds one client's waiters at one priority. It exists only while it has any.
type flow struct {
	client       Client
	level        *priorityLevel
	position     *list.Element
	waiters      list.List
	isOverloaded bool
}

// Waiter is a value's position in a FairQueue.
type Waiter[T any] struct {
	value      T
	enqueuedAt time.Time
	// initialIndex is the number of waiters that preceded this one in its flow.
	initialIndex int
	flow         *flow
	// position is nil once the waiter has been removed.
	position *list.Element
}

// NewFairQueue returns a queue that refuses values of priority p that would wait beyond maxDelays[p].
// Removing those that have done so is up to the caller.
func NewFairQueue[T any](maxDelays ...time.Duration) *FairQueue[T] {
	queue := &FairQueue[T]{maxLength: maxWaiters, levels: make([]priorityLevel, len(maxDelays))}
	for i, maxDelay := range maxDelays {
		queue.levels[i] = priorityLevel{maxDelay: maxDelay, flows: map[Client]*flow{}}
	}
	return queue
}

// Len returns the number of waiters.
func (q *FairQueue[T]) Len() int { return q.length }

// CheckBacklog returns the refusal that Push would return.
func (q *FairQueue[T]) CheckBacklog(priority Priority, client Client) error {
	clientFlow := q.levels[priority].flows[client]
	switch {
	case q.length >= q.maxLength:
		return errQueueFull
	case clientFlow == nil:
		return nil
	case clientFlow.waiters.Len() >= q.maxLength/4*3:
		return errClientWaiters
	}
	oldest := q.getOldestWaiter(clientFlow)
	delay := time.Since(oldest.enqueuedAt)
	if delay > clientFlow.level.maxDelay/2 {
		clientFlow.isOverloaded = true
	}
	// The flow has served oldest.initialIndex waiters in delay.
	expectedDelay := delay * time.Duration(clientFlow.waiters.Len()+positionSlack) / time.Duration(oldest.initialIndex+positionSlack)
	if clientFlow.isOverloaded && expectedDelay > standingDelay {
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
	queued := &Waiter[T]{value: value, enqueuedAt: time.Now(), initialIndex: clientFlow.waiters.Len(), flow: clientFlow}
	queued.position = clientFlow.waiters.PushBack(queued)
	q.length++
	return queued, nil
}

// Pop removes the next value in service order.
func (q *FairQueue[T]) Pop() (value T, isFound bool) {
	if q.length == 0 {
		return value, false
	}
	return q.popWaiter().value, true
}

// popWaiter requires a queue that is not empty.
func (q *FairQueue[T]) popWaiter() *Waiter[T] {
	level := &q.levels[0]
	for i := 1; level.rotation.Len() == 0; i++ {
		level = &q.levels[i]
	}
	front := level.rotation.Front()
	level.rotation.MoveToBack(front)
	next := q.getOldestWaiter(front.Value.(*flow))
	q.Remove(next)
	return next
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
