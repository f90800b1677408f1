package sequencer

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/ct"
	"navarretrust.example/tilelog/internal/topology"
	"navarretrust.example/tilelog/internal/writeset"
)

// countingLock has no record, so each query of the write set reads it once.
type countingLock struct{ readCount atomic.Int64 }

func (l *countingLock) Get(context.Context, ct.LogID) ([]byte, error) {
	l.readCount.Add(1)
	return nil, nil
}

func TestPendingCallsShareQueriesForSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const expectedQueryCount = 25
		var lock countingLock
		client := NewClient(ClientOptions{WriteSets: writeset.NewClient(writeset.Options{
			Logs: []*ct.Log{{Name: "shard"}}, Lock: &lock, Nodes: func() []topology.Node { return nil },
		})})
		ctx, cancel := context.WithTimeout(t.Context(), expectedQueryCount*successorQueryInterval-time.Millisecond)
		defer cancel()
		var calls sync.WaitGroup
		for range 200 {
			calls.Go(func() { client.waitForSuccessor(ctx, "shard", "n1") })
			time.Sleep(3 * time.Millisecond)
		}
		calls.Wait()
		require.EqualValues(t, expectedQueryCount, lock.readCount.Load())
	})
}
