// Package submit serves add-chain, add-pre-chain and get-roots of RFC 6962.
//
// A receipt is signed in exactly two cases: the sequencer reports the entry as
// committed, or its inclusion has been verified against a signed checkpoint.
package submit

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/chain"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/roots"
	"navarretrust.example/tilelog/internal/frontend/tiles"
	"navarretrust.example/tilelog/internal/frontend/traffic"
	"navarretrust.example/tilelog/internal/storage/dedup"
)

// BodyTimeout is the time after a request's header within which its body must arrive.
const BodyTimeout = admission.HoldTimeout

const (
	endpointPrefix  = "ct/v1/"
	addChainPath    = endpointPrefix + "add-chain"
	addPreChainPath = endpointPrefix + "add-pre-chain"
	getRootsPath    = endpointPrefix + "get-roots"
)

// Index is the part of *dedup.Index that a Handler uses. Its hits are untrusted.
type Index interface {
	LookupInMemory(ct.ShardName, []ct.DedupKey) []dedup.Result
	Lookup(context.Context, ct.ShardName, []ct.DedupKey) ([]dedup.Result, error)
	Scan(ctx context.Context, shard ct.ShardName, key ct.DedupKey, start, end ct.TreeSize) (dedup.Result, error)
	ReportFalseHit(ct.ShardName, ct.DedupKey, dedup.Result)
	ReportStaleMiss(dedup.Result)
}

// Sequencer is the part of *sequencer.Client that a Handler uses.
type Sequencer interface {
	Submit(context.Context, ct.ShardName, []sequencer.Submission) ([]sequencer.Result, error)
	IsInOutage(ct.ShardName) bool
}

// KeyReader returns the keys of at most limit published, unsealed entries from start.
type KeyReader func(ctx context.Context, shard ct.ShardName, start ct.LeafIndex, limit int) ([]ct.KeyRecord, error)

// IssuerFinder returns the issuers in a shard's published entries that have the DER-encoded subject.
type IssuerFinder func(ctx context.Context, shard ct.ShardName, subject []byte) ([][]byte, error)

// Shard is one shard's key and acceptance policy.
type Shard struct {
	Signer *ct.Signer
	// Settings apply until the shard has replicated ones.
	Settings protocol.Settings
}

// Options configures a Handler.
type Options struct {
	// GetNodeCount, unless nil, returns the number of submit nodes.
	GetNodeCount func() int
	Shards       []Shard
	Roots        *roots.Store
	Index        Index
	Sequencer    Sequencer
	// DescribeShard queries a majority of a write set.
	DescribeShard func(context.Context, ct.ShardName) (writeset.Description, error)
	// GetSettings returns a shard's replicated settings, normally without I/O.
	GetSettings func(context.Context, ct.ShardName) (protocol.Settings, error)
	// GetLatestCheckpoint returns the newest checkpoint that the node has seen, without I/O.
	GetLatestCheckpoint func(ct.ShardName) ct.Checkpoint
	ReadKeys            KeyReader
	FindIssuers         IssuerFinder
	// GetDistance returns the network's round trip between nodes, without any queueing.
	GetDistance func() time.Duration
	// GetDiskLatency, unless nil, returns the duration of an fsync, without any queueing.
	GetDiskLatency func() time.Duration
	Tiles          *tiles.Reader
	Clients        admission.Identifier
	ClientLimit    traffic.Limit
	// Congestion receives the latencies of new entries.
	Congestion *admission.Congestion
	Refusals   *refusal.Writer
	Registerer prometheus.Registerer
}

// Handler serves the submission API of all shards.
type Handler struct {
	shards    map[ct.ShardName]*shardState
	roots     *roots.Store
	validator *chain.Validator
	index     Index
	sequencer Sequencer
	tiles     *tiles.Reader
	clients   admission.Identifier
	refusals  *refusal.Writer
	metrics   metrics
	traffic   traffic.Meter

	prober              *tiles.Prober
	describeShard       func(context.Context, ct.ShardName) (writeset.Description, error)
	getSettings         func(context.Context, ct.ShardName) (protocol.Settings, error)
	getLatestCheckpoint func(ct.ShardName) ct.Checkpoint
	findIssuers         IssuerFinder

	memory     *admission.Memory
	processors *processorQueue
	reputation admission.Reputation
	congestion *admission.Congestion
	duplicates duplicatePacer
	scanner    entryScanner

	rootsResponse atomic.Pointer[rootsResponse]
	isDraining    atomic.Bool
}

type shardState struct {
	Shard
	lookups      batcher[ct.DedupKey, dedup.Result]
	submissions  batcher[sequencer.Submission, forwardResult]
	window       *admission.Window
	tail         tailIndex
	progress     progress
	reachability reachability
}

