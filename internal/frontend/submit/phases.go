package submit

import (
	"time"
)

// phase is a part of the time from a request's header to its receipt. Every instant belongs to exactly one.
type phase uint8

const (
	// phaseReceive is the wait for the body, and its decoding.
	phaseReceive phase = iota
	phaseParse
	phaseLookup
	// phaseBatchWait is the wait for a batch, and for its processor and credits.
	phaseBatchWait
	phaseVerify
	// phaseCommit is the call to the sequencer.
	phaseCommit
	phaseSignWait
	phaseSign
	// phaseWakeup is the wait of the request's goroutine for a processor, once its result is ready.
	phaseWakeup
	// phaseRetryWait is the backoff after a transient failure.
	phaseRetryWait
	// phaseDuplicate is the search for a logged entry, and the proof of its inclusion.
	phaseDuplicate
	phaseCount
)

var phaseNames = [phaseCount]string{
	phaseReceive: "receive", phaseParse: "parse", phaseLookup: "lookup",
	phaseBatchWait: "batch_wait", phaseVerify: "verify", phaseCommit: "commit", phaseSignWait: "sign_wait",
	phaseSign: "sign", phaseWakeup: "wakeup", phaseRetryWait: "retry_wait", phaseDuplicate: "duplicate",
}

// phaseClock divides a request's time among the phases. The durations add up to total.
type phaseClock struct {
	startTime time.Time
	total     time.Duration
	durations [phaseCount]time.Duration
}

// endPhase attributes the time since the previous call to ended.
func (c *phaseClock) endPhase(ended phase) { c.advanceTo(time.Since(c.startTime), ended) }

func (c *phaseClock) advanceTo(total time.Duration, ended phase) {
	c.durations[ended] += total - c.total
	c.total = total
}

// endPhaseOfJobs reads the time once for all jobs.
func endPhaseOfJobs(jobs []*job, ended phase) {
	now := time.Now()
	for _, current := range jobs {
		current.clock.advanceTo(now.Sub(current.clock.startTime), ended)
	}
}
