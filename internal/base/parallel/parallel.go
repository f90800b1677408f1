// Package parallel runs loops with bounded concurrency.
package parallel

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// VisitRange calls visit for each index in [start, end), at most workerCount at a
// time. It stops at the first error, or when ctx ends.
func VisitRange[Index ~int | ~uint64](ctx context.Context, workerCount int, start, end Index, visit func(context.Context, Index) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	for index := start; index < end && groupCtx.Err() == nil; index++ {
		group.Go(func() error { return visit(groupCtx, index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// Visit is VisitRange over the elements of inputs.
func Visit[Input any](ctx context.Context, workerCount int, inputs []Input, visit func(context.Context, Input) error) error {
	return VisitRange(ctx, workerCount, 0, len(inputs), func(ctx context.Context, index int) error { return visit(ctx, inputs[index]) })
}

// Map returns the result of convert for each index and element of inputs, in order.
func Map[Input, Output any](workerCount int, inputs []Input, convert func(int, Input) Output) []Output {
	outputs := make([]Output, len(inputs))
	// Neither the context nor the visitor can fail.
	_ = VisitRange(context.Background(), workerCount, 0, len(inputs), func(_ context.Context, index int) error {
		outputs[index] = convert(index, inputs[index])
		return nil
	})
	return outputs
}
