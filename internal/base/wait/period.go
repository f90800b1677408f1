package wait

import (
	"context"
	"math/rand/v2"
	"time"
)

const gridInterval = 100 * time.Millisecond

// gridOrigin is random, so that processes that start together do not send their periodic calls together.
var gridOrigin = time.Now().Add(-rand.N(gridInterval))

// AlignPeriod changes period by at most a tenth, so that it ends on or nearer to the process's grid of
// gridInterval. Periodic tasks then share their wakeups, each of which costs more than most of them do.
func AlignPeriod(period time.Duration) time.Duration {
	return alignPeriod(time.Since(gridOrigin), period)
}

func alignPeriod(elapsed, period time.Duration) time.Duration {
	end := elapsed + period
	return period + min(max(end.Round(gridInterval)-end, -period/10), period/10)
}

// SleepPeriod is Sleep for a periodic task.
func SleepPeriod(ctx context.Context, period time.Duration) bool {
	return Sleep(ctx, AlignPeriod(period))
}
