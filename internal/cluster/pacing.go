package cluster

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// A starting node makes about twenty calls to the lock once it has the table. A relay with one
	// core therefore sends at most one table per minTableInterval, and fewer while the lock is slow.
	minTableInterval   = 100 * time.Millisecond
	tableLatencyFactor = 4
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
