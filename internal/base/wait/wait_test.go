package wait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitEndsAtFirstEvent(t *testing.T) {
	const wakeDelay, contextTimeout = 2 * time.Second, 3 * time.Second
	type events = <-chan struct{}
	for name, test := range map[string]struct {
		run              func(context.Context, events) bool
		expectedDuration time.Duration
	}{
		"sleep":            {func(ctx context.Context, _ events) bool { return Sleep(ctx, time.Second) }, time.Second},
		"negative sleep":   {func(ctx context.Context, _ events) bool { return Sleep(ctx, -time.Second) }, 0},
		"canceled sleep":   {func(ctx context.Context, _ events) bool { return Sleep(ctx, time.Hour) }, contextTimeout},
		"woken sleep":      {func(ctx context.Context, wake events) bool { return SleepOrWake(ctx, time.Hour, wake) }, wakeDelay},
		"receive":          {Receive[struct{}], wakeDelay},
		"canceled receive": {func(ctx context.Context, _ events) bool { return Receive(ctx, events(nil)) }, contextTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), contextTimeout)
			defer cancel()
			wake, startTime := make(chan struct{}), time.Now()
			time.AfterFunc(wakeDelay, func() { close(wake) })
			require.Equal(t, test.expectedDuration < contextTimeout, test.run(ctx, wake), name)
			require.Equal(t, test.expectedDuration, time.Since(startTime), name)
		})
	}
}
