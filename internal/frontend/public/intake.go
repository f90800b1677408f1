package public

import (
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

const (
	// maxGateDelay is reached only if requests arrive faster than the node can answer them.
	maxGateDelay = 100 * time.Millisecond
	// congestedAcceptInterval keeps the open connections from excluding all other clients.
	congestedAcceptInterval = 10 * time.Millisecond
	// maxAcceptDelay leaves a request time to succeed before a CA's timeout of 2 s.
	maxAcceptDelay = time.Second
)

// intake keeps the number of connections constant while its gate is congested. An HTTP/1.1 client opens
// another for each request that waits, so the delay would otherwise grow until all requests time out.
type intake struct {
	gate admission.Gate
	// surplusCount connections were accepted during the congestion, and no other was closed for them yet.
	surplusCount atomic.Int64
	// congestionTime is when admitConnection last observed congestion.
	congestionTime time.Time
}

// admitConnection delays the accept loop, its only caller. It reports false for a connection that
// the congestion has kept waiting for too long.
func (i *intake) admitConnection(gateDelay time.Duration, getInputAge func() time.Duration) bool {
	isCongested := gateDelay > maxGateDelay
	if isCongested {
		i.congestionTime = time.Now()
	}
	if time.Since(i.congestionTime) < maxAcceptDelay && getInputAge() > maxAcceptDelay {
		return false
	}
	if isCongested {
		i.surplusCount.Add(1)
		time.Sleep(congestedAcceptInterval)
	} else {
		i.surplusCount.Store(0)
	}
	return true
}

// takeSurplus reports whether the caller must close its connection after the response.
func (i *intake) takeSurplus() bool {
	count := i.surplusCount.Load()
	return count > 0 && i.surplusCount.CompareAndSwap(count, count-1)
}
