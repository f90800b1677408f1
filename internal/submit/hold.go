package submit

import (
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/refusal"
)

// maxHeldInStall exceeds a healthy node's requests in flight at the peak rate, so that a
// load balancer that counts connections does not prefer a node that refuses.
const maxHeldInStall = 256

var errStalled = refusal.SequencerUnavailable.Errorf("the sequencer has not answered for over %s, and %d requests already wait for it", holdTimeout, maxHeldInStall)

// holdLimiter is a shard's circuit breaker. Holding every request hides a takeover. In a
// longer stall it only builds a backlog that delays the recovery, so then just enough
// are held to detect the end. See journal/stall-recovery.md.
type holdLimiter struct {
	mutex sync.Mutex
	// heldCount counts verified entries only, so invalid chains cannot cause refusals.
	heldCount int
	// progressAt is the later of the sequencer's last answer and the last time at which heldCount was 0.
	progressAt time.Time
}

// checkLimit returns errStalled if a new entry must be refused.
func (l *holdLimiter) checkLimit() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.heldCount >= maxHeldInStall && time.Since(l.progressAt) > holdTimeout {
		return errStalled
	}
	return nil
}

func (l *holdLimiter) addRequest() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.heldCount++; l.heldCount == 1 {
		l.progressAt = time.Now()
	}
}

func (l *holdLimiter) removeRequest() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.heldCount--
}

func (l *holdLimiter) recordAnswer() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.progressAt = time.Now()
}
