// Package wait provides waits that a context interrupts.
package wait

import (
	"context"
	"time"
)

// Sleep waits for duration or until ctx ends, and reports whether ctx is still live.
func Sleep(ctx context.Context, duration time.Duration) bool { return SleepOrWake(ctx, duration, nil) }

// SleepOrWake is like Sleep, but also returns once wake is closed or delivers a value.
func SleepOrWake(ctx context.Context, duration time.Duration, wake <-chan struct{}) bool {
	if duration > 0 {
		select {
		case <-ctx.Done():
		case <-wake:
		case <-time.After(duration):
		}
	}
	return ctx.Err() == nil
}

// Receive waits for an event or until ctx ends, and reports whether ctx is still live.
func Receive[Event any](ctx context.Context, events <-chan Event) bool {
	select {
	case <-ctx.Done():
	case <-events:
	}
	return ctx.Err() == nil
}
