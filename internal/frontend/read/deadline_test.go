package read

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/paged"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/tiles"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// silentPeers is the write set and the segments of a node that no other node answers.
type silentPeers struct{}

func waitForTimeout(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func (silentPeers) GetCommittedSize(ct.ShardName) ct.TreeSize { return ct.TileWidth }

func (silentPeers) ReadCheckpointForSize(ctx context.Context, _ ct.ShardName, _ ct.TreeSize) (ct.Checkpoint, error) {
	return ct.Checkpoint{}, waitForTimeout(ctx)
}

func (silentPeers) ReadTilePage(ctx context.Context, _ ct.ShardName, _ ct.Tile, _ int) (writeset.TilePage, error) {
	return writeset.TilePage{}, waitForTimeout(ctx)
}

func (silentPeers) ReadIssuer(ctx context.Context, _ ct.ShardName, _ ct.Fingerprint) ([]byte, error) {
	return nil, waitForTimeout(ctx)
}

func (silentPeers) OpenTile(ct.ShardName, ct.Tile) paged.Reader {
	return func(ctx context.Context) ([]byte, bool, error) { return nil, false, waitForTimeout(ctx) }
}

func (silentPeers) ReadCachedTile(ct.ShardName, ct.Tile) segment.Extent {
	return segment.Extent{}
}

func newTestHandler(log *ct.Log, reader *tiles.Reader) *Handler {
	metrics := prometheus.NewRegistry()
	return NewHandler(Options{Logs: []*ct.Log{log}, Tiles: reader, Refusals: refusal.NewWriter(metrics), Registerer: metrics})
}

func measureRequest(t *testing.T, handler *Handler, target string, timeout time.Duration) (status int, duration time.Duration) {
	request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/"+target, nil), httptest.NewRecorder()
	headerTime := time.Now()
	handler.ServeShard(response, request, tilestest.Shard, request.URL.Path[1:], admission.Timing{HeaderTime: headerTime, Deadline: headerTime.Add(timeout)})
	return response.Code, time.Since(headerTime)
}

func TestIsolatedNodeRefusesEveryReadByItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := tilestest.NewLog(t).Signer.Log
		handler := newTestHandler(log, tiles.NewReader(tiles.Options{Logs: []*ct.Log{log}, WriteSet: silentPeers{}, Segments: silentPeers{}}))
		// Tile 000 is within the known size, and tile 001 beyond it.
		for _, target := range []string{
			"checkpoint", "tile/0/000", "tile/0/001", "tile/data/000", "tile/data/001.p/7", "tile/names/000", "tile/names/001",
			"issuer/" + strings.Repeat("0", 64), "ct/v1/get-sth", "ct/v1/get-sth-consistency?first=1&second=2",
			"ct/v1/get-entries?start=0&end=1", "ct/v1/get-entries?start=256&end=257", "ct/v1/get-entry-and-proof?leaf_index=0&tree_size=2",
		} {
			for _, timeout := range []time.Duration{admission.HoldTimeout / 3, admission.HoldTimeout} {
				status, duration := measureRequest(t, handler, target, timeout)
				require.Equal(t, http.StatusServiceUnavailable, status, target)
				require.LessOrEqual(t, duration, timeout, target)
			}
		}
	})
}

func TestQueueDelayExtendsTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queueDelay = 2 * admission.HoldTimeout
		log := tilestest.NewLog(t)
		log.GrowTo(ct.TileWidth)
		handler := newTestHandler(log.Signer.Log, log.NewReader())
		for range recentSlots {
			require.NoError(t, handler.recent.queue.Acquire(t.Context(), 0, admission.Client{}))
		}
		time.AfterFunc(queueDelay, handler.recent.queue.Release)
		status, duration := measureRequest(t, handler, "tile/0/000", admission.HoldTimeout)
		require.Equal(t, http.StatusOK, status)
		require.Equal(t, queueDelay, duration)
	})
}
