package admission

import (
	"sync"
	"time"
)

const (
	// passesPerPoll requests take under a millisecond to refuse.
	passesPerPoll = 8
	// A gate that stays closed for maxBurstDuration is overloaded, until its delay has been
	// below MinOverloadDelay for overloadDuration.
	maxBurstDuration = 250 * time.Millisecond
	// MinOverloadDelay is the least delay that Gate.GetOverloadDelay reports.
	MinOverloadDelay = 10 * time.Millisecond
)

// Gate lets a limited number of goroutines pass between two polls of the network. If clients send
// more than a node can even refuse, their backlog then forms here, and not in the runtime's
// poller, where every message of a commit would wait behind all of it. The zero value is ready.
type Gate struct {
	mutex sync.Mutex
	// Unless passCount is passesPerPoll, waiters is empty and releaseWaiters is not running.
	passCount int
	waiters   []gateWaiter
	// closeTime is when releaseWaiters started, and overloadTime when an overload was last observed.
	closeTime, overloadTime time.Time
}

type gateWaiter struct {
	enqueuedAt time.Time
	released   chan struct{}
}

// Pass returns in the order of the calls.
func (g *Gate) Pass() {
	g.mutex.Lock()
	if g.passCount < passesPerPoll {
		if g.passCount++; g.passCount == passesPerPoll {
			g.closeTime = time.Now()
			go g.releaseWaiters()
		}
		g.mutex.Unlock()
		return
	}
	released := make(chan struct{})
	g.waiters = append(g.waiters, gateWaiter{time.Now(), released})
	g.mutex.Unlock()
	<-released
}

// GetOverloadDelay returns the age of the oldest waiter, or 0 if the gate is not overloaded.
func (g *Gate) GetOverloadDelay() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.waiters) == 0 {
		return 0
	}
	now := time.Now()
	delay := now.Sub(g.waiters[0].enqueuedAt)
	if delay < MinOverloadDelay || now.Sub(g.closeTime) < maxBurstDuration && now.Sub(g.overloadTime) > overloadDuration {
		return 0
	}
	g.overloadTime = now
	return delay
}

func (g *Gate) releaseWaiters() {
	for isClosed := true; isClosed; {
		YieldToNetwork()
		g.mutex.Lock()
		g.passCount = min(passesPerPoll, len(g.waiters))
		passing := g.waiters[:g.passCount]
		g.waiters, isClosed = g.waiters[g.passCount:], g.passCount == passesPerPoll
		g.mutex.Unlock()
		for _, waiter := range passing {
			close(waiter.released)
		}
	}
}