// NewHandler registers the handler's metrics.
func NewHandler(options Options) *Handler {
	h := &Handler{
		shards:      map[ct.ShardName]*shardState{},
		roots:       options.Roots,
		validator:   chain.NewValidator(chain.Options{Roots: options.Roots}),
		index:       options.Index,
		sequencer:   options.Sequencer,
		tiles:       options.Tiles,
		clients:     options.Clients,
		traffic:     traffic.Meter{Limit: options.ClientLimit},
		refusals:    options.Refusals,
		memory:      admission.NewMemory(memoryBytes),
		congestion:  options.Congestion,
		processors:  newProcessorQueue(),
		getSettings: options.GetSettings,
		findIssuers: options.FindIssuers,
		scanner:     newEntryScanner(),

		getLatestCheckpoint: options.GetLatestCheckpoint,
	}
	h.prober, h.describeShard = options.Tiles.NewProber(h.checkProbedProgress), options.DescribeShard
	h.metrics = newMetrics(options.Registerer, h.memory, h.processors.Queue)
	for _, shard := range options.Shards {
		name := shard.Signer.Name
		h.shards[name] = &shardState{
			Shard:       shard,
			tail:        tailIndex{shard: name, readKeys: options.ReadKeys, lock: semaphore.NewWeighted(1)},
			window:      admission.NewWindow(options.GetDistance, maxCreditDelays[:]...),
			lookups:     batcher[ct.DedupKey, dedup.Result]{shard: name, interval: lookupInterval, send: options.Index.Lookup},
			submissions: batcher[sequencer.Submission, forwardResult]{shard: name, interval: submitInterval, send: h.forwardBatch},
		}
		if options.GetNodeCount != nil {
			h.shards[name].window.GetNodeCount = options.GetNodeCount
		}
		if options.GetDiskLatency != nil {
			h.shards[name].window.GetDiskLatency = options.GetDiskLatency
		}
	}
	return h
}

// IsEndpoint reports whether path, relative to a shard's prefix, is served here.
func IsEndpoint(path string) bool {
	return path == addPreChainPath || path == addChainPath || path == getRootsPath
}

// IsReadEndpoint reports whether path is the one endpoint here that counts as a read.
func IsReadEndpoint(path string) bool { return path == getRootsPath }

// ServeShard answers a request for path, which must satisfy IsEndpoint.
func (h *Handler) ServeShard(response http.ResponseWriter, request *http.Request, name ct.ShardName, path string, timing admission.Timing) (shedding admission.Shedding) {
	client := h.clients.IdentifyClient(request)
	var err error
	lacksReport := h.roots.LacksReport() // It must be read before the roots.
	switch shard := h.shards[name]; {
	case shard == nil:
		err = refusal.NewUnknownShard(name)
	case path == getRootsPath:
		err = h.serveRoots(response, request, timing.HeaderTime)
	default:
		pending := submission{handler: h, shard: shard, client: client, clientContext: request.Context()}
		err = h.serveSubmission(response, request, &pending, path == addPreChainPath, timing)
		shedding = pending.classifyShedding(err)
	}
	// An accepted root need not have the extensions of a CA.
	if invalid, ok := errors.AsType[*chain.Error](err); ok && lacksReport && (invalid.Reason == chain.ReasonUnknownRoot || invalid.Reason == chain.ReasonIssuerNotCA) {
		err = refusal.Unavailable.Wrap(roots.ErrReportMissing)
	} else if ok {
		err = refusal.Kind{Status: http.StatusBadRequest, Cause: refusal.Cause(invalid.Reason)}.Wrap(err)
	}
	h.traffic.RecordRequest(client, timing.HeaderTime, name, int(min(max(request.ContentLength, 0), MaxBodyBytes)), err)
	if err != nil {
		h.refusals.Write(response, refusal.Endpoint(path[len(endpointPrefix):]), err)
	}
	return shedding
}

// ReportTraffic describes the recent requests.
func (h *Handler) ReportTraffic() traffic.Report { return h.traffic.BuildReport(time.Now()) }

func (h *Handler) serveSubmission(response http.ResponseWriter, request *http.Request, pending *submission, isPrecertificate bool, timing admission.Timing) error {
	client, shard := pending.client, pending.shard
	if err := refusal.RequireMethod(response, request, http.MethodPost); err != nil {
		return err
	}
	bodyDeadline := timing.HeaderTime.Add(BodyTimeout)
	// bodyDeadline also bounds the server's draining of a refused request's body.
	if err := http.NewResponseController(response).SetReadDeadline(bodyDeadline); err != nil {
		return err
	}
	if err := h.traffic.AdmitRequest(client, timing.HeaderTime); err != nil {
		return err
	}
	// The request cannot have a higher priority than this once it is parsed.
	pending.priority = selectPriority(isPrecertificate, 0, false)
	if err := cmp.Or(shard.window.CheckBacklog(pending.priority, client), h.processors.CheckBacklog(pending.priority, client)); err != nil {
		return err
	}
	reservation := h.memory.NewReservation(client)
	defer reservation.Release()
	certificates, err := readChain(request, bodyDeadline, &reservation)
	if err != nil {
		return err
	}
	// A disconnect does not cancel ctx, so that the reservation covers the entry for
	// as long as a batch retains it.
	ctx, cancel := context.WithDeadline(context.Background(), timing.Deadline)
	defer cancel()
	pending.reservation, pending.certificates, pending.isPrecertificate = &reservation, certificates, isPrecertificate
	if pending.parsed, err = h.validateChain(ctx, shard, certificates, isPrecertificate); err == nil {
		pending.priority = selectPriority(isPrecertificate, timing.HeaderTime.Sub(pending.parsed.NotBefore()), h.reputation.IsSuspect(client))
	} else if isRejection(err) {
		pending.rejection, pending.priority = err, priorityDuplicate
	} else {
		return err
	}
	if err := pending.checkAdmission(); err != nil {
		return err
	}
	receipt, err := pending.obtainReceipt(ctx)
	if err != nil {
		return err
	}
	writeReceipt(response, shard.Signer.ID, receipt)
	latency := time.Since(timing.HeaderTime)
	if !receipt.isDuplicate {
		h.duplicates.recordNewEntry()
		h.congestion.RecordLatency(shard.Signer.Name, latency)
	}
	h.metrics.observeReceipt(isPrecertificate, receipt.isDuplicate, latency)
	return nil
}
