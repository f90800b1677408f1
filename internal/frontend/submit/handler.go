// Package submit serves add-chain, add-pre-chain and get-roots of RFC 6962.
//
// A receipt is signed in exactly two cases: the sequencer reports the entry as
// committed, or its inclusion has been verified against a signed checkpoint.
package submit

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/base/sigverify"
	"navarretrust.example/tilelog/internal/base/table"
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
	Tiles               *tiles.Reader
	Clients             admission.Identifier
	ClientLimit         traffic.Limit
	// Scheduler receives the queue delays of new entries, and paces duplicates.
	Scheduler  *scheduler.Scheduler
	Refusals   *refusal.Writer
	Registerer prometheus.Registerer
}

// Handler serves the submission API of all shards.
type Handler struct {
	*HealthChecker
	services
	shards        table.Table[ct.ShardName, *shardState]
	newShardState func(*ct.Signer) *shardState
	policy        chainPolicy
	rootsEndpoint rootsEndpoint
	clients       admission.Identifier
	refusals      *refusal.Writer
	metrics       metrics
	traffic       traffic.Meter
	memory        *admission.Memory
	reputation    admission.Reputation
}

// services are what the submissions of all shards share.
type services struct {
	pipeline    *pipeline
	sequencer   Sequencer
	findIssuers IssuerFinder
	scheduler   *scheduler.Scheduler
}

type shardState struct {
	Signer *ct.Signer
	// configured is the latest argument of SetShard.
	configured atomic.Pointer[Shard]
	finder     *entryFinder
	receipts   *receiptSigner
}

// NewHandler registers the handler's metrics.
func NewHandler(options Options) *Handler {
	if options.GetNodeCount == nil {
		options.GetNodeCount = func() int { return 1 }
	}
	verifier := new(sigverify.Verifier)
	validator := chain.NewValidator(chain.Options{Roots: options.Roots, Verifier: verifier})
	h := &Handler{
		HealthChecker: newHealthChecker(options),
		services:      services{sequencer: options.Sequencer, findIssuers: options.FindIssuers, scheduler: options.Scheduler},
		policy: chainPolicy{
			roots: options.Roots, validator: validator, tiles: options.Tiles,
			getSettings: options.GetSettings, getLatestCheckpoint: options.GetLatestCheckpoint,
		},
		rootsEndpoint: rootsEndpoint{roots: options.Roots},
		clients:       options.Clients,
		traffic:       traffic.Meter{Limit: options.ClientLimit},
		refusals:      options.Refusals,
		memory:        admission.NewMemory(memoryBytes),
	}
	h.pipeline = newPipeline(validator, options.Sequencer, &h.reputation, options.GetNodeCount)
	h.pipeline.scheduler = options.Scheduler
	h.metrics = newMetrics(options.Registerer, h.memory, h.pipeline)
	scanner := newEntryScanner()
	h.newShardState = func(signer *ct.Signer) *shardState {
		return &shardState{Signer: signer, finder: newEntryFinder(signer.Name, options, scanner), receipts: newReceiptSigner(signer, verifier)}
	}
	for _, shard := range options.Shards {
		h.SetShard(shard)
	}
	return h
}

// SetShard adds to Options.Shards, or replaces a shard's settings. Calls of SetShard and RemoveShard must not overlap.
func (h *Handler) SetShard(shard Shard) {
	name := shard.Signer.Name
	if state := h.shards.Find(name); state != nil {
		state.configured.Store(&shard)
		return
	}
	state := h.newShardState(shard.Signer)
	state.configured.Store(&shard)
	h.HealthChecker.shards.Add(name, &shardHealth{name: name})
	h.shards.Add(name, state)
}

// RemoveShard makes the shard unknown to later requests.
func (h *Handler) RemoveShard(name ct.ShardName) {
	h.shards.Remove(name)
	h.HealthChecker.shards.Remove(name)
}

