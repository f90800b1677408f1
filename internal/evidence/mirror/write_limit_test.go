package mirror

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/harness/s3"
)

// Some S3 services refuse a second write of one key within a second. See journal/bug-mirror-lag-limits.md.
func TestCheckpointsReachTheMirrorAtLeastASecondApart(t *testing.T) {
	f := newFixture(t)
	proxy := s3.NewProxy(f, s3.Conditions{MedianLatency: 30 * time.Millisecond, P99Latency: 120 * time.Millisecond, LimitsWrites: true})
	f.connectSlowLink(0, 1e9).handler = proxy
	var checkpoints []ct.Checkpoint
	for range 30 {
		checkpoints = append(checkpoints, f.growLog(f.GetSize()+100))
	}
	synctest.Test(t, func(t *testing.T) {
		uploader := f.newUploader()
		uploader.ProbeService(t.Context())
		ticks := time.Tick(time.Second)
		for _, checkpoint := range checkpoints {
			require.NoError(t, uploader.Publish(t.Context(), protocol.Generation{}, checkpoint))
			<-ticks
		}
	})
	f.requireComplete(checkpoints[len(checkpoints)-1])
	for _, object := range []string{ct.CheckpointPath, "mirror/generation"} {
		count := proxy.GetCounts()[s3.RequestClass{Method: http.MethodPut, Object: object}]
		require.EqualValues(t, len(checkpoints), count.Requests, object)
		require.Zero(t, count.ThrottledRequests, object)
	}
}

// The uploader that replaces a slow one can arrive just after it.
func TestRepeatedPairWaitsForTheWriteLimit(t *testing.T) {
	f := newFixture(t)
	f.connectSlowLink(0, 1e9).handler = s3.NewProxy(f, s3.Conditions{LimitsWrites: true})
	pair := TilePair{Root: f.growLog(ct.TileWidth).Root}
	synctest.Test(t, func(t *testing.T) {
		for range 2 {
			_, err := f.bucket.OpenTileWriter(f.Signer.Name, f.NewReader()).UploadPair(t.Context(), pair)
			require.NoError(t, err)
		}
	})
}
