package evidence

import (
	"context"
	"log/slog"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
	"navarretrust.example/tilelog/internal/testkit/harness/s3"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// The publisher polls its role, and so can miss another node's term between two of its own. A
// term would record the outdated size in the ring, which then shows an intact bucket as incomplete.
func TestMirroredSizeOfAnEarlierEpochIsUnknown(t *testing.T) {
	log, bucket := tilestest.NewLog(t), startCheckpointOnlyBucket(t, nil)
	server := httptest.NewServer(new(s3.MemoryServer))
	defer server.Close()
	bucket.Endpoint = server.URL
	newService := func() *Service {
		return testutil.Must(NewService(Options{
			Sources: config.OutsideEvidence{Mirror: bucket}, Signers: []*ct.Signer{log.Signer}, Tiles: log.NewReader(), Logger: slog.New(slog.DiscardHandler),
			BuildMetadata: func(context.Context, ct.ShardName, protocol.Head) ([]byte, error) { return []byte("{}"), nil },
		}))
	}
	publishTree := func(service *Service, size int, epoch protocol.Epoch) {
		log.GrowTo(size)
		head := protocol.Head{Epoch: epoch, Mirror: protocol.MirrorState{Mode: protocol.Synchronous}}
		require.NoError(t, service.shards.Get(tilestest.Shard).sources[mirrorSource](t.Context(), publication{log.LatestCheckpoint(tilestest.Shard), head}))
	}
	returning, lastEpoch := newService(), protocol.Epoch{Counter: 3}
	publishTree(returning, 10, protocol.Epoch{Counter: 1})
	publishTree(newService(), 20, protocol.Epoch{Counter: 2})
	_, isKnown := returning.GetMirroredSize(tilestest.Shard, lastEpoch)
	require.False(t, isKnown)

	publishTree(returning, 30, lastEpoch)
	size, isKnown := returning.GetMirroredSize(tilestest.Shard, lastEpoch)
	require.True(t, isKnown)
	require.EqualValues(t, 30, size)
}
