package parallel

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMapKeepsOrderAndLimitsWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		finishSeconds := Map(2, []int{5, 1, 1, 1}, func(_, seconds int) float64 {
			time.Sleep(time.Duration(seconds) * time.Second)
			return time.Since(startTime).Seconds()
		})
		require.Equal(t, []float64{5, 1, 2, 3}, finishSeconds)
	})
}

func TestFirstErrorStopsVisits(t *testing.T) {
	const workerCount = 3
	var visitCount atomic.Int64
	err := VisitRange(t.Context(), workerCount, 10, 1000, func(ctx context.Context, index int) error {
		visitCount.Add(1)
		if index == 12 {
			return io.EOF
		}
		<-ctx.Done()
		return ctx.Err()
	})
	require.ErrorIs(t, err, io.EOF)
	require.LessOrEqual(t, visitCount.Load(), int64(workerCount+1))
}

func TestSkippedVisitsAreAnError(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, Visit(ctx, 1, []int{1}, func(context.Context, int) error { return nil }), context.Canceled)
}
