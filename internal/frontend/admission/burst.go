package admission

import "time"

const (
	// A burst reserves at least minBurstBytes, about 500 requests, and ends once usage
	// has fallen by burstEndRatio.
	minBurstBytes = 16 << 20
	burstEndRatio = 4
	// minBurstInterval bounds the work that an oscillating load can cause.
	minBurstInterval = time.Second
)

// burstDetector finds the ends of bursts in a series of memory usages.
type burstDetector struct {
	peakBytes int
	endedAt   time.Time
}

func (d *burstDetector) observeUsage(usedBytes int) (hasEnded bool) {
	d.peakBytes = max(d.peakBytes, usedBytes)
	if d.peakBytes < minBurstBytes || usedBytes > d.peakBytes/burstEndRatio || time.Since(d.endedAt) < minBurstInterval {
		return false
	}
	d.peakBytes, d.endedAt = 0, time.Now()
	return true
}
