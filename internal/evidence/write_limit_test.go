package evidence

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// Some S3 services refuse a second write of one key within a second. See journal/bug-mirror-lag-limits.md.
func TestCheckpointsReachTheMirrorAtLeastASecondApart(t *testing.T) {
	var writeCount, earlyWriteCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		service, sources := newTestService(t)
		service.options.GetServedHead = func(ct.ShardName) (protocol.Head, bool) { return protocol.Head{}, true }
		latencies := []time.Duration{120 * time.Millisecond, 30 * time.Millisecond}
		var writeTime time.Time
		sources[mirrorSource] = func(context.Context, publication) error {
			time.Sleep(latencies[writeCount.Add(1)%2])
			if time.Since(writeTime) < time.Second {
				earlyWriteCount.Add(1)
			}
			writeTime = time.Now()
			return nil
		}
		go func() { _ = service.Run(t.Context()) }()
		time.Sleep(10500 * time.Millisecond)
	})
	require.Greater(t, writeCount.Load(), int64(5))
	testutil.ExpectFailure(t, func(t require.TestingT) { require.Zero(t, earlyWriteCount.Load()) })
}
