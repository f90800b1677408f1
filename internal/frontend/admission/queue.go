package admission

import (
	"context"
	"sync"
	"time"
)

// Queue is a semaphore that grants slots in the order of a FairQueue.
type Queue struct {
	maxDelays []time.Duration

	mutex sync.Mutex
	// freeSlots > 0 implies that there is no waiter.
	freeSlots int
	// Closing a waiter's channel grants it a slot.
	waiters *FairQueue[chan struct{}]
}

// NewQueue returns a queue in which priority p waits for at most maxDelays[p].
func NewQueue(slotCount int, maxDelays ...time.Duration) *Queue {
	return &Queue{maxDelays: maxDelays, freeSlots: slotCount, waiters: NewFairQueue[chan struct{}](maxDelays...)}
}

// Acquire takes a slot, which the caller must Release, or returns a refusal.
func (q *Queue) Acquire(ctx context.Context, priority Priority, client Client) error {
	queued, err := q.enqueueWaiter(priority, client)
	if queued == nil {
		return err
	}
	timeout := time.NewTimer(q.maxDelays[priority])
	defer timeout.Stop()
	select {
	case <-queued.value:
		return nil
	case <-timeout.C:
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.waiters.Remove(queued) {
		return nil // The slot was granted concurrently.
	}
	return ErrQueueDelay
}

// enqueueWaiter returns a nil waiter if it took a free slot or refused.
func (q *Queue) enqueueWaiter(priority Priority, client Client) (*Waiter[chan struct{}], error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.freeSlots > 0 {
		q.freeSlots--
		return nil, nil
	}
	return q.waiters.Push(make(chan struct{}), priority, client)
}

// CheckBacklog returns the refusal that Acquire would return without waiting, so
// that a caller can skip the work that precedes Acquire.
func (q *Queue) CheckBacklog(priority Priority, client Client) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.waiters.CheckBacklog(priority, client)
}

// Release returns a slot.
func (q *Queue) Release() {
	// Waking a goroutine can be a system call, so it happens outside the mutex.
	if granted := q.reassignSlot(); granted != nil {
		close(granted)
	}
}

// reassignSlot returns the channel of the waiter that now owns a released slot, or nil.
func (q *Queue) reassignSlot() chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if granted, isFound := q.waiters.Pop(); isFound {
		return granted
	}
	q.freeSlots++
	return nil
}

// CountWaiters returns the queue length.
func (q *Queue) CountWaiters() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.waiters.Len()
}
