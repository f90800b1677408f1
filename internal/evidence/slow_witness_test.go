package evidence

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
)

// countFailedCosignedReads reads the cosigned checkpoint of a growing tree for 40 s of virtual time.
// The only witness cosigns every request after latency.
func countFailedCosignedReads(t *testing.T, latency time.Duration) (failureCount int) {
	f, startTime := newWitnessFixture(t), time.Now()
	f.server.Config.SetKeepAlivesEnabled(false) // An idle connection would stop the virtual clock.
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(startTime)) // Timestamps continue from the fixture's first checkpoint.
		publish := f.sources["witness example"]
		f.sources["witness example"] = func(ctx context.Context, offered publication) error {
			if wait.Sleep(ctx, latency) {
				assert.NoError(t, publish(context.WithoutCancel(ctx), offered))
			}
			return ctx.Err()
		}
		f.service.options.GetServedHead = func(ct.ShardName) (protocol.Head, bool) {
			f.log.GrowTo(f.log.GetSize() + 1)
			return protocol.Head{}, true
		}
		go f.service.publishShard(t.Context(), tilestest.Shard, protocol.Head{})

		time.Sleep(latency + 100*time.Millisecond)
		require.NotNil(t, f.collector.BuildNote())
		for range 160 {
			time.Sleep(250 * time.Millisecond)
			if f.collector.BuildNote() == nil {
				failureCount++
			}
		}
	})
	return failureCount
}

func TestSlowWitnessAlwaysHasARecentCheckpoint(t *testing.T) {
	for _, latency := range []time.Duration{500 * time.Millisecond, 3500 * time.Millisecond, 4500 * time.Millisecond} {
		require.Zero(t, countFailedCosignedReads(t, latency), "latency %v", latency)
	}
}
