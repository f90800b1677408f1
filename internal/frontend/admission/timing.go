package admission

import "time"

// HoldTimeout bounds a request's waits for other nodes and for disks, including retries
// across a takeover. With the signing of a receipt it stays under 2 s, after which a CA
// has chosen another log.
const HoldTimeout = 1750 * time.Millisecond

// Timing has the times of one public request.
type Timing struct {
	// HeaderTime is when the header arrived, which may be long before the handler's call.
	HeaderTime time.Time
	// Deadline is at most HoldTimeout after HeaderTime.
	Deadline time.Time
}
