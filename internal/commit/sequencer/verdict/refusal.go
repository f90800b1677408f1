// Package verdict decides whether a takeover may continue a shard from the tail that it found. Its functions
// are pure: package machine gathers the facts, and carries out the verdict.
package verdict

import (
	"errors"
	"fmt"
)

// ErrHalted reports a fork, or evidence that more than f disks were rolled back.
var ErrHalted = errors.New("shard is halted and signs nothing")

// Reason identifies why a shard has no sequencer. The values appear in status.json, so they never change.
type Reason string

// Refusal is the error of a takeover that may not proceed.
type Refusal struct { //nolint:errname // It is also a field of Verdict, which is no error.
	Reason  Reason
	Message string
	// IsHalted means that waiting does not help, and that the Refusal wraps ErrHalted.
	IsHalted bool
}

// NewHalt returns a Refusal that wraps ErrHalted.
func NewHalt(reason Reason, format string, arguments ...any) *Refusal {
	return &Refusal{Reason: reason, Message: fmt.Sprintf(format, arguments...), IsHalted: true}
}

// NewRefusal returns a Refusal that does not wrap ErrHalted.
func NewRefusal(reason Reason, format string, arguments ...any) *Refusal {
	return &Refusal{Reason: reason, Message: fmt.Sprintf(format, arguments...)}
}

func (r *Refusal) Error() string {
	if r.IsHalted {
		return ErrHalted.Error() + ": " + r.Message
	}
	return r.Message
}

// Unwrap returns ErrHalted if r.IsHalted is set.
func (r *Refusal) Unwrap() error {
	if r.IsHalted {
		return ErrHalted
	}
	return nil
}

// AsError returns nil for a nil r, which a conversion to error would not.
func (r *Refusal) AsError() error {
	if r == nil {
		return nil
	}
	return r
}

// GetReason returns the Reason of the first Refusal in err's tree, or "".
func GetReason(err error) Reason {
	if refusal, isRefusal := errors.AsType[*Refusal](err); isRefusal {
		return refusal.Reason
	}
	return ""
}
