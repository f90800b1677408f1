package mirror

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
)

// testUploader delays each call, and then fails with err or uploads the pair.
type testUploader struct {
	delay                   time.Duration
	err                     error
	callCount, successCount atomic.Int64
}

func (f *fixture) newDistributingUploader(nodes []*testUploader) *Shard {
	shard, writer := f.newUploader(), f.bucket.OpenTileWriter(f.Signer.Name, f.NewReader())
	shard.SetUploaders(func() (uploaders []Uploader) {
		for i, node := range nodes {
			uploaders = append(uploaders, Uploader{Name: topology.NodeName(fmt.Sprint(i)), UploadPair: func(ctx context.Context, pair TilePair) ([]ct.Fingerprint, error) {
				if node.callCount.Add(1); !wait.Sleep(ctx, node.delay) || node.err != nil {
					return nil, errors.Join(node.err, ctx.Err())
				}
				node.successCount.Add(1)
				return writer.UploadPair(ctx, pair)
			}})
		}
		return uploaders
	})
	return shard
}

func TestTilesAreDividedAmongTheUploadersThatWork(t *testing.T) {
	const pairCount = 12
	refusal := errors.New("unimplemented")
	for name, test := range map[string]struct {
		nodes          []*testUploader
		expectedCounts []int64
		maxDuration    time.Duration
	}{
		"healthy":       {[]*testUploader{{}, {}, {}}, []int64{4, 4, 4}, time.Second},
		"all slow":      {[]*testUploader{{delay: 5 * time.Second}, {delay: 6 * time.Second}, {delay: 9 * time.Second}}, []int64{4, 4, 4}, 10 * time.Second},
		"one fails":     {[]*testUploader{{}, {err: refusal}}, []int64{12, 0}, time.Second},
		"one hangs":     {[]*testUploader{{}, {delay: time.Hour}}, []int64{12, 0}, 2 * time.Second},
		"half are slow": {[]*testUploader{{}, {}, {delay: 3 * time.Second}, {delay: 3 * time.Second}}, []int64{6, 6, 0, 0}, 2 * time.Second},
		"all fail":      {[]*testUploader{{err: refusal}, {err: refusal}}, []int64{0, 0}, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.connectSlowLink(0, 1e9)
			f.growLog(ct.TileWidth) // Only another node sees this issuer.
			checkpoints := []ct.Checkpoint{f.growLog(pairCount*ct.TileWidth + 1), f.growLog(2 * pairCount * ct.TileWidth), f.growLog(3 * pairCount * ct.TileWidth)}
			synctest.Test(t, func(t *testing.T) {
				uploader, startTime := f.newDistributingUploader(test.nodes), time.Now()
				require.NoError(t, uploader.Upload(t.Context(), checkpoints[0]))
				require.Less(t, time.Since(startTime), test.maxDuration)
				f.requireComplete(checkpoints[0])
				for i, node := range test.nodes {
					require.Equal(t, test.expectedCounts[i], node.successCount.Load(), "uploader %d", i)
					node.delay, node.err = 0, nil
					node.callCount.Store(0)
				}
				require.NoError(t, uploader.Upload(t.Context(), checkpoints[1]))
				for i, node := range test.nodes {
					require.Equal(t, test.expectedCounts[i] == 0, node.callCount.Swap(0) == 0, "exclusion of uploader %d", i)
				}
				time.Sleep(exclusionDuration + time.Second)
				require.NoError(t, uploader.Upload(t.Context(), checkpoints[2]))
				for i, node := range test.nodes {
					require.EqualValues(t, pairCount/len(test.nodes), node.callCount.Load(), "uploader %d", i)
				}
			})
			f.requireComplete(checkpoints[2])
		})
	}
}

func TestPairOfAnotherTreeIsNotUploaded(t *testing.T) {
	f := newFixture(t)
	f.growLog(ct.TileWidth)
	_, err := f.bucket.OpenTileWriter(f.Signer.Name, f.NewReader()).UploadPair(t.Context(), TilePair{Root: ct.Hash{1}})
	require.ErrorIs(t, err, errWrongEntries)
	require.Empty(t, f.listPaths())
}
