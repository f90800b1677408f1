package sequencer

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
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
		client := NewClient(ClientOptions{Nodes: func() []topology.Node { return nil }, WriteSets: writeset.NewClient(writeset.Options{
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

// failingLock fails each read after delay.
type failingLock struct{ delay time.Duration }

func (l failingLock) Get(context.Context, ct.LogID) ([]byte, error) {
	time.Sleep(l.delay)
	return nil, errors.New("the lock has no leader")
}

func TestSubmitWaitsOnlyDuringFailover(t *testing.T) {
	for lockDelay, maxOutageWait := range map[time.Duration]time.Duration{0: probeRetryDelay, 900 * time.Millisecond: outageProbeTimeout} {
		synctest.Test(t, func(t *testing.T) {
			client := NewClient(ClientOptions{Nodes: func() []topology.Node { return nil }, WriteSets: writeset.NewClient(writeset.Options{
				Logs: []*ct.Log{{Name: "shard"}}, Lock: failingLock{lockDelay}, Nodes: func() []topology.Node { return nil },
			})})
			measureSubmit := func() (time.Duration, error) {
				ctx, cancel := context.WithTimeout(t.Context(), maxFailoverDuration)
				defer cancel()
				startTime := time.Now()
				_, err := client.Submit(ctx, "shard", nil)
				return time.Since(startTime), err
			}
			// An idle period separates two outages.
			for range 2 {
				duration, err := measureSubmit()
				require.NotErrorIs(t, err, errOutage)
				require.Equal(t, maxFailoverDuration, duration)
				require.False(t, client.IsInOutage("shard"))
				duration, err = measureSubmit()
				require.NotErrorIs(t, err, errOutage)
				require.Equal(t, maxFailoverDuration, duration, "a call from before the outage keeps waiting")
				require.True(t, client.IsInOutage("shard"))
				time.Sleep(time.Second)
				duration, err = measureSubmit()
				require.ErrorIs(t, err, errOutage)
				require.Equal(t, maxOutageWait, duration)
				require.True(t, client.IsInOutage("shard"))
				time.Sleep(time.Minute)
			}
		})
	}
}
