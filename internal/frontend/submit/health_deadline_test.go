package submit

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/roots"
	"navarretrust.example/tilelog/internal/frontend/tiles"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
)

// slowCluster answers checkpoint reads after readDelay, and no other call.
type slowCluster struct {
	*tilestest.Log
	readDelay time.Duration
}

func (c slowCluster) ReadCheckpointForSize(ctx context.Context, shard ct.ShardName, size ct.TreeSize) (ct.Checkpoint, error) {
	if !wait.Sleep(ctx, c.readDelay) {
		return ct.Checkpoint{}, ctx.Err()
	}
	return c.Log.ReadCheckpointForSize(ctx, shard, size)
}

func (slowCluster) Submit(ctx context.Context, _ ct.ShardName, _ []sequencer.Submission) ([]sequencer.Result, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (slowCluster) IsInOutage(ct.ShardName) bool { return false }

func (slowCluster) describeShard(ctx context.Context, _ ct.ShardName) (writeset.Description, error) {
	<-ctx.Done()
	return writeset.Description{}, ctx.Err()
}

func TestFailedHealthCheckLeavesTimeForItsResponse(t *testing.T) {
	const promisedLatency, responseDuration = 750 * time.Millisecond, 50 * time.Millisecond
	for name, readDelay := range map[string]time.Duration{"no checkpoint": time.Hour, "a late, stale checkpoint": 600 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := slowCluster{tilestest.NewLog(t), readDelay}
				handler := NewHandler(Options{
					Shards: []Shard{{Signer: cluster.Signer}}, Roots: roots.NewStore(&roots.Set{}), Index: struct{ Index }{},
					Tiles:     tiles.NewReader(tiles.Options{Logs: []*ct.Log{cluster.Signer.Log}, WriteSet: cluster}),
					Sequencer: cluster, DescribeShard: cluster.describeShard, Registerer: prometheus.NewRegistry(),
				})
				checkpoint, err := cluster.ReadCheckpoint(t.Context(), cluster.Signer.Name)
				require.NoError(t, err)
				time.Sleep(time.Until(checkpoint.Timestamp.Time()) + 2*(time.Second+maxCommitDelay))
				startTime := time.Now()
				require.Error(t, handler.CheckHealth(t.Context()))
				require.Greater(t, time.Since(startTime), 600*time.Millisecond, "a slow node has time to pass")
				require.LessOrEqual(t, time.Since(startTime), promisedLatency-responseDuration)
			})
		})
	}
}
