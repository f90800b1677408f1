// Package read serves the monitoring API: the checkpoints, tiles and issuers of
// c2sp.org/static-ct-api, names tiles, and the RFC 6962 read endpoints.
package read

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/base/cache"
	"navarretrust.example/tilelog/internal/base/paged"
	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/base/table"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/names"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/tiles"
	"navarretrust.example/tilelog/internal/frontend/traffic"
)

// Options configures a Handler.
type Options struct {
	Logs        []*ct.Log
	Tiles       *tiles.Reader
	Clients     admission.Identifier
	ClientLimit traffic.Limit
	Refusals    *refusal.Writer
	Registerer  prometheus.Registerer
	Scheduler   *scheduler.Scheduler
	// BulkBytesPerSecond caps responses other than checkpoints, issuers and recent
	// tiles, so that downloads cannot fill the link that commits use. It is 0 (no
	// cap) by default because the link speed is unknown. Set it to about 70% of a
	// link slower than 10 Gbit/s. See journal/overload.md.
	BulkBytesPerSecond int
}

// Handler serves the monitoring API of all shards.
type Handler struct {
	tiles     *tiles.Reader
	clients   admission.Identifier
	traffic   traffic.Meter
	refusals  *refusal.Writer
	shards    table.Table[ct.ShardName, *ct.Log]
	prober    *tiles.Prober
	converted *cache.Cache[convertedKey, []byte]

	budgets
	batchMemory *semaphore.Weighted

	responses, responseBytes *prometheus.CounterVec
	suspensions              prometheus.Counter
}

// NewHandler registers the handler's metrics.
func NewHandler(options Options) *Handler {
	metrics := promauto.With(options.Registerer)
	h := &Handler{
		tiles:       options.Tiles,
		clients:     options.Clients,
		traffic:     traffic.Meter{Limit: options.ClientLimit},
		refusals:    options.Refusals,
		batchMemory: semaphore.NewWeighted(batchMemoryBytes),
		converted:   cache.NewBytes[convertedKey](convertedCacheBytes),
		prober:      options.Tiles.NewProber(func(context.Context, ct.ShardName, ct.Checkpoint) error { return nil }),
		responses: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "tilelog_read_responses_total", Help: "Successful responses of the monitoring API.",
		}, []string{"endpoint"}),
		responseBytes: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "tilelog_read_response_bytes_total", Help: "Body bytes of successful responses of the monitoring API.",
		}, []string{"endpoint"}),
	}
	h.suspensions = metrics.NewCounter(prometheus.CounterOpts{
		Name: "tilelog_read_evicted_responses_total", Help: "Stalled responses whose memory was given to other requests. They resume if the client does.",
	})
	h.budgets = newBudgets(options.Scheduler, options.BulkBytesPerSecond)
	for _, log := range options.Logs {
		h.AddShard(log)
	}
	return h
}

// AddShard adds to Options.Logs. Options.Tiles must have the shard.
func (h *Handler) AddShard(log *ct.Log) { h.shards.Add(log.Name, log) }

// RemoveShard makes the shard unknown to later requests.
func (h *Handler) RemoveShard(name ct.ShardName) { h.shards.Remove(name) }

// CheckHealth returns nil if a majority answers for the checkpoint of any shard.
func (h *Handler) CheckHealth(ctx context.Context) error { return h.prober.ProbeShards(ctx) }

// ReportTraffic describes the recent requests.
func (h *Handler) ReportTraffic() traffic.Report { return h.traffic.BuildReport(time.Now()) }

// AdmitRequest applies Options.ClientLimit to a read that another handler serves.
func (h *Handler) AdmitRequest(request *http.Request, shard ct.ShardName, timing admission.Timing) error {
	client := h.clients.IdentifyClient(request)
	err := h.traffic.AdmitRequest(client, timing.HeaderTime)
	if err != nil {
		h.traffic.RecordRequest(client, timing.HeaderTime, shard, 0, err)
	}
	return err
}

// clientByteCounter also attributes the bytes that it counts to a client.
type clientByteCounter struct {
	prometheus.Counter
	meter  *traffic.Meter
	client admission.Client
}

func (c clientByteCounter) Add(byteCount float64) {
	c.Counter.Add(byteCount)
	c.meter.RecordBytes(c.client, time.Now(), byteCount)
}

// query is a request whose shard exists.
type query struct {
	shard ct.ShardName
	// path is relative to the monitoring prefix.
	path     string
	rawQuery string
	header   http.Header
	client   admission.Client
	// clientContext ends only when the client disconnects.
	clientContext context.Context
	// deadline covers all of the request's waits for other nodes and for disks.
	deadline time.Time
	isHead   bool
}

// resource describes a response.
type resource struct {
	// header is shared between responses.
	header http.Header
	// body is set, instead of the remaining fields, for a response that changes. It has at most chunkBytes.
	body []byte

	// open does no I/O, and each of its readers yields the same bytes.
	open   func() paged.Reader
	budget *budget
	// entryCount is the scheduler's cost of each page.
	entryCount int
	// workingBytes is 0 for a response of at most chunkBytes.
	workingBytes int64
	// tile, unless zero, has the same bytes in a segment, and may be in the page cache.
	tile ct.Tile
}