// IsEndpoint reports whether path, relative to a shard's prefix, is served here.
func IsEndpoint(path string) bool {
	return path == addPreChainPath || path == addChainPath || path == getRootsPath
}

// IsReadEndpoint reports whether path is the one endpoint here that counts as a read.
func IsReadEndpoint(path string) bool { return path == getRootsPath }

// ServeShard answers a request for path, which must satisfy IsEndpoint.
func (h *Handler) ServeShard(response http.ResponseWriter, request *http.Request, name ct.ShardName, path string, timing admission.Timing) {
	client := h.clients.IdentifyClient(request)
	var err error
	lacksReport := h.policy.roots.LacksReport() // It must be read before the roots.
	switch shard := h.shards.Find(name); {
	case shard == nil:
		err = refusal.NewUnknownShard(name)
	case path == getRootsPath:
		err = h.rootsEndpoint.serveRoots(response, request, timing.HeaderTime)
	default:
		pending := submission{
			services: &h.services, shard: shard, client: client, clientContext: request.Context(),
			isPrecertificate: path == addPreChainPath, clock: phaseClock{startTime: timing.HeaderTime},
		}
		err = h.serveSubmission(response, request, &pending, timing)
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
}

// ReportTraffic describes the recent requests.
func (h *Handler) ReportTraffic() traffic.Report { return h.traffic.BuildReport(time.Now()) }

func (h *Handler) serveSubmission(response http.ResponseWriter, request *http.Request, pending *submission, timing admission.Timing) error {
	if err := refusal.RequireMethod(response, request, http.MethodPost); err != nil {
		return err
	}
	bodyDeadline := timing.HeaderTime.Add(BodyTimeout)
	// bodyDeadline also bounds the server's draining of a refused request's body.
	if err := http.NewResponseController(response).SetReadDeadline(bodyDeadline); err != nil {
		return err
	}
	if err := h.admitRequest(pending, timing.HeaderTime); err != nil {
		return err
	}
	pending.reservation = h.memory.NewReservation(pending.client)
	defer pending.reservation.Release()
	var err error
	if pending.certificates, err = readChain(request, bodyDeadline, &pending.reservation); err != nil {
		return err
	}
	pending.clock.endPhase(phaseReceive)
	// A disconnect does not cancel ctx, so that the reservation covers the entry for
	// as long as a batch retains it.
	ctx, cancel := context.WithDeadline(context.Background(), timing.Deadline)
	defer cancel()
	if err := h.parseChain(ctx, pending, timing.HeaderTime); err != nil {
		return err
	}
	if err := pending.obtainReceipt(ctx); err != nil {
		return err
	}
	writeReceipt(response, pending.shard.Signer.ID, pending.receipt)
	h.metrics.observeReceipt(pending)
	return nil
}

// admitRequest sheds a request before it costs memory or parsing.
func (h *Handler) admitRequest(pending *submission, headerTime time.Time) error {
	if err := h.traffic.AdmitRequest(pending.client, headerTime); err != nil {
		return err
	}
	// The request cannot have a higher priority than this once it is parsed.
	pending.priority = selectPriority(pending.isPrecertificate, 0, false)
	return h.pipeline.checkBacklog(pending.shard.Signer.Name, pending.priority, pending.client)
}

// parseChain selects the first step and the priority of pending, and sheds it by that priority.
func (h *Handler) parseChain(ctx context.Context, pending *submission, headerTime time.Time) (err error) {
	pending.parsed, err = h.policy.validateChain(ctx, *pending.shard.configured.Load(), pending.certificates, pending.isPrecertificate)
	switch {
	case err == nil:
		pending.priority = selectPriority(pending.isPrecertificate, headerTime.Sub(pending.parsed.NotBefore()), h.reputation.IsSuspect(pending.client))
	case isRejection(err):
		pending.rejectChain(err)
	default:
		return err
	}
	pending.clock.endPhase(phaseParse)
	return pending.checkAdmission()
}
