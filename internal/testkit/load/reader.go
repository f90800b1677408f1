package load

import (
	"bytes"
	"context"
	"hash/maphash"
	"math/rand/v2"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/valyala/fasthttp"
	"golang.org/x/mod/sumdb/tlog"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/testkit/history"
)

const (
	tileTimeout       = 10 * time.Second
	readRetryInterval = 100 * time.Millisecond
	digestCacheSize   = 1 << 17
)

// reader is one sequential client of a log's monitoring API. It moves to the
// next endpoint after a failure.
type reader struct {
	*run
	log, endpoint int
	counters      *readerStatistics
	// entryCount counts the entries read during the schedule.
	entryCount int64
	// weights, if set, selects the endpoint after each successful request.
	weights weights
	// retryTimes holds, per endpoint, when its latest Retry-After ends, as an offset from the run's start.
	retryTimes map[int]time.Duration
}

func (r *run) newReader(kind string, log, endpoint int) *reader {
	return &reader{
		run: r, log: log % len(r.logs), endpoint: endpoint % len(r.logs[0].Endpoints),
		counters: r.statistics.readers[kind], retryTimes: map[int]time.Duration{},
	}
}

func (r *reader) advanceEndpoint() { r.endpoint = (r.endpoint + 1) % len(r.logs[0].Endpoints) }

// readPath makes and records one request. It reports whether it succeeded.
func (r *reader) readPath(ctx context.Context, kind history.Kind, path string) (*history.Event, bool) {
	response := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(response)
	request := call{prefix: r.logs[r.log].Endpoints[r.endpoint].MonitoringPrefix, path: path, timeout: r.options.AttemptTimeout}
	if kind == history.KindTile {
		request.completeRequest = func(request *fasthttp.Request) { request.Header.Set("Accept-Encoding", "gzip") }
		request.timeout = max(request.timeout, tileTimeout)
	}
	event := &history.Event{Kind: kind, Log: r.log, Endpoint: r.endpoint, Path: path}
	ok := r.readClient.roundTrip(event, request, response)
	if ok && kind == history.KindCheckpoint {
		event.Content = bytes.Clone(response.Body())
	} else if ok {
		var err error
		if event.Content, err = r.digests.digestBody(response); err != nil {
			event.Detail, ok = err.Error(), false
		}
	}
	r.recordEvent(event)
	if ctx.Err() == nil {
		r.counters.addRead(event, ok, len(response.Body()))
	}
	if !ok {
		delay, _ := event.GetRetryDelay()
		r.retryTimes[r.endpoint] = event.End + delay
		r.advanceEndpoint()
	} else if r.weights != nil {
		r.endpoint = r.weights.drawEndpoint(rand.IntN)
	}
	return event, ok
}

// waitBeforeRetry waits for readRetryInterval, and until the Retry-After of the next endpoint has ended.
func (r *reader) waitBeforeRetry(ctx context.Context) {
	wait.Sleep(ctx, max(readRetryInterval, r.retryTimes[r.endpoint]-time.Since(r.start)))
}

func (r *reader) readTreeSize(ctx context.Context) (int64, bool) {
	event, ok := r.readPath(ctx, history.KindCheckpoint, "checkpoint")
	_, tree, err := history.ParseTreeHead(event.Content)
	return tree.N, ok && err == nil
}

// readTile reads a hash tile and, at level 0, its data tile. It retries
// transient failures until ctx ends.
func (r *reader) readTile(ctx context.Context, tile tlog.Tile) {
	for ctx.Err() == nil {
		event, ok := r.readPath(ctx, history.KindTile, history.FormatTilePath(tile))
		if ok && tile.L == history.DataLevel && ctx.Err() == nil {
			r.entryCount += int64(tile.W)
			r.counters.entries.Add(int64(tile.W))
		}
		switch {
		case !ok && !event.IsFinalError():
			r.waitBeforeRetry(ctx)
		case tile.L == 0:
			tile.L = history.DataLevel
		default:
			return
		}
	}
}

// digestCache maps a fast hash of a compressed body to the digest of its
// content. Decompressing every tile would cost the client more than serving it
// costs the log.
type digestCache struct {
	seed    maphash.Seed
	digests *lru.Cache[uint64, []byte]
}

func newDigestCache() (*digestCache, error) {
	digests, err := lru.New[uint64, []byte](digestCacheSize)
	return &digestCache{maphash.MakeSeed(), digests}, err
}

func (cache *digestCache) digestBody(response *fasthttp.Response) ([]byte, error) {
	if string(response.Header.ContentEncoding()) != "gzip" {
		return history.Digest(response.Body()), nil
	}
	key := maphash.Bytes(cache.seed, response.Body())
	if digest, found := cache.digests.Get(key); found {
		return digest, nil
	}
	content, err := response.BodyGunzipWithLimit(history.MaxResponseBytes)
	if err != nil {
		return nil, err
	}
	digest := history.Digest(content)
	cache.digests.Add(key, digest)
	return digest, nil
}
