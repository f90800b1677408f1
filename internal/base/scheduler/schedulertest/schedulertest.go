// Package schedulertest has a scheduler for the tests of the work that it paces.
package schedulertest

import (
	"time"

	"navarretrust.example/tilelog/internal/base/scheduler"
)

// NewCongested returns the scheduler of one of readNodeCount nodes whose receipts are always late,
// while the log grows by growthRate entries a second. It knows that rate from the start.
func NewCongested(growthRate float64, readNodeCount int) *scheduler.Scheduler {
	countTime := time.Now().Add(-2 * time.Second)
	return scheduler.New(scheduler.Options{
		CountNewEntries: func() uint64 {
			elapsed := time.Since(countTime)
			countTime = countTime.Add(elapsed)
			return uint64(elapsed.Seconds() * growthRate)
		},
		CountReadNodes:        func() int { return readNodeCount },
		MeasureProcessorDelay: func() time.Duration { return time.Second },
	})
}
