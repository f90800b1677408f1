package policy

import (
	"time"
)

const (
	// pipelinedRoundCount rounds are in flight at a commit's slowest step. It is half of the pipeline's depth, since the step's duration varies.
	pipelinedRoundCount = 4
	maxRoundInterval    = 100 * time.Millisecond
	// maxUnusedIntervals is the capacity of the token bucket that paces the rounds.
	maxUnusedIntervals = 2
	// Up to 125 submit nodes together send the sequencer at most 1,250 messages a second.
	minForwardInterval, forwardIntervalPerNode, maxForwardInterval = 4 * time.Millisecond, 800 * time.Microsecond, 100 * time.Millisecond
)

// ComputeNextRoundTime returns the earliest time of the round after one that was permitted from permitTime and starts at now.
// Unused time carries over, so that a submission rarely waits while the load is low. stepDuration is that of a commit's
// slowest step beyond the distance. More frequent rounds would fill the pipeline, and add to any overload.
func ComputeNextRoundTime(now, permitTime time.Time, minInterval, stepDuration time.Duration) time.Time {
	interval := max(minInterval, min(stepDuration/pipelinedRoundCount, maxRoundInterval))
	return now.Add(interval - min(now.Sub(permitTime), maxUnusedIntervals*minInterval))
}

// ComputeForwardInterval returns the least time between two messages from one submit node to the sequencer.
func ComputeForwardInterval(submitNodeCount int) time.Duration {
	return min(max(minForwardInterval, time.Duration(submitNodeCount)*forwardIntervalPerNode), maxForwardInterval)
}
