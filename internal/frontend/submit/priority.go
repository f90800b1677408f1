package submit

import (
	"time"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

// Priorities, from last shed to first shed. See journal/overload.md.
const (
	// priorityVerified is that of a new entry after its verification, when most of its cost is spent.
	priorityVerified admission.Priority = iota
	priorityPrecertificate
	priorityCertificate
	priorityOld
	// priorityDuplicate also covers clients that mostly send invalid signatures.
	priorityDuplicate
)

const (
	// oldAge exceeds the 48 hours by which CAs may backdate NotBefore.
	oldAge = 49 * time.Hour

	maxSigningDelay = 400 * time.Millisecond
	memoryBytes     = 384 << 20
)

const (
	// MaxMemoryBytes is the budget of pending submissions.
	MaxMemoryBytes = memoryBytes
	// MaxRequestCount typical submissions fill that budget.
	MaxRequestCount = memoryBytes / requestBytes
)

var (
	maxQueueDelays = [...]time.Duration{
		priorityVerified:       maxSigningDelay,
		priorityPrecertificate: time.Second,
		priorityCertificate:    700 * time.Millisecond,
		priorityOld:            500 * time.Millisecond,
		priorityDuplicate:      maxSigningDelay,
	}
	memoryLimitPercents = [...]int{
		priorityPrecertificate: 100,
		priorityCertificate:    70,
		priorityOld:            50,
		priorityDuplicate:      40,
	}
)

// selectPriority takes the time since the certificate's NotBefore as age.
func selectPriority(isPrecertificate bool, age time.Duration, isClientSuspect bool) admission.Priority {
	switch {
	case isClientSuspect:
		return priorityDuplicate
	case age > oldAge:
		return priorityOld
	case isPrecertificate:
		return priorityPrecertificate
	}
	return priorityCertificate
}

// checkAdmission sheds a parsed request before it costs a lookup or a signature.
func (s *submission) checkAdmission() error {
	if err := s.reservation.Grow(0, memoryLimitPercents[s.priority]); err != nil {
		return err
	}
	return s.pipeline.checkBacklog(s.shard.Signer.Name, s.priority, s.client)
}
