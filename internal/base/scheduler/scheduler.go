// Package scheduler gives all work other than receipts the capacity that receipts leave.
//
// Each class of work runs at its floor times one speed for the whole node. The floor is a multiple
// of the log's growth. The speed is at least 1. It rises while work waits and the queueing delay of
// receipts is below a target, and falls while that delay is above it. A node without receipts
// throttles nothing. See journal/scheduler.md.
package scheduler

import (
	"context"
	"math"
	"sync"
	"time"
)

const (
	// The target for the mean queueing delay is a sixth of an undelayed receipt's latency, which about doubles
	// its 99th percentile: targetDelay, plus half a round trip for the three that a commit takes.
	targetDelay = 3 * time.Millisecond
	// controlInterval is the time between changes of the speed.
	controlInterval = 100 * time.Millisecond
	// One interval multiplies the speed by 1 + gain × (1 − delay/target), and at least by minSpeedFactor.
	gain           = 0.25
	minSpeedFactor = 0.5
	// unusedSpeedHalfLife lets new work start near the speed that recent work has tested.
	unusedSpeedHalfLife = time.Second
)

// Options configures a Scheduler. The functions must not block. Each may be nil.
type Options struct {
	// CountNewEntries returns the entries that all shards have gained since its previous call.
	CountNewEntries func() uint64
	// CountReadNodes returns the number of nodes that share the monitors.
	CountReadNodes func() int
	// ProcessorCount is the number of this node's processors, or zero if it is unknown.
	ProcessorCount int
	// GetRoundTrip returns the distance to the other nodes.
	GetRoundTrip func() time.Duration
	// MeasureProcessorDelay returns a receipt's mean wait for processors since its previous call.
	MeasureProcessorDelay func() time.Duration
}

// Scheduler is safe for concurrent use. It has no goroutine. A nil Scheduler throttles nothing.
type Scheduler struct {
	options                 Options
	receiptDelay, diskDelay meanDelay
	syncBaseline            baseline

	mutex       sync.Mutex
	queues      [classCount]queue
	growth      growthMeter
	speed       float64
	delay       time.Duration
	controlTime time.Time
}

// New returns a Scheduler whose speed is 1.
func New(options Options) *Scheduler { return &Scheduler{options: options, speed: 1} }

// RecordQueueDelay records how long a batch of receipts waited in queues, on any node.
// The delay excludes round trips and the duration of fsyncs.
func (s *Scheduler) RecordQueueDelay(delay time.Duration) {
	if s != nil {
		s.receiptDelay.addSample(delay)
	}
}

// RecordSyncLatency records an fsync of the WAL. Only the part that the disk's own speed does not explain is a delay.
func (s *Scheduler) RecordSyncLatency(latency time.Duration) {
	if s != nil {
		s.diskDelay.addSample(s.syncBaseline.computeExcess(latency, time.Now()))
	}
}

// WaitForTurn returns once class may process entryCount entries, or with the error of ctx.
// Work should call it for each few milliseconds, and hold nothing that a receipt needs.
func (s *Scheduler) WaitForTurn(ctx context.Context, class Class, entryCount int) error {
	s.WaitForClientTurn(ctx, class, nil, entryCount, math.MaxInt64)
	return ctx.Err()
}

// WaitForClientTurn is like WaitForTurn, and divides the class's rate equally among the values
// of client, which must be comparable. It returns false if ctx ends or timeout passes first.
func (s *Scheduler) WaitForClientTurn(ctx context.Context, class Class, client any, entryCount int, timeout time.Duration) (isGranted bool) {
	if s == nil {
		return true
	}
	queued := s.enqueueWaiter(class, client, float64(entryCount))
	if queued == nil {
		return true
	}
	select {
	case <-queued.granted:
		return true
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queues[class].removeWaiter(queued)
	return false
}

// enqueueWaiter returns nil if the work may start at once.
func (s *Scheduler) enqueueWaiter(class Class, client any, entryCount float64) *waiter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, classQueue := time.Now(), &s.queues[class]
	s.updateRates(now)
	if classQueue.tryCharge(entryCount, now) {
		return nil
	}
	queued := classQueue.pushWaiter(client, entryCount, now)
	if !classQueue.hasTimer {
		s.startTimer(classQueue)
	}
	return queued
}

func (s *Scheduler) startTimer(classQueue *queue) {
	classQueue.hasTimer = true
	time.AfterFunc(min(classQueue.computeDebtDuration(), controlInterval), func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		now := time.Now()
		s.updateRates(now)
		classQueue.hasTimer = false
		if classQueue.grantWaiters(now); len(classQueue.waiters) > 0 {
			s.startTimer(classQueue)
		}
	})
}

// updateRates applies the rule, at most once in each controlInterval.
func (s *Scheduler) updateRates(now time.Time) {
	elapsed := now.Sub(s.controlTime)
	if elapsed < controlInterval {
		return
	}
	s.controlTime = now
	receiptDelay, hasReceipts := s.receiptDelay.takeMean(now)
	diskDelay, _ := s.diskDelay.takeMean(now)
	s.delay = max(receiptDelay, diskDelay)
	if s.options.MeasureProcessorDelay != nil {
		s.delay = max(s.delay, s.options.MeasureProcessorDelay())
	}
	if s.options.CountNewEntries != nil {
		s.growth.addSample(s.options.CountNewEntries(), now)
	}
	isIdle := !hasReceipts && s.growth.rate == 0
	if !isIdle {
		s.speed = max(1, s.speed*s.computeSpeedFactor(elapsed))
	}
	for class := range classCount {
		rate := math.Inf(1)
		if !isIdle {
			rate = s.speed * s.computeFloor(class)
		}
		s.queues[class].startInterval(rate, now)
	}
}

func (s *Scheduler) computeSpeedFactor(elapsed time.Duration) float64 {
	target := targetDelay
	if s.options.GetRoundTrip != nil {
		target += s.options.GetRoundTrip() / 2
	}
	factor := max(minSpeedFactor, 1+gain*(1-s.delay.Seconds()/target.Seconds()))
	for class := range classCount {
		if s.queues[class].hasWaited && elapsed < unusedSpeedHalfLife {
			return factor
		}
	}
	return min(factor, math.Exp2(-elapsed.Seconds()/unusedSpeedHalfLife.Seconds()))
}

func (s *Scheduler) computeFloor(class Class) float64 {
	floor := classes[class].growthMultiple * s.growth.rate
	if class == Reads && s.options.CountReadNodes != nil {
		floor *= s.computeMonitorShare()
	}
	return max(floor, classes[class].minimumRate)
}

// computeMonitorShare returns this node's part of the floor of Reads. Clients may use only a few nodes
// of a large cluster, so the part is at least one monitor for each processor, up to maxMonitorsByProcessors.
func (s *Scheduler) computeMonitorShare() float64 {
	equalShare := 1 / float64(max(1, s.options.CountReadNodes()))
	return max(equalShare, float64(min(s.options.ProcessorCount, maxMonitorsByProcessors))/guaranteedMonitors)
}
