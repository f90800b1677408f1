package writeset

import (
	"cmp"
	"context"
	"time"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/replica"
)

// handlePull makes the local member copy from another. The copy ends with ctx.
func (t Transport) handlePull(ctx context.Context, request *protocolpb.Request) (*protocolpb.Response, error) {
	callSource := func(source topology.NodeName, read *protocolpb.Request, timeout time.Duration, callback func(*protocolpb.Response, error)) {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			response, err := t.Call(ctx, source, read)
			callback(response, cmp.Or(err, t.waitAfterChunk(ctx, read, response)))
		}()
	}
	results := make(chan replica.Result, 1)
	t.Replicas.HandlePull(request, callSource, func(response *protocolpb.Response, err error) {
		results <- replica.Result{Response: response, Err: err}
	})
	select {
	case result := <-results:
		return result.Response, result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// waitAfterChunk paces the source and the receiver of a background copy. The log's growth in entries sets the rate, so
// a chunk of large entries costs no more than one of as many small entries.
func (t Transport) waitAfterChunk(ctx context.Context, request *protocolpb.Request, response *protocolpb.Response) error {
	if !request.GetReadTail().GetIsBackground() {
		return nil
	}
	return t.Scheduler.WaitForTurn(ctx, scheduler.CatchUp, int(response.GetChunk().GetBlockEntryCount()))
}
