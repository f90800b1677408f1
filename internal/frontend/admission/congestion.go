package admission

import (
	"cmp"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/format/ct"
)

// The baseline is measured, not fixed, because normal latency depends on the disks and on the
// distance between nodes. The margins keep ordinary variation from slowing background work.
const (
	// A latency is normal up to normalFactor times the shard's minimum, plus normalMargin.
	normalFactor = 2
	normalMargin = 15 * time.Millisecond
	// The minimum covers the current and the previous minimumWindow.
	minimumWindow = time.Minute
	// smoothingPeriod is the time constant of the moving mean.
	smoothingPeriod = 200 * time.Millisecond
	// maxSampleAge is how long the mean stays valid without new entries.
	maxSampleAge = time.Second
)

// Congestion estimates how much longer than normal new entries take. That covers
// contention for any resource on their path: processors, disks and links, on any
// node. The zero value is ready for concurrent use.
type Congestion struct {
	mutex      sync.Mutex
	minimums   map[ct.ShardName]windowedMinimum
	meanExcess time.Duration
	sampledAt  time.Time
}

type windowedMinimum struct {
	current, previous time.Duration
	startedAt         time.Time
}

func (m *windowedMinimum) recordLatency(latency time.Duration, now time.Time) {
	if now.Sub(m.startedAt) > minimumWindow {
		*m = windowedMinimum{current: latency, previous: cmp.Or(m.current, latency), startedAt: now}
	}
	m.current = min(m.current, latency)
}

func (m *windowedMinimum) getLatency() time.Duration { return min(m.current, m.previous) }

// RecordLatency records the time from a request's header to the receipt for a new entry.
func (c *Congestion) RecordLatency(shard ct.ShardName, latency time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if c.minimums == nil {
		c.minimums = map[ct.ShardName]windowedMinimum{}
	}
	minimum := c.minimums[shard]
	minimum.recordLatency(latency, now)
	c.minimums[shard] = minimum

	excess := max(0, latency-normalFactor*minimum.getLatency()-normalMargin)
	weight := min(1, float64(now.Sub(c.sampledAt))/float64(smoothingPeriod))
	c.meanExcess += time.Duration(weight * float64(excess-c.meanExcess))
	c.sampledAt = now
}

// GetExcessLatency returns the recent mean of the latency above normal.
func (c *Congestion) GetExcessLatency() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.sampledAt) > maxSampleAge {
		return 0
	}
	return c.meanExcess
}
