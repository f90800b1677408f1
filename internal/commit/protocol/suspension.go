package protocol

import "time"

// ClockReading has both clocks, because a restore of a machine's memory may advance only one of them.
type ClockReading struct{ monotonicTime, wallTime time.Time }

// NewClockReading keeps wallTime from being compared by its monotonic part.
func NewClockReading(monotonicTime, wallTime time.Time) ClockReading {
	return ClockReading{monotonicTime, wallTime.Round(0)}
}

// HasGapAfter reports whether either clock has advanced by more than MaxCommitGap since earlier.
func (r ClockReading) HasGapAfter(earlier ClockReading) bool {
	return max(r.monotonicTime.Sub(earlier.monotonicTime), r.wallTime.Sub(earlier.wallTime)) > MaxCommitGap
}

// SuspensionDetector finds the times in which a process did not run. The process may then
// have been restored with its memory.
type SuspensionDetector struct {
	lastReading ClockReading
	// resumeTime is the wall time at which the last suspension ended, or zero. It is never in the future.
	resumeTime time.Time
}

// ObserveClocks reports whether a suspension has ended since the previous call. A running
// process must call it more often than MaxCommitGap.
func (d *SuspensionDetector) ObserveClocks(now ClockReading) (hasResumed bool) {
	hasResumed = !d.lastReading.monotonicTime.IsZero() && now.HasGapAfter(d.lastReading)
	// A resumeTime in the future is from a fast clock that has been corrected.
	if hasResumed || d.resumeTime.After(now.wallTime) {
		d.resumeTime = now.wallTime
	}
	d.lastReading = now
	return hasResumed
}

// WasSuspendedAt reports whether the shard had not advanced beyond head when the last suspension ended.
// maxSuspendedHeadTime is GetMaxSuspendedHeadTime of the head that the process knew at that moment, or zero.
func (d SuspensionDetector) WasSuspendedAt(head Head, maxSuspendedHeadTime time.Time) bool {
	// The second bound covers nodes that were suspended later than this process.
	headTime := head.Timestamp.Time()
	return !headTime.After(maxSuspendedHeadTime) || !headTime.After(d.resumeTime.Add(-MaxCommitGap))
}

// GetMaxSuspendedHeadTime bounds the heads that a shard had when a process that knew h was suspended.
func (h Head) GetMaxSuspendedHeadTime() time.Time { return h.Timestamp.Time().Add(MaxCommitGap) }
