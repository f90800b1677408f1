package scheduler

import (
	"cmp"
	"math"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	maxMeanAge = 2 * time.Second
	// growthWindow exceeds the time in which a node learns the size of a growing shard.
	growthWindow = 2 * time.Second
	// An fsync explains up to baselineFactor times the minimum of the current and the previous baselineWindow.
	baselineFactor = 2
	baselineWindow = time.Minute
	// wakeupsPerReceipt is about the number of goroutines that a receipt waits for in sequence.
	wakeupsPerReceipt = 10
)

// meanDelay is safe for concurrent use.
type meanDelay struct {
	mutex       sync.Mutex
	sum         time.Duration
	sampleCount int64
	// mean is the last result, which was computed at meanTime.
	mean     time.Duration
	meanTime time.Time
}

func (m *meanDelay) addSample(delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sum += delay
	m.sampleCount++
}

// takeMean returns the mean of the samples since its previous call. A long delay is
// reported only at its end, so without samples the last mean stays valid for maxMeanAge.
func (m *meanDelay) takeMean(now time.Time) (mean time.Duration, isValid bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.sampleCount > 0 {
		m.mean = m.sum / time.Duration(m.sampleCount)
		m.meanTime = now
		m.sum, m.sampleCount = 0, 0
	}
	if now.Sub(m.meanTime) > maxMeanAge {
		return 0, false
	}
	return m.mean, true
}

// baseline separates a device's queue from its own latency. It is safe for concurrent use.
type baseline struct {
	mutex                           sync.Mutex
	currentMinimum, previousMinimum time.Duration
	windowStart                     time.Time
}

func (b *baseline) computeExcess(latency time.Duration, now time.Time) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now.Sub(b.windowStart) > baselineWindow {
		b.previousMinimum = cmp.Or(b.currentMinimum, latency)
		b.currentMinimum = latency
		b.windowStart = now
	}
	b.currentMinimum = min(b.currentMinimum, latency)
	return max(0, latency-baselineFactor*min(b.currentMinimum, b.previousMinimum))
}

// growthMeter estimates the log's growth. The rate rises within a window, and falls at its end.
type growthMeter struct {
	// rate is in entries per second.
	rate        float64
	entryCount  uint64
	windowStart time.Time
}

func (g *growthMeter) addSample(newEntryCount uint64, now time.Time) {
	if g.windowStart.IsZero() {
		g.windowStart = now.Add(-growthWindow)
	}
	g.entryCount += newEntryCount
	elapsed := now.Sub(g.windowStart)
	if elapsed < growthWindow {
		g.rate = max(g.rate, float64(g.entryCount)/growthWindow.Seconds())
		return
	}
	g.rate = float64(g.entryCount) / elapsed.Seconds()
	g.entryCount = 0
	g.windowStart = now
}

// NewProcessorMeter returns a value for Options.MeasureProcessorDelay, from the time that this
// process's goroutines were runnable before they ran.
func NewProcessorMeter() func() time.Duration {
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	var previousSeconds, previousCount float64
	return func() time.Duration {
		metrics.Read(samples)
		histogram := samples[0].Value.Float64Histogram()
		var seconds, count float64
		for i, bucketCount := range histogram.Counts {
			seconds += float64(bucketCount) * math.Max(0, histogram.Buckets[i])
			count += float64(bucketCount)
		}
		meanSeconds := (seconds - previousSeconds) / max(1, count-previousCount)
		previousSeconds, previousCount = seconds, count
		return time.Duration(wakeupsPerReceipt * meanSeconds * float64(time.Second))
	}
}
