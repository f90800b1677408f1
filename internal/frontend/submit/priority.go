package submit

import (
	"math"
	"time"

	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/refusal"
)

// Priorities, from last shed to first shed. See journal/overload.md.
const (
	// priorityCommitted is the signature of a new entry, whose other costs are spent.
	priorityCommitted admission.Priority = iota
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
	memoryBytes     = 256 << 20
)

var (
	maxQueueDelays = [...]time.Duration{
		priorityCommitted:      maxSigningDelay,
		priorityPrecertificate: time.Second,
		priorityCertificate:    700 * time.Millisecond,
		priorityOld:            500 * time.Millisecond,
		priorityDuplicate:      maxSigningDelay,
	}
	// maxCreditDelays leave an admitted request most of admission.HoldTimeout.
	maxCreditDelays = [...]time.Duration{
		priorityPrecertificate: 700 * time.Millisecond,
		priorityCertificate:    600 * time.Millisecond,
		priorityOld:            200 * time.Millisecond,
		priorityDuplicate:      100 * time.Millisecond,
	}
	// maxGateDelays shed the lower priorities, whose refusals shorten the wait for precertificates.
	maxGateDelays = [...]time.Duration{
		priorityPrecertificate: math.MaxInt64,
		priorityCertificate:    3 * admission.MinOverloadDelay,
		priorityOld:            0,
		priorityDuplicate:      0,
	}
	errGateDelay = refusal.QueueDelay.Errorf("requests arrive faster than this node can answer them")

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

// checkBacklog returns the refusal that the node's load implies for a priority.
func (h *Handler) checkBacklog(priority admission.Priority, client admission.Client, gateDelay time.Duration) error {
	if gateDelay > maxGateDelays[priority] {
		return errGateDelay
	}
	return h.processors.CheckBacklog(priority, client)
}

// checkAdmission sheds a parsed request before it costs a lookup or a signature.
func (s *submission) checkAdmission() error {
	if err := s.reservation.Grow(0, memoryLimitPercents[s.priority]); err != nil {
		return err
	}
	return s.handler.checkBacklog(s.priority, s.client, s.gateDelay)
}
