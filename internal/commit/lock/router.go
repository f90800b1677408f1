package lock

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/base/hedge"
	"navarretrust.example/tilelog/internal/base/wait"
)

// RetryPolicy sets the pace of a client's attempts. Timeouts and delays double.
type RetryPolicy struct {
	// firstTimeout bounds the wait for a silent member.
	firstTimeout, firstDelay, maxDelay time.Duration
}

var (
	// FastRetries is for lock nodes, operators and hedged transactions, which are few.
	FastRetries = RetryPolicy{firstTimeout: 400 * time.Millisecond, firstDelay: time.Millisecond, maxDelay: 100 * time.Millisecond}
	// SlowRetries is for the others. Thousands of them must not overload a lock that is starting.
	SlowRetries = RetryPolicy{firstTimeout: 800 * time.Millisecond, firstDelay: 200 * time.Millisecond, maxDelay: 2 * time.Second}
)

// minHedgeDelay is the least wait for one member before another gets the same transaction.
const minHedgeDelay = 100 * time.Millisecond

// router sends calls to one member until it fails, and then to the next.
type router struct {
	getConnection func(index int) grpc.ClientConnInterface
	policy        RetryPolicy
	index         atomic.Int64
	latencies     hedge.DelayEstimator
	// hasOvertakenLocal means that the last transaction got its answer from this router's member, and not from the local one.
	hasOvertakenLocal atomic.Bool
	// start, unless nil, is closed once calls may be sent.
	start <-chan struct{}
}

// getHedgeDelay keeps a lock whose members are all slow from getting each transaction several times.
func (r *router) getHedgeDelay() time.Duration { return max(minHedgeDelay, r.latencies.GetDelay()/2) }

// measureAttempt times one member's answer. The whole transaction's latency would include the hedge delay, and so raise it.
func (r *router) measureAttempt(run func() (*etcdserverpb.TxnResponse, error)) (*etcdserverpb.TxnResponse, error) {
	startTime := time.Now()
	response, err := run()
	if err == nil {
		// An election must not delay the hedges after it.
		r.latencies.RecordLatency(min(time.Since(startTime), r.getHedgeDelay()))
	}
	return response, err
}

// Invoke retries until ctx ends.
func (r *router) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	if r.start != nil && !wait.Receive(ctx, r.start) {
		return status.FromContextError(ctx.Err()).Err()
	}
	for timeout, delay := r.policy.firstTimeout, r.policy.firstDelay; ; delay = min(2*delay, r.policy.maxDelay) {
		index := r.index.Load()
		attemptCtx, cancel := context.WithTimeout(ctx, timeout)
		err := r.getConnection(int(index)).Invoke(attemptCtx, method, request, response, options...)
		cancel()
		switch status.Code(err) {
		case codes.DeadlineExceeded:
			timeout *= 2
		case codes.Unavailable:
		default:
			return err
		}
		r.index.CompareAndSwap(index, index+1)
		if !wait.Sleep(ctx, delay-rand.N(delay/2)) {
			return err
		}
	}
}

// hedgeTransaction asks up to three members, of which two may have failed. The one
// that answers gets the later calls.
func (r *router) hedgeTransaction(ctx context.Context, request *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	first := r.index.Load()
	return hedge.Read(ctx, []int64{first, first + 1, first + 2}, r.getHedgeDelay(), func(ctx context.Context, index int64) (*etcdserverpb.TxnResponse, error) {
		attempt := &router{getConnection: r.getConnection, policy: FastRetries}
		attempt.index.Store(index)
		response, err := r.measureAttempt(func() (*etcdserverpb.TxnResponse, error) { return etcdserverpb.NewKVClient(attempt).Txn(ctx, request) })
		if err == nil {
			r.index.CompareAndSwap(first, attempt.index.Load())
		}
		return response, err
	})
}

// NewStream opens a watch stream. Its errors are final: etcd's client would
// otherwise resume at a revision that means nothing after a cold start.
func (r *router) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	stream, err := r.getConnection(int(r.index.Load())).NewStream(ctx, description, method, options...)
	return finalStream{stream}, makeFinal(err)
}

type finalStream struct{ grpc.ClientStream }

func (s finalStream) RecvMsg(message any) error { return makeFinal(s.ClientStream.RecvMsg(message)) }

func makeFinal(err error) error {
	if err == nil {
		return nil
	}
	return status.Error(codes.Aborted, err.Error())
}
