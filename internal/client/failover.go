package client

import (
	"context"
	"time"

	"navarretrust.example/tilelog/internal/base/hedge"
)

// failoverDelay is the time within which a working node answers a submission.
const failoverDelay = 2 * time.Second

// runWithFailover runs operation at the log's address, and at each further one when the previous has failed or failoverDelay
// has passed. It returns the first success, or the first error that isFinal for every address, or else all errors.
func runWithFailover[Value any](
	ctx context.Context, log Log, isFinal func(error) bool, operation func(context.Context, Log) (Value, error),
) (Value, error) {
	type answer struct {
		value Value
		err   error
	}
	logs := []Log{log}
	for _, nodeURL := range log.nodeURLs {
		if other := log.ViaNode(nodeURL); other.SubmissionURL != log.SubmissionURL {
			logs = append(logs, other)
		}
	}
	result, err := hedgeAddresses(ctx, logs, func(ctx context.Context, log Log) (answer, error) {
		value, err := operation(ctx, log)
		if err != nil && (ctx.Err() != nil || !isFinal(err)) {
			return answer{}, err
		}
		return answer{value, err}, nil
	})
	if err != nil {
		return result.value, err
	}
	return result.value, result.err
}

// hedgeAddresses is hedge.Read with failoverDelay, but fails only after every operation has returned. When ctx
// ends, each therefore still reports why it was retrying.
func hedgeAddresses[Address, Value any](ctx context.Context, addresses []Address, operation func(context.Context, Address) (Value, error)) (Value, error) {
	return hedge.Read(context.WithoutCancel(ctx), addresses, failoverDelay, func(hedgeContext context.Context, address Address) (Value, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(hedgeContext, cancel)()
		return operation(ctx, address)
	})
}
