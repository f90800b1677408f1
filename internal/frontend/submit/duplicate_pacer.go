package submit

import (
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

const (
	// A delay is duplicateDelayFactor times the excess latency of new entries.
	duplicateDelayFactor = 16
	// maxDuplicateDelay stays below the 600 ms after which the load balancer repeats a request.
	maxDuplicateDelay = 400 * time.Millisecond
	// Up to maxRetryAge after its entry, a duplicate is probably the retry of a CA that is still waiting.
	maxRetryAge       = 2 * admission.HoldTimeout
	maxExemptionCount = 256
)

// duplicatePacer delays a flood of duplicates while new entries are slow. Unlike a priority, that also
// leaves new entries the processors and links of other nodes. The zero value is ready.
type duplicatePacer struct {
	mutex sync.Mutex
	// Each new entry exempts one duplicate: fewer duplicates than new entries are not what slows them.
	exemptionCount int
}

func (p *duplicatePacer) recordNewEntry() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.exemptionCount = min(p.exemptionCount+1, maxExemptionCount)
}

// planDelay is called once for each duplicate.
func (p *duplicatePacer) planDelay(excessLatency, entryAge time.Duration) time.Duration {
	if excessLatency == 0 || entryAge <= maxRetryAge {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.exemptionCount > 0 {
		p.exemptionCount--
		return 0
	}
	return min(duplicateDelayFactor*excessLatency, maxDuplicateDelay)
}
