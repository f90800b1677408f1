package policy

import "time"

const (
	// delayWindow is the number of ticks whose delays add up to the allowance.
	delayWindow = 8
	// maxDelaySample keeps one stall from slowing the detection of the next failure much.
	maxDelaySample = 250 * time.Millisecond
	// pipelinedRoundCount rounds are in flight when commits are slow.
	pipelinedRoundCount = 6
	maxRoundInterval    = 100 * time.Millisecond
)

// Allowance is what a node adds to its timeouts. A delay that it sees toward every peer comes from
// its own processor or link, or from a shortage that all share, and a takeover removes neither.
type Allowance time.Duration

// Update returns the allowance after a tick at which the least queueing delay toward any peer was delay.
func (a Allowance) Update(delay time.Duration) Allowance {
	return a - a/delayWindow + Allowance(min(delay, maxDelaySample))
}

// ComputeRoundInterval returns the least time between two rounds. While commits are slow, from
// distance or from contention, more frequent rounds would cost work and save little latency.
func ComputeRoundInterval(minInterval, commitLatency time.Duration) time.Duration {
	return max(minInterval, min(commitLatency/pipelinedRoundCount, maxRoundInterval))
}
