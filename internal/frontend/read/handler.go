// Package read serves the monitoring API: the checkpoints, tiles and issuers of
// c2sp.org/static-ct-api, names tiles, and the RFC 6962 read endpoints.
package read

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"navarretrust.example/tilelog/internal/base/cache"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/names"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/tiles"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// Options configures a Handler.
type Options struct {
	Logs       []*ct.Log
	Tiles      *tiles.Reader
	Clients    admission.Identifier
	Refusals   *refusal.Writer
	Registerer prometheus.Registerer
	// Congestion slows bulk reads while new entries are delayed.
	Congestion *admission.Congestion
	// BulkBytesPerSecond caps responses other than checkpoints, issuers and recent
	// tiles, so that downloads cannot fill the link that commits use. It is 0 (no
	// cap) by default because the link speed is unknown. Set it to about 70% of a
	// link slower than 10 Gbit/s. See journal/overload.md.
	BulkBytesPerSecond int
}

// Handler serves the monitoring API of all shards.
type Handler struct {
	tiles      *tiles.Reader
	clients    admission.Identifier
	refusals   *refusal.Writer
	shards     map[ct.ShardName]*ct.Log
	prober     *tiles.Prober
	namesTiles *cache.Cache[namesKey, []byte]

	recent, bulk, conversion *budget
	writes                   pendingWrites

	responses, responseBytes *prometheus.CounterVec
}

const namesCacheBytes = 8 << 20

type namesKey struct {
	shard ct.ShardName
	tile  ct.Tile
}

// NewHandler registers the handler's metrics.
func NewHandler(options Options) *Handler {
	metrics := promauto.With(options.Registerer)
	h := &Handler{
		tiles:      options.Tiles,
		clients:    options.Clients,
		refusals:   options.Refusals,
		shards:     map[ct.ShardName]*ct.Log{},
		namesTiles: cache.NewBytes[namesKey](namesCacheBytes),
		prober:     options.Tiles.NewProber(func(ct.ShardName, ct.Checkpoint) error { return nil }),
		responses: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "tilelog_read_responses_total", Help: "Successful responses of the monitoring API.",
		}, []string{"endpoint"}),
		responseBytes: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "tilelog_read_response_bytes_total", Help: "Body bytes of successful responses of the monitoring API.",
		}, []string{"endpoint"}),
	}
	h.writes.evictions = metrics.NewCounter(prometheus.CounterOpts{
		Name: "tilelog_read_evicted_responses_total", Help: "Stalled responses aborted to bound memory.",
	})
	h.recent, h.bulk, h.conversion = newBudgets(options.Congestion, options.BulkBytesPerSecond)
	for _, log := range options.Logs {
		h.shards[log.Name] = log
	}
	return h
}

// CheckHealth returns nil if a majority answers for the checkpoint of any shard.
func (h *Handler) CheckHealth(ctx context.Context) error { return h.prober.ProbeShards(ctx) }

// query is a request whose shard exists.
type query struct {
	shard ct.ShardName
	// path is relative to the monitoring prefix.
	path     string
	rawQuery string
	client   admission.Client
	// clientContext ends only when the client disconnects.
	clientContext context.Context
	// deadline covers all of the request's waits for other nodes and for disks.
	deadline time.Time
}

// resource is a successful response.
type resource struct {
	body []byte
	// header is shared between responses.
	header http.Header
	// buffer, if set, returns to tileBuffers once body has been sent.
	buffer *[]byte
	// file, if set, has body at offset.
	file   syscall.RawConn
	offset int64
}

// tileBuffers grow to the size of the tiles that are read into them.
var tileBuffers = sync.Pool{New: func() any { return new([]byte) }}

var (
	checkpointHeader = newHeader("text/plain; charset=utf-8", noStore, "")
	hashTileHeader   = newHeader("application/octet-stream", immutable, "")
	dataTileHeader   = newHeader("application/octet-stream", immutable, "gzip")
	namesTileHeader  = newHeader(names.ContentType, immutable, "gzip")
	issuerHeader     = newHeader("application/pkix-cert", immutable, "")
	// A cache that ignored the query string would serve wrong proofs.
	jsonHeader = newHeader("application/json", noStore, "")
)

const (
	noStore   = "no-store"
	immutable = "public, max-age=604800, immutable"
)

func newHeader(contentType, cacheControl, contentEncoding string) http.Header {
	header := http.Header{"Content-Type": {contentType}, "Cache-Control": {cacheControl}, "X-Content-Type-Options": {"nosniff"}}
	if contentEncoding != "" {
		header.Set("Content-Encoding", contentEncoding)
	}
	return header
}

type route struct {
	// path is a prefix if it ends in a slash.
	path     string
	endpoint refusal.Endpoint
	serve    func(*Handler, context.Context, query) (resource, error)
}

// routes are matched in order.
var routes = []route{
	{ct.CheckpointPath, "checkpoint", (*Handler).getCheckpoint},
	{namesPathPrefix, "names-tile", (*Handler).getNamesTile},
	{dataPathPrefix, "data-tile", (*Handler).getTile},
	{"tile/", "hash-tile", (*Handler).getTile},
	{ct.IssuerPathPrefix, "issuer", (*Handler).getIssuer},
	{"ct/v1/get-sth", "get-sth", (*Handler).getSTH},
	{"ct/v1/get-sth-consistency", "get-sth-consistency", (*Handler).getSTHConsistency},
	{"ct/v1/get-entries", "get-entries", (*Handler).getEntries},
	{"ct/v1/get-entry-and-proof", "get-entry-and-proof", (*Handler).getEntryAndProof},
}

const (
	namesPathPrefix = "tile/names/"
	dataPathPrefix  = "tile/data/"
)

