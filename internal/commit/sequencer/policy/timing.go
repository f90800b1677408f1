package policy

import (
	"time"
)

const (
	// delayWindow is the number of ticks whose delays add up to the allowance.
	delayWindow = 8
	// maxDelaySample keeps one stall from slowing the detection of the next failure much.
	maxDelaySample = 250 * time.Millisecond
	// pipelinedRoundCount rounds are in flight when commits are slow.
	pipelinedRoundCount = 6
	maxRoundInterval    = 100 * time.Millisecond
	// maxUnusedIntervals is the capacity of the token bucket that paces the rounds.
	maxUnusedIntervals = 2
	// MinPipelineDepth applies within one site. The maximum bounds a swap, which lists all earlier ones in flight.
	MinPipelineDepth = 3
	maxPipelineDepth = 8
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
// Unused time carries over, so that a submission rarely waits while the load is low. queueingDelay is the part of a commit's
// latency that distance does not explain. While it is high, more frequent rounds would only add to it.
func ComputeNextRoundTime(now, permitTime time.Time, minInterval, queueingDelay time.Duration) time.Time {
	interval := max(minInterval, min(queueingDelay/pipelinedRoundCount, maxRoundInterval))
	return now.Add(interval - min(now.Sub(permitTime), maxUnusedIntervals*minInterval))
}

// ComputePipelineDepth returns how many calls must be in flight so that no round waits for an earlier one's answer.
func ComputePipelineDepth(roundTrip, roundInterval time.Duration) int {
	return min(max(MinPipelineDepth, int(roundTrip/roundInterval)+2), maxPipelineDepth)
}

// ComputeForwardInterval returns the least time between two messages from one submit node to the sequencer.
func ComputeForwardInterval(submitNodeCount int) time.Duration {
	return min(max(minForwardInterval, time.Duration(submitNodeCount)*forwardIntervalPerNode), maxForwardInterval)
}
