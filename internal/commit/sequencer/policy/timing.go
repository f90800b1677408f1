package policy

import (
	"time"
)

const (
	// delayWindow is the number of ticks whose delays add up to the allowance.
	delayWindow = 8
	// maxDelaySample keeps one stall from slowing the detection of the next failure much.
	maxDelaySample = 250 * time.Millisecond
	// pipelinedRoundCount rounds are in flight at a commit's slowest step. It is half of the pipeline's depth, since the step's duration varies.
	pipelinedRoundCount = 4
	maxRoundInterval    = 100 * time.Millisecond
	// maxUnusedIntervals is the capacity of the token bucket that paces the rounds.
	maxUnusedIntervals = 2
	// Up to 125 submit nodes together send the sequencer at most 1,250 messages a second.
	minForwardInterval, forwardIntervalPerNode, maxForwardInterval = 4 * time.Millisecond, 800 * time.Microsecond, 100 * time.Millisecond
)

// Allowance is what a node adds to its timeouts. A delay that it sees toward every peer comes from
// its own processor or link, or from a shortage that all share, and a takeover removes neither.
type Allowance time.Duration

// Update returns the allowance after a tick at which the least queueing delay toward any peer was delay.
func (a Allowance) Update(delay time.Duration) Allowance {
	return a - a/delayWindow + Allowance(min(delay, maxDelaySample))
}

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
