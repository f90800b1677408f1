package machine

import (
	"slices"
	"time"
)

// journal/adaptive-intervals.md explains these values.
const (
	jitterFactor = 6
	// jitterWindow is the reciprocal of a batch's weight in the moving mean.
	jitterWindow = 16
)

// latencyJitter is the moving mean of the difference between the latencies of consecutive
// batches. Contention for processors, disks or links raises it, and distance does not.
type latencyJitter struct {
	previousLatency, mean time.Duration
}

// recordLatency bounds each sample, so that a single stall changes the mean little.
func (j *latencyJitter) recordLatency(latency time.Duration) {
	sample := min((latency - j.previousLatency).Abs(), 3*j.mean+time.Millisecond)
	j.previousLatency, j.mean = latency, j.mean+(sample-j.mean)/jitterWindow
}

// computeBatchInterval returns the least time between batches. Most of a small batch's
// cost is fixed, so the interval doubles while another shard on this node is committing.
// Under contention it grows until all busy shards together cut as many batches as one.
func (t *term) computeBatchInterval() time.Duration {
	interval := t.machine.Limits.BatchInterval
	isCommitting := func(s *shard) bool {
		return s.term != nil && s.term != t && s.term.unpublishedBytes > batchOverheadBytes
	}
	if slices.ContainsFunc(t.machine.shards, isCommitting) {
		interval *= 2
	}
	if t.queueBytes >= t.machine.Limits.PipelineBytes {
		return interval
	}
	var sharedInterval time.Duration
	for _, s := range t.machine.shards {
		if s.isWatched() && s.computeRate() >= continuousRate {
			sharedInterval += t.machine.Limits.BatchInterval
		}
	}
	return max(interval, min(sharedInterval, jitterFactor*t.jitter.mean))
}
