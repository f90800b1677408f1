package evidence

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
)

type scrubbedMirror struct {
	mirrorShard
	lacksTile, lacksIssuer, hasRegressed atomic.Bool
	listingCount                         atomic.Int64
}

func (*scrubbedMirror) ForgetCheckedIssuers()  {}
func (m *scrubbedMirror) TakeRegression() bool { return m.hasRegressed.Swap(false) }

func (m *scrubbedMirror) RepairIssuers(context.Context, [][]byte) error {
	m.lacksIssuer.Store(false)
	return nil
}

func (m *scrubbedMirror) RepairTiles(context.Context, ct.Checkpoint, ct.Tile) (int, error) {
	if m.listingCount.Add(1); m.lacksTile.Swap(false) {
		return 1, nil
	}
	return 0, nil
}

func TestMirrorIsScrubbedSoonAfterALoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, _ := newTestService(t)
		service.options.CallMember = func(context.Context, topology.NodeName, *protocolpb.Request) (*protocolpb.Response, error) {
			return &protocolpb.Response{Chunk: &protocolpb.Chunk{Start: ct.SegmentSize}}, nil
		}
		state, bucket := service.shards.Get(tilestest.Shard), new(scrubbedMirror)
		state.mirror = bucket
		go service.scrubMirror(t.Context(), state)
		var uploaded publication
		uploaded.checkpoint.Size, uploaded.head.Membership.Current = 1, protocol.WriteSet{"n1"}
		publishFor := func(duration time.Duration) {
			for range duration / publishInterval {
				state.lastUpload.Store(&uploaded)
				time.Sleep(publishInterval)
			}
		}
		requireRepairWithin := func(timeout time.Duration) {
			bucket.lacksTile.Store(true)
			bucket.lacksIssuer.Store(true)
			publishFor(timeout)
			require.False(t, bucket.lacksTile.Load() || bucket.lacksIssuer.Load())
		}
		publishFor(time.Hour)
		require.Less(t, bucket.listingCount.Load(), int64(20), "passes over an intact bucket become rare")
		bucket.hasRegressed.Store(true)
		requireRepairWithin(30 * time.Second)
		requireRepairWithin(time.Minute) // The deletion has outlasted the first pass.
		publishFor(7 * time.Hour)
		requireRepairWithin(maxScrubInterval + time.Minute)
	})
}