func findRoute(path string) route {
	for _, candidate := range routes {
		if path == candidate.path || strings.HasSuffix(candidate.path, "/") && strings.HasPrefix(path, candidate.path) {
			return candidate
		}
	}
	return route{endpoint: refusal.OtherEndpoint, serve: func(*Handler, context.Context, query) (resource, error) {
		return resource{}, refusal.UnknownEndpoint.Errorf("this log has no endpoint %.200q", path)
	}}
}

// ServeShard answers a request for path, which is relative to the shard's prefix.
func (h *Handler) ServeShard(response http.ResponseWriter, request *http.Request, shard ct.ShardName, path string, timing admission.Timing) {
	matched := findRoute(path)
	if h.shards[shard] == nil {
		h.refusals.Write(response, matched.endpoint, refusal.NewUnknownShard(shard))
		return
	}
	if err := refusal.RequireMethod(response, request, http.MethodGet); err != nil && matched.endpoint != refusal.OtherEndpoint {
		h.refusals.Write(response, matched.endpoint, err)
		return
	}
	ctx, cancel := context.WithDeadline(request.Context(), timing.Deadline)
	defer cancel()
	result, err := matched.serve(h, ctx, query{shard, path, request.URL.RawQuery, h.clients.IdentifyClient(request), request.Context(), timing.Deadline})
	if err != nil {
		h.refusals.Write(response, matched.endpoint, classifyError(err))
		return
	}
	length := len(result.body)
	maps.Copy(response.Header(), result.header)
	response.Header().Set("Content-Length", strconv.Itoa(length))
	h.responses.WithLabelValues(string(matched.endpoint)).Inc()
	if request.Method == http.MethodHead {
		result.releaseBuffer()
		return
	}
	h.responseBytes.WithLabelValues(string(matched.endpoint)).Add(float64(length))
	h.writes.writeBody(response, segment.Extent{Content: result.body, File: result.file, Offset: result.offset}, result.releaseBuffer)
}

func (r resource) releaseBuffer() {
	if r.buffer != nil {
		tileBuffers.Put(r.buffer)
	}
}

func classifyError(err error) error {
	switch _, isClassified := errors.AsType[*refusal.Error](err); {
	case isClassified:
	case errors.Is(err, tiles.ErrNotFound):
		return refusal.NotFound.Wrap(err)
	case errors.Is(err, context.Canceled):
		return refusal.Canceled.Wrap(err)
	case errors.Is(err, tiles.ErrNoMajority):
		return refusal.NoMajority.Wrap(err)
	}
	return err
}

// getCheckpoint needs no budget: concurrent reads share one majority query.
func (h *Handler) getCheckpoint(ctx context.Context, q query) (resource, error) {
	checkpoint, err := h.tiles.ReadCheckpoint(ctx, q.shard)
	return resource{body: checkpoint.Note, header: checkpointHeader}, err
}

func (h *Handler) getTile(ctx context.Context, q query) (resource, error) {
	tile, err := h.resolveTile(ctx, q, q.path)
	if err != nil {
		return resource{}, err
	}
	header, tileBudget := hashTileHeader, h.bulk
	if tile.Kind == ct.DataTile {
		header = dataTileHeader
	}
	if h.tiles.IsRecent(q.shard, tile) {
		tileBudget = h.recent
	} else if tile.Kind == ct.DataTile && tile.Width < ct.TileWidth {
		tileBudget = h.conversion
	}
	return tileBudget.runRequest(q, func(ctx context.Context) (resource, error) {
		buffer := tileBuffers.Get().(*[]byte)
		if cached := h.tiles.ReadCachedTile(q.shard, tile, *buffer); cached.Content != nil {
			*buffer = cached.Content
			return resource{body: cached.Content, header: header, buffer: buffer, file: cached.File, offset: cached.Offset}, nil
		}
		tileBuffers.Put(buffer)
		content, err := h.tiles.ReadTile(ctx, q.shard, tile)
		return resource{body: content, header: header}, err
	})
}

func (h *Handler) getNamesTile(ctx context.Context, q query) (resource, error) {
	tile, err := h.resolveTile(ctx, q, dataPathPrefix+strings.TrimPrefix(q.path, namesPathPrefix))
	if err != nil {
		return resource{}, err
	}
	body, err := h.namesTiles.Get(q.clientContext, namesKey{q.shard, tile}, func() ([]byte, error) {
		result, err := h.conversion.runRequest(q, func(ctx context.Context) (resource, error) {
			content, err := h.tiles.ReadUncompressed(ctx, q.shard, tile)
			if err != nil {
				return resource{}, err
			}
			lines, err := names.BuildTile(content)
			return resource{body: segment.CompressTile(lines)}, err
		})
		return result.body, err
	})
	return resource{body: body, header: namesTileHeader}, err
}

// resolveTile parses path and refuses a tile that provably does not exist.
func (h *Handler) resolveTile(ctx context.Context, q query, path string) (ct.Tile, error) {
	tile, err := ct.ParseTilePath(path)
	if err != nil {
		return ct.Tile{}, refusal.MalformedRequest.Errorf("%.200q is not the canonical path of a tile within 2^40 entries", q.path)
	}
	return tile, h.tiles.CheckExistence(ctx, q.shard, tile)
}

func (h *Handler) getIssuer(_ context.Context, q query) (resource, error) {
	fingerprint, err := ct.ParseIssuerPath(q.path)
	if err != nil {
		return resource{}, refusal.MalformedRequest.Wrap(err)
	}
	return h.recent.runRequest(q, func(ctx context.Context) (resource, error) {
		der, err := h.tiles.ReadIssuer(ctx, q.shard, fingerprint)
		return resource{body: der, header: issuerHeader}, err
	})
}
