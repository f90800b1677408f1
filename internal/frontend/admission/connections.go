package admission

import (
	"time"

	"navarretrust.example/tilelog/internal/frontend/refusal"
)

const (
	// A shorter wait for a handshake is part of a burst.
	maxHandshakeDelay = 250 * time.Millisecond
	// A client's pools are used unevenly, so some are empty well before all its connections are busy.
	maxBusyPercent, maxPrecertificateBusyPercent = 50, 70
)

var errNoConnections = refusal.QueueDelay.Errorf("the node is overloaded: this client's new connections wait for their TLS handshakes")

// ConnectionUse describes the TLS connections of one peer address.
type ConnectionUse struct {
	// HandshakeDelay is the wait of its oldest connection whose handshake has not begun.
	HandshakeDelay time.Duration
	// BusyCount of its OpenCount established connections have a submission in progress.
	BusyCount, OpenCount int
}

// CheckBacklog refuses a submission while its peer lacks connections. The peer's other submissions then wait in its own
// pool, where the node can neither order nor shed them, and each causes a handshake. A refusal frees a connection at once.
// Without this rule, an overload outlasts its cause: see journal/admission.md.
func (u ConnectionUse) CheckBacklog(isPrecertificate bool) error {
	limitPercent := maxBusyPercent
	if isPrecertificate {
		limitPercent = maxPrecertificateBusyPercent
	}
	if u.HandshakeDelay > maxHandshakeDelay && u.BusyCount*100 > u.OpenCount*limitPercent {
		return errNoConnections
	}
	return nil
}
