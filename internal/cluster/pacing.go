package cluster

import (
	"context"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/clusterpb"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

const (
	// A starting node makes about fifty calls to the lock once it has the table. A relay with one
	// core therefore sends at most one table per minTableInterval, and fewer while the lock is slow.
	minTableInterval   = 100 * time.Millisecond
	tableLatencyFactor = 4
	// While the table keeps changing, relays with one core together answer one poll per pollDelayPerNode.
	pollDelayPerNode = 4 * time.Millisecond
)

var errRelayBusy = status.Error(codes.ResourceExhausted, "other nodes are waiting for the membership table")

// tablePacer limits the rate at which a relay sends the whole table, and so the rate at which nodes start.
// Nodes that receipts depend on have their own queue, so they do not wait behind the others.
type tablePacer struct {
	signers, others *semaphore.Weighted
	readLock        func()
}

func newTablePacer(readLock func()) tablePacer {
	return tablePacer{signers: semaphore.NewWeighted(1), others: semaphore.NewWeighted(1), readLock: readLock}
}

// waitForTurn returns errRelayBusy after timeout.
func (p tablePacer) waitForTurn(ctx context.Context, isSigner bool, timeout time.Duration) error {
	queue := p.others
	if isSigner {
		queue = p.signers
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if queue.Acquire(ctx, 1) != nil {
		return errRelayBusy
	}
	go func() {
		defer queue.Release(1)
		startTime := time.Now()
		p.readLock()
		latency := time.Since(startTime)
		time.Sleep(max(divideByCores(minTableInterval), tableLatencyFactor*latency) - latency)
	}()
	return nil
}

func divideByCores(duration time.Duration) time.Duration {
	return duration / time.Duration(runtime.NumCPU())
}

// getMaxPollDelay is the delay of a relay with one core.
func (r *Registry) getMaxPollDelay() time.Duration {
	return time.Duration(len(r.Nodes())) * pollDelayPerNode
}

// delayPoll coalesces changes. It ends early for a change of the caller's own record, which may need its reaction.
func (r *Registry) delayPoll(ctx context.Context, caller topology.NodeName, cursor *clusterpb.Cursor) {
	const ownRecordInterval = 250 * time.Millisecond
	// The random part keeps a burst of responses from delaying a commit.
	delay := divideByCores(r.getMaxPollDelay())
	for deadline := time.Now().Add(delay - rand.N(delay/2)); time.Now().Before(deadline) && !r.relay.hasChanged(caller, cursor); {
		if !wait.Sleep(ctx, min(time.Until(deadline), ownRecordInterval)) {
			return
		}
	}
}

// TableReceived returns a channel that is closed once this boot has read the lock's table.
// Until then, a node without the lock role should make no other call to the lock.
func (r *Registry) TableReceived() <-chan struct{} { return r.tableReceived }
