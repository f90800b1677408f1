package mirror

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
)

// The bucket has no progress record before or after the restore, so that record's swap cannot reveal it.
func TestRestoreBeforeTheFirstStepLeavesNoGap(t *testing.T) {
	f := newFixture(t)
	uploader, restoreBackup := f.newUploader(), f.takeBackup()
	require.NoError(t, uploader.Upload(t.Context(), f.growLog(600)))
	restoreBackup()
	uploader.stepSize = ct.TileWidth
	checkpoint := f.growLog(1200)
	require.Error(t, uploader.Upload(t.Context(), checkpoint))
	require.NoError(t, uploader.Upload(t.Context(), checkpoint))
	f.requireComplete(checkpoint)
}

// newThrottledUploader's service refuses the second write of objectPath as often as the client library repeats a request.
func (f *fixture) newThrottledUploader(objectPath string) *Shard {
	var writeCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, objectPath) {
			if count := writeCount.Add(1); count > 1 && count <= 1+maxAttempts {
				http.Error(response, "<Error><Code>TooManyRequests</Code></Error>", http.StatusTooManyRequests)
				return
			}
		}
		f.ServeHTTP(response, request)
	}))
	f.t.Cleanup(server.Close)
	bucket, err := OpenBucket(config.Mirror{Endpoint: server.URL, Region: "test", Bucket: "bucket", Prefix: "logs", CredentialsFile: f.credentialsFile})
	require.NoError(f.t, err)
	return bucket.OpenShard(f.Signer, f.NewReader())
}

func TestProbeWaitsForALimitOnWritesPerKey(t *testing.T) {
	require.NoError(t, newFixture(t).newThrottledUploader(probePath).CheckWrites(t.Context()))
}

// A cold start that completes an interrupted one makes two claims in succession.
func TestSecondClaimWaitsForALimitOnWritesPerKey(t *testing.T) {
	uploader := newFixture(t).newThrottledUploader(generationPath)
	for number := range uint64(2) {
		require.NoError(t, uploader.ClaimGeneration(t.Context(), protocol.Generation{Number: number + 1}))
	}
}
