// Package wait provides a sleep that a context interrupts.
package wait

import (
	"context"
	"time"
)

// Sleep waits for duration or until ctx ends, and reports whether ctx is still live.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(duration):
		}
	}
	return ctx.Err() == nil
}