// openOnePage returns a resource's open function.
func openOnePage(produce func(context.Context) ([]byte, error)) func() paged.Reader {
	return func() paged.Reader {
		return func(ctx context.Context) ([]byte, bool, error) {
			content, err := produce(ctx)
			return content, true, err
		}
	}
}

var (
	checkpointHeader = newHeader("text/plain; charset=utf-8", noStore, "")
	hashTileHeader   = newHeader("application/octet-stream", immutable, "")
	dataTileHeader   = newHeader("application/octet-stream", immutable, "gzip")
	namesTileHeader  = newHeader(names.ContentType, immutable, "gzip")
	issuerHeader     = newHeader("application/pkix-cert", immutable, "")
	// A cache that ignored the query string would serve wrong proofs.
	jsonHeader = newHeader("application/json", noStore, "")
	// No cache stores it, so it needs no Vary.
	gzipJSONHeader = newHeader("application/json", noStore, "gzip")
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
	if h.shards.Find(shard) == nil {
		h.refusals.Write(response, matched.endpoint, refusal.NewUnknownShard(shard))
		return
	}
	if err := refusal.RequireMethod(response, request, http.MethodGet); err != nil && matched.endpoint != refusal.OtherEndpoint {
		h.refusals.Write(response, matched.endpoint, err)
		return
	}
	ctx, cancel := context.WithDeadline(request.Context(), timing.Deadline)
	defer cancel()
	q := query{
		shard: shard, path: path, rawQuery: request.URL.RawQuery, header: request.Header, client: h.clients.IdentifyClient(request),
		clientContext: request.Context(), deadline: timing.Deadline, isHead: request.Method == http.MethodHead,
	}
	var source resource
	err := h.traffic.AdmitRequest(q.client, timing.HeaderTime)
	if err == nil {
		source, err = matched.serve(h, ctx, q)
	}
	if err == nil {
		err = h.sendResource(response, q, source, clientByteCounter{h.responseBytes.WithLabelValues(string(matched.endpoint)), &h.traffic, q.client})
	}
	err = classifyError(err)
	h.traffic.RecordRequest(q.client, timing.HeaderTime, shard, 0, err)
	if err != nil {
		h.refusals.Write(response, matched.endpoint, err)
		return
	}
	h.responses.WithLabelValues(string(matched.endpoint)).Inc()
}

func classifyError(err error) error {
	switch _, isClassified := errors.AsType[*refusal.Error](err); {
	case isClassified:
	case errors.Is(err, tiles.ErrNotFound):
		return refusal.NotFound.Wrap(err)
	case errors.Is(err, context.Canceled):
		return refusal.Canceled.Wrap(err)
	case errors.Is(err, writeset.ErrNotCreated):
		return refusal.ShardNotCreated.Wrap(err)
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
	result := resource{header: hashTileHeader, budget: h.bulk, tile: tile, open: func() paged.Reader { return h.tiles.OpenTile(q.shard, tile) }}
	if tile.Kind == ct.DataTile {
		result.header, result.workingBytes = dataTileHeader, tileWorkingBytes
		result.entryCount = tile.Width
	}
	switch {
	case tile.Kind == ct.DataTile && h.tiles.IsKnownToBeLarge(q.shard, tile):
		result.budget, result.workingBytes = h.large, pagedWorkingBytes
	case h.tiles.IsRecent(q.shard, tile):
		result.budget = h.recent
	case tile.Kind == ct.DataTile && tile.Width < ct.TileWidth:
		result.budget, result.workingBytes = h.conversion, conversionWorkingBytes
	}
	return result, nil
}

func (h *Handler) getNamesTile(ctx context.Context, q query) (resource, error) {
	tile, err := h.resolveTile(ctx, q, dataPathPrefix+strings.TrimPrefix(q.path, namesPathPrefix))
	if err != nil {
		return resource{}, err
	}
	open := func() paged.Reader { return h.openNames(q.shard, tile) }
	return h.describeConverted(convertedKey{shard: q.shard, namesTile: tile}, namesTileHeader, open), nil
}

func (h *Handler) openNames(shard ct.ShardName, tile ct.Tile) paged.Reader {
	readEntries := h.tiles.OpenUncompressed(shard, tile, 0)
	return func(ctx context.Context) ([]byte, bool, error) {
		entries, isLast, err := readEntries(ctx)
		if err != nil {
			return nil, false, err
		}
		lines, err := names.BuildTile(entries)
		return lines, isLast, err
	}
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
	return resource{header: issuerHeader, budget: h.recent, workingBytes: issuerWorkingBytes, open: openOnePage(func(ctx context.Context) ([]byte, error) {
		return h.tiles.ReadIssuer(ctx, q.shard, fingerprint)
	})}, nil
}
