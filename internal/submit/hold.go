package submit

import (
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/admission"
	"navarretrust.example/tilelog/internal/refusal"
)

const (
	// maxHeldInStall exceeds a healthy node's requests in flight at the peak rate, so that a
	// load balancer that counts connections does not prefer a node that refuses.
	maxHeldInStall = 256
	// After a stall, the refused clients retry at several times the usual rate. For
	// recoveryPeriod, a node admits only enough entries at once to keep its processors busy.
	maxAdmittedInRecovery = 512
	recoveryPeriod        = 5 * time.Second
)

var (
	errStalled    = refusal.SequencerUnavailable.Errorf("the sequencer has not answered for over %s, and %d requests already wait for it", holdTimeout, maxHeldInStall)
	errRecovering = refusal.SequencerOverloaded.Errorf("the shard is recovering from a stall: entries in flight exceed the limit for this request's priority")
)

// holdLimiter is a shard's circuit breaker. Holding every request hides a takeover. In a
// longer stall it only builds a backlog that delays the recovery, so then just enough
// are held to detect the end. See journal/stall-recovery.md.
type holdLimiter struct {
	mutex sync.Mutex
	// admittedCount is the number of new entries in flight.
	admittedCount int
	// unansweredAt is when the first entry since the sequencer's last answer was held, or zero.
	// Only verified entries are held, so invalid chains cannot simulate a stall.
	unansweredAt time.Time
	// heldAt is when the last entry was held, and stalledAt the time of the last errStalled.
	heldAt, stalledAt time.Time
}

// isIdle tolerates the short interval in which all held entries have timed out together.
func (l *holdLimiter) isIdle() bool { return time.Since(l.heldAt) > 2*holdTimeout }

func (l *holdLimiter) isStalled() bool {
	return !l.unansweredAt.IsZero() && time.Since(l.unansweredAt) > holdTimeout && !l.isIdle()
}

// admitEntry refuses a new entry, or counts it until releaseEntry.
func (l *holdLimiter) admitEntry(priority admission.Priority) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.admittedCount >= maxHeldInStall && l.isStalled():
		l.stalledAt = time.Now()
		return errStalled
	case l.admittedCount >= maxAdmittedInRecovery*memoryLimitPercents[priority]/100 && time.Since(l.stalledAt) < recoveryPeriod:
		return errRecovering
	}
	l.admittedCount++
	return nil
}

// holdEntry records that an admitted entry now waits for the sequencer.
func (l *holdLimiter) holdEntry() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if l.unansweredAt.IsZero() || l.isIdle() {
		l.unansweredAt = now
	}
	l.heldAt = now
}

func (l *holdLimiter) releaseEntry() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.admittedCount--
}

func (l *holdLimiter) recordAnswer() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unansweredAt = time.Time{}
}
