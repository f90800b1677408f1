package hedge

import (
	"context"
	"errors"
	"time"
)

// ReadInline is like Read, but reads the first replica on the caller's goroutine, so it
// starts none unless that read is slow. The read must return as soon as its context ends.
func ReadInline[Replica, Value any](
	ctx context.Context, replicas []Replica, delay time.Duration, read func(context.Context, Replica) (Value, error),
) (zero Value, _ error) {
	switch len(replicas) {
	case 0:
		return zero, ErrNoReplica
	case 1:
		return read(ctx, replicas[0])
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var laterValue Value
	laterErrs := make(chan error, 1)
	readLater := func() {
		var err error
		if laterValue, err = Read(ctx, replicas[1:], delay, read); err == nil {
			cancel()
		}
		laterErrs <- err
	}
	timer := time.AfterFunc(delay, readLater)
	value, err := read(ctx, replicas[0])
	switch isOnlyRead := timer.Stop(); {
	case err == nil:
		return value, nil
	case isOnlyRead && ctx.Err() != nil:
		return zero, errors.Join(err, ctx.Err())
	case isOnlyRead:
		readLater()
	}
	if laterErr := <-laterErrs; laterErr != nil {
		return zero, errors.Join(err, laterErr)
	}
	return laterValue, nil
}
