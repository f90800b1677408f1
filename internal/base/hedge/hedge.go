// Package hedge reads from whichever of several replicas answers first.
package hedge

import (
	"context"
	"errors"
	"time"
)

// ErrNoReplica reports an empty list of replicas.
var ErrNoReplica = errors.New("no replica is known")

// Read calls read for replicas in order, and returns the first success. It starts
// the next call when one fails or delay passes, and cancels the rest on return.
func Read[Replica, Value any](
	ctx context.Context, replicas []Replica, delay time.Duration, read func(context.Context, Replica) (Value, error),
) (zero Value, err error) {
	if len(replicas) == 0 {
		return zero, ErrNoReplica
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		value Value
		err   error
	}
	results := make(chan result, len(replicas))
	for startedCount, failedCount := 0, 0; failedCount < len(replicas); {
		var timeout <-chan time.Time
		if startedCount < len(replicas) {
			go func(replica Replica) {
				value, err := read(ctx, replica)
				results <- result{value, err}
			}(replicas[startedCount])
			startedCount, timeout = startedCount+1, time.After(delay)
		}
		select {
		case r := <-results:
			if r.err == nil {
				return r.value, nil
			}
			failedCount, err = failedCount+1, errors.Join(err, r.err)
		case <-timeout:
		case <-ctx.Done():
			return zero, errors.Join(err, ctx.Err())
		}
	}
	return zero, err
}
