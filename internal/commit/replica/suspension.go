package replica

import (
	"context"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/commit/protocol"
)

// SuspensionCheckInterval is far below protocol.MaxCommitGap, so that a time without polls is no suspension.
const SuspensionCheckInterval = time.Second

func (s *Set) watchSuspensions(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = wait.SleepPeriod(ctx, SuspensionCheckInterval) {
		s.DetectSuspension()
	}
}

// DetectSuspension returns the detector's state after a reading of the clocks. Run calls it every SuspensionCheckInterval.
func (s *Set) DetectSuspension() protocol.SuspensionDetector {
	s.suspensionMutex.Lock()
	defer s.suspensionMutex.Unlock()
	if s.suspensions.ObserveClocks(protocol.NewClockReading(s.options.MonotonicClock(), s.options.WallClock())) {
		for _, r := range s.replicas.List() {
			r.updateState(func(current *state) { current.maxSuspendedHeadTime = current.head.GetMaxSuspendedHeadTime() })
		}
	}
	return s.suspensions
}
