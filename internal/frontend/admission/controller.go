package admission

import (
	"math"
	"time"
)

// A value that has waited less than minExpiryDelay starts whatever its deadline, so that the expected latency stays current.
const minExpiryDelay = 50 * time.Millisecond

// Controller decides which submissions a node starts, and which it refuses. They wait in one FairQueue for a
// processor and for a credit of the commit path, so a backlog of either kind is ordered and shed by the same
// rule. It is not safe for concurrent use.
type Controller[T any] struct {
	queue  *FairQueue[T]
	window window
	// getDeadline returns the time by which a value's commit must end, or zero if it needs none.
	getDeadline func(T) time.Time
}

// NewController takes the arguments of NewFairQueue. The caller bounds the memory of the values.
func NewController[T any](getDeadline func(T) time.Time, maxDelays ...time.Duration) *Controller[T] {
	queue := NewFairQueue[T](maxDelays...)
	queue.maxLength = math.MaxInt
	return &Controller[T]{queue: queue, getDeadline: getDeadline}
}

// CheckBacklog returns the refusal that Push would return.
func (c *Controller[T]) CheckBacklog(priority Priority, client Client) error {
	return c.queue.CheckBacklog(priority, client)
}

// Push adds value, or returns a refusal.
func (c *Controller[T]) Push(value T, priority Priority, client Client) (*Waiter[T], error) {
	return c.queue.Push(value, priority, client)
}

// Remove reports false if queued has already left the queue.
func (c *Controller[T]) Remove(queued *Waiter[T]) bool { return c.queue.Remove(queued) }

// CountWaiters returns the queue's length.
func (c *Controller[T]) CountWaiters() int { return c.queue.Len() }

// CountStartable returns the number of waiters for which there is a credit.
func (c *Controller[T]) CountStartable() int {
	return min(c.queue.Len(), c.window.countFreeCredits(time.Now()))
}

// GetLimit returns the limit on entries in flight, which is infinite unless the commit path has a backlog.
func (c *Controller[T]) GetLimit() float64 {
	if time.Now().Before(c.window.limitEndTime) {
		return c.window.size
	}
	return math.Inf(1)
}

// Batch is what TakeBatch has removed from the queue.
type Batch[T any] struct {
	// Started holds a credit for each value.
	Started []T
	// Expired would miss their deadlines, and must be refused.
	Expired []T
}

// TakeBatch starts at most maxLength values.
func (c *Controller[T]) TakeBatch(maxLength int) (batch Batch[T]) {
	for priority := range c.queue.levels {
		c.ExtendBatch(&batch, Priority(priority), maxLength)
	}
	return batch
}

// ExtendBatch starts values of priority until batch has maxLength. It must have been called for every higher priority.
func (c *Controller[T]) ExtendBatch(batch *Batch[T], priority Priority, maxLength int) {
	flows := &c.queue.levels[priority].rotation
	if flows.Len() == 0 {
		return
	}
	now, previousLength := time.Now(), len(batch.Started)
	length := min(previousLength+c.CountStartable(), maxLength)
	expectedEndTime := now.Add(c.window.expectedLatency + minExpiryDelay)
	for len(batch.Started) < length && flows.Len() > 0 {
		next := c.queue.popWaiter()
		delay := now.Sub(next.enqueuedAt)
		if deadline := c.getDeadline(next.value); delay > minExpiryDelay && !deadline.IsZero() && expectedEndTime.After(deadline) {
			next.flow.isOverloaded = true
			batch.Expired = append(batch.Expired, next.value)
			continue
		}
		batch.Started = append(batch.Started, next.value)
	}
	c.window.acquireCredits(now, len(batch.Started)-previousLength)
}

// ReleaseCredits ends count started values that were not forwarded.
func (c *Controller[T]) ReleaseCredits(count int) { c.window.inFlightCount -= count }

// FinishCommit ends the started values of one call to the sequencer, whatever its result.
func (c *Controller[T]) FinishCommit(commit Commit) {
	c.window.recordCommit(time.Now(), commit)
	c.ReleaseCredits(commit.EntryCount)
}
