package segment

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// pacingSpeedup is the rate of paced work as a multiple of the rate at which the log grew.
	pacingSpeedup   = 6
	maxTileInterval = 15 * time.Millisecond
	// maxPacedAge exempts the entries of a quiet log, and those of a backlog.
	maxPacedAge = time.Minute
)

// Pacer spreads the work on a new segment over time, because a burst delays the
// commits of a busy log. See journal/commit-latency.md. The zero value is ready for use.
type Pacer struct {
	// Slots, if not nil, has admitted the work, which is not paced while other work waits there.
	Slots *Slots

	loggedTime, processedTime time.Time
}

// WaitForTile returns once the next data tile, given uncompressed, is due, or ctx ends.
func (p *Pacer) WaitForTile(ctx context.Context, content []byte) error {
	if p.Slots != nil && p.Slots.waiterCount.Load() > 0 {
		return ctx.Err()
	}
	if leaf, _, err := ct.CutLeaf(content); err == nil && time.Since(leaf.Timestamp().Time()).Abs() < maxPacedAge {
		loggedTime := leaf.Timestamp().Time()
		wait.Sleep(ctx, min(loggedTime.Sub(p.loggedTime)/pacingSpeedup, maxTileInterval)-time.Since(p.processedTime))
		p.loggedTime, p.processedTime = loggedTime, time.Now()
	}
	return ctx.Err()
}

// Slots limits concurrent work on segments, and admits it in order of arrival.
type Slots struct {
	semaphore   *semaphore.Weighted
	waiterCount atomic.Int64
}

// NewSlots returns slotCount free slots.
func NewSlots(slotCount int) *Slots {
	return &Slots{semaphore: semaphore.NewWeighted(int64(slotCount))}
}

// Acquire takes a slot, unless ctx ends first.
func (s *Slots) Acquire(ctx context.Context) error {
	if s.semaphore.TryAcquire(1) {
		return nil
	}
	s.waiterCount.Add(1)
	defer s.waiterCount.Add(-1)
	return s.semaphore.Acquire(ctx, 1)
}

// Release returns a slot.
func (s *Slots) Release() { s.semaphore.Release(1) }
