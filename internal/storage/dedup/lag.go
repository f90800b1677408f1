package dedup

import (
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/format/ct"
)

// A replica is current while it lacks at most the entries of maxLagDuration. That is far less than
// a sequencer checks by itself, and within what it loads at a takeover.
const (
	maxLagDuration           = 300 * time.Millisecond
	minLagLimit, maxLagLimit = 8192, ct.SegmentSize
)

// computeMinWatermark returns the lowest watermark of a current replica, given the largest known tree size.
func (l *logState) computeMinWatermark(knownSize ct.TreeSize) ct.TreeSize {
	lagLimit := min(max(minLagLimit, l.growth.observe(uint64(knownSize))*maxLagDuration.Seconds()), maxLagLimit)
	return knownSize - min(knownSize, ct.TreeSize(lagLimit))
}

// rateMeter measures how fast a counter grows. It follows a rise at once, and a fall within seconds, so that it
// stays high through a pause and the burst that follows. The zero value is ready, and it is safe for concurrent use.
type rateMeter struct {
	mutex sync.Mutex
	// The current interval began at startTime, when the counter was at startCount.
	startTime         time.Time
	startCount, count uint64
	// previousRate is the result at startTime.
	previousRate float64
}

// observe returns the growth per second. It ignores a count below an earlier one, and measures from the first count above 0.
func (m *rateMeter) observe(count uint64) float64 {
	const interval, decayDuration = maxLagDuration, 2 * time.Second
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.count == 0 {
		m.startTime, m.startCount = time.Now(), count
	}
	m.count = max(m.count, count)
	elapsed := time.Since(m.startTime)
	decayed := m.previousRate * max(0, 1-elapsed.Seconds()/decayDuration.Seconds())
	rate := max(decayed, float64(m.count-m.startCount)/max(elapsed, interval).Seconds())
	if elapsed >= interval {
		m.startTime, m.startCount, m.previousRate = m.startTime.Add(elapsed), m.count, rate
	}
	return rate
}
