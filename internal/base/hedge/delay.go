package hedge

import (
	"sync/atomic"
	"time"
)

const (
	// The delay is delayFactor times the mean latency, within these bounds.
	minDelay    = 50 * time.Millisecond
	maxDelay    = time.Second
	delayFactor = 4
	// meanWindow is the reciprocal of a sample's weight in the moving mean.
	meanWindow = 8
)

// DelayEstimator derives the delay of Read from recent latencies, so that replicas that are
// all slow do not each get every call. Concurrent updates may overwrite each other,
// which only drops samples.
type DelayEstimator struct{ meanNanoseconds atomic.Int64 }

// GetDelay returns the wait for one replica before the next is asked as well.
func (e *DelayEstimator) GetDelay() time.Duration {
	return min(max(minDelay, delayFactor*time.Duration(e.meanNanoseconds.Load())), maxDelay)
}

// RecordLatency adds the duration of a successful call to one replica.
func (e *DelayEstimator) RecordLatency(latency time.Duration) {
	mean := e.meanNanoseconds.Load()
	e.meanNanoseconds.Store(mean + (latency.Nanoseconds()-mean)/meanWindow)
}
