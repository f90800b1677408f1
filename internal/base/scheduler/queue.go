package scheduler

import (
	"container/heap"
	"maps"
	"math"
	"time"
)

// burstDuration is the unused time that a class may spend at once. It covers a late timer.
const burstDuration = 20 * time.Millisecond

// queue is a token bucket whose waiters are served by start-time fair queueing. Work starts
// while the balance is not negative, so work of any size can start, and later work pays for it.
// Each waiter is a blocked goroutine, so the callers' limits bound the queue.
type queue struct {
	// rate is in entries per second, and may be infinite.
	rate, balance float64
	refillTime    time.Time

	waiters waiterHeap
	// virtualTime is the start tag of the latest granted waiter. finishTags omits clients that are not ahead of it.
	virtualTime float64
	finishTags  map[any]float64

	hasTimer bool
	// hasWaited reports whether the rate has limited work in this control interval.
	hasWaited bool

	grantedEntries float64
	waitDuration   time.Duration
}

type waiter struct {
	client               any
	entryCount, startTag float64
	arrivalTime          time.Time
	granted              chan struct{}
	// heapIndex is -1 once the waiter has left the heap.
	heapIndex int
}

func (q *queue) startInterval(rate float64, now time.Time) {
	q.refillBalance(now)
	q.rate = rate
	q.hasWaited = len(q.waiters) > 0
	maps.DeleteFunc(q.finishTags, func(_ any, tag float64) bool { return tag <= q.virtualTime || len(q.waiters) == 0 })
}

func (q *queue) refillBalance(now time.Time) {
	if math.IsInf(q.rate, 1) {
		q.balance = 0
	} else {
		q.balance = min(q.balance+q.rate*now.Sub(q.refillTime).Seconds(), q.rate*burstDuration.Seconds())
	}
	q.refillTime = now
}

func (q *queue) charge(entryCount float64) {
	q.grantedEntries += entryCount
	if !math.IsInf(q.rate, 1) {
		q.balance -= entryCount
	}
}

func (q *queue) tryCharge(entryCount float64, now time.Time) bool {
	if q.refillBalance(now); q.balance < 0 || len(q.waiters) > 0 {
		return false
	}
	q.charge(entryCount)
	return true
}

// computeDebtDuration returns the time until work may start. It is positive.
func (q *queue) computeDebtDuration() time.Duration {
	return time.Microsecond + time.Duration(max(0, -q.balance)/q.rate*float64(time.Second))
}

func (q *queue) pushWaiter(client any, entryCount float64, now time.Time) *waiter {
	if q.finishTags == nil {
		q.finishTags = map[any]float64{}
	}
	queued := &waiter{
		client: client, entryCount: entryCount, startTag: max(q.virtualTime, q.finishTags[client]),
		arrivalTime: now, granted: make(chan struct{}),
	}
	q.finishTags[client] = queued.startTag + entryCount
	q.hasWaited = true
	heap.Push(&q.waiters, queued)
	return queued
}

// removeWaiter refunds the client, which would otherwise lose a turn for each timeout.
func (q *queue) removeWaiter(queued *waiter) {
	if queued.heapIndex >= 0 {
		heap.Remove(&q.waiters, queued.heapIndex)
		q.finishTags[queued.client] -= queued.entryCount
	}
}

func (q *queue) grantWaiters(now time.Time) {
	for q.refillBalance(now); q.balance >= 0 && len(q.waiters) > 0; {
		next := heap.Pop(&q.waiters).(*waiter)
		q.virtualTime = max(q.virtualTime, next.startTag)
		q.waitDuration += now.Sub(next.arrivalTime)
		q.charge(next.entryCount)
		close(next.granted)
	}
}

// waiterHeap implements heap.Interface.
type waiterHeap []*waiter

func (h *waiterHeap) Len() int { return len(*h) }

func (h *waiterHeap) Less(i, j int) bool {
	first, second := (*h)[i], (*h)[j]
	if first.startTag == second.startTag {
		return first.arrivalTime.Before(second.arrivalTime)
	}
	return first.startTag < second.startTag
}

func (h *waiterHeap) Swap(i, j int) {
	waiters := *h
	waiters[i], waiters[j] = waiters[j], waiters[i]
	waiters[i].heapIndex = i
	waiters[j].heapIndex = j
}

func (h *waiterHeap) Push(value any) {
	queued := value.(*waiter)
	queued.heapIndex = len(*h)
	*h = append(*h, queued)
}

func (h *waiterHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	last.heapIndex = -1
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return last
}
