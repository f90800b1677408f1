package read

import (
	"bytes"
	"crypto/sha256"
	"hash"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	metricstest "github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
)

// stallingClient stops reading once, for stallDuration, after stallOffset bytes.
type stallingClient struct {
	*httptest.ResponseRecorder
	digest        hash.Hash
	stallOffset   int
	stallDuration time.Duration
}

func (*stallingClient) ObserveProgress() {}

func (c *stallingClient) Write(content []byte) (int, error) {
	if c.stallOffset -= len(content); c.stallOffset < 0 {
		time.Sleep(c.stallDuration)
		c.stallDuration = 0
	}
	return c.digest.Write(content)
}

func TestStalledDownloadsYieldTheirMemoryAndStillFinish(t *testing.T) {
	for _, test := range []struct {
		name, target, byteRange              string
		entryBytes, stallOffset, clientCount int
	}{
		{"one page", "tile/data/000", "", 8000, 100_000, 100},
		{"range", "tile/data/000", "bytes=5000-900000", 8000, 100_000, 100},
		{"several pages", "tile/data/000", "", 20_000, 1_500_000, 12},
		{"get-entries", "ct/v1/get-entries?start=1&end=255", "", 20_000, 100_000, 20},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				log := tilestest.NewLog(t)
				log.AppendRandomEntries(ct.TileWidth, test.entryBytes)
				handler := newTestHandler(log.Signer.Log, log.NewReader())
				fetchDigest := func(stallDuration time.Duration) []byte {
					client := &stallingClient{httptest.NewRecorder(), sha256.New(), test.stallOffset, stallDuration}
					request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/"+test.target, nil)
					expectedStatus := http.StatusOK
					if test.byteRange != "" {
						request.Header.Set("Range", test.byteRange)
						expectedStatus = http.StatusPartialContent
					}
					handler.ServeShard(client, request, tilestest.Shard, request.URL.Path[1:], admission.Timing{Deadline: time.Now().Add(admission.HoldTimeout)})
					if client.Code != expectedStatus {
						t.Errorf("status is %d, expected %d", client.Code, expectedStatus)
					}
					return client.digest.Sum(nil)
				}
				expected := fetchDigest(20 * time.Second)
				require.Zero(t, metricstest.ToFloat64(handler.suspensions), "a download was suspended while memory was free")

				var clients sync.WaitGroup
				for range test.clientCount {
					clients.Go(func() {
						if !bytes.Equal(expected, fetchDigest(20*time.Second)) {
							t.Error("the body differs")
						}
					})
				}
				clients.Wait()
				require.Positive(t, metricstest.ToFloat64(handler.suspensions))
				for _, class := range []*budget{handler.recent, handler.bulk, handler.conversion, handler.large} {
					require.True(t, class.memory.TryAcquire(budgetBytes), "memory is still reserved")
				}
			})
		})
	}
}
