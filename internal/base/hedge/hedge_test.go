package hedge

import (
	"cmp"
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/wait"
)

type fakeReplica struct {
	latency time.Duration
	err     error
}

func TestReadReturnsFirstSuccess(t *testing.T)       { checkFirstSuccess(t, Read) }
func TestReadInlineReturnsFirstSuccess(t *testing.T) { checkFirstSuccess(t, ReadInline) }

type readFunction func(context.Context, []fakeReplica, time.Duration, func(context.Context, fakeReplica) (fakeReplica, error)) (fakeReplica, error)

func checkFirstSuccess(t *testing.T, read readFunction) {
	const delay, timeout = 10, 100
	for name, test := range map[string]struct {
		replicas          []fakeReplica
		expectedDuration  time.Duration
		expectedCallCount int64
		expectedErrors    []error
	}{
		"fast first replica":       {[]fakeReplica{{9, nil}, {1, nil}}, 9, 1, nil},
		"slow first replica":       {[]fakeReplica{{50, nil}, {1, nil}, {1, nil}}, delay + 1, 2, nil},
		"slow replica still wins":  {[]fakeReplica{{15, nil}, {50, nil}}, 15, 2, nil},
		"failure skips the delay":  {[]fakeReplica{{2, io.EOF}, {1, nil}}, 3, 2, nil},
		"failure of the hedge":     {[]fakeReplica{{50, nil}, {1, io.EOF}}, 50, 2, nil},
		"failure of every replica": {[]fakeReplica{{50, io.EOF}, {1, io.ErrClosedPipe}}, 50, 2, []error{io.EOF, io.ErrClosedPipe}},
		"timeout":                  {[]fakeReplica{{1, io.EOF}, {500, nil}}, timeout, 2, []error{io.EOF, context.DeadlineExceeded}},
		"timeout of every replica": {[]fakeReplica{{500, nil}, {500, nil}}, timeout, 2, []error{context.DeadlineExceeded}},
		"no replica":               {nil, 0, 0, []error{ErrNoReplica}},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			var startedCount, finishedCount atomic.Int64
			startTime := time.Now()
			winner, err := read(ctx, test.replicas, delay, func(ctx context.Context, replica fakeReplica) (fakeReplica, error) {
				startedCount.Add(1)
				defer finishedCount.Add(1)
				wait.Sleep(ctx, replica.latency)
				return replica, cmp.Or(ctx.Err(), replica.err)
			})
			require.Equal(t, test.expectedDuration, time.Since(startTime), name)
			require.Equal(t, test.expectedErrors == nil, err == nil, name)
			require.True(t, err != nil || winner.latency > 0 && winner.latency <= test.expectedDuration && winner.err == nil, "%s: the value is %v", name, winner)
			for _, expected := range test.expectedErrors {
				require.ErrorIs(t, err, expected, name)
			}
			synctest.Wait()
			require.Equal(t, test.expectedCallCount, startedCount.Load(), name)
			require.Equal(t, test.expectedCallCount, finishedCount.Load(), "%s: a call was not canceled", name)
		})
	}
}
