// Package dedup is the exact deduplication index: it maps the key of every
// published entry to the lowest index that holds it.
//
// Each shard's keys are split into partitions, which package assignment maps to
// storage nodes. A node's replica derives its partitions from the log itself,
// from the write set (tail.go) and from sealed segments (build.go). Every answer
// is true by itself: a hit can be verified, and a miss states the watermark below
// which it holds. So lookups (lookup.go) need no quorum, and moving a partition
// (handover.go) needs no consensus.
package dedup

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/base/descriptors"
	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/base/table"
	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/assignment"
	"navarretrust.example/tilelog/internal/storage/dedup/deduppb"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	// flushInterval also bounds the traffic whose keys are read again after a crash, unless that is under a segment.
	flushInterval = 4 * time.Second
	// maxReaders, over all shards, bounds the threads and descriptors of lookups on a stalled disk.
	maxReaders = 512
	// The file cache has 1/cachedFileDivisor of the descriptors, within these bounds. Over all shards, maxCachedFiles
	// covers the filter tables of 16 shards, and as many runs.
	minCachedFiles, maxCachedFiles = 64, 512
	cachedFileDivisor              = 32
)

// Registry is the part of *cluster.Registry that an Index uses.
type Registry interface {
	assignment.Registry
	Synced() bool
}

// Pool is the part of *peer.Pool that an Index uses.
type Pool interface {
	Conn(topology.NodeName, peer.Class) grpc.ClientConnInterface
	Link(topology.NodeName, peer.LinkService) *peer.Link
}

// WriteSet is the part of *writeset.Client that an Index uses.
type WriteSet interface {
	ReadBounds(context.Context, ct.ShardName) (sealed, published ct.TreeSize, err error)
	LatestCheckpoint(ct.ShardName) ct.Checkpoint
	// ReadFilteredKeys may block for a few seconds while no entry is published at start.
	ReadFilteredKeys(ctx context.Context, shard ct.ShardName, start ct.LeafIndex, limit int, filter protocol.KeyFilter) ([]ct.KeyRecord, error)
}

// Segments is the source of the keys of sealed entries, such as *storage.Store.
type Segments interface {
	// ReadKeys returns a segment's keys in a range, sorted by key and index. The caller does not modify them.
	ReadKeys(context.Context, ct.ShardName, ct.SegmentIndex, segment.KeyRange) ([]segment.IndexedKey, error)
}

// Options configures an Index. Operator commands need only the first four fields.
type Options struct {
	Logs     []*ct.Log
	Registry Registry
	Pool     Pool
	// GetRequiredCopies returns f+1.
	GetRequiredCopies func() int

	// Name and Zone are this node's. Lookups prefer replicas in the same zone.
	Name     topology.NodeName
	Zone     string
	WriteSet WriteSet
	// Monitor is the node's. Without one, the index has its own.
	Monitor    *monitor.Monitor
	Registerer prometheus.Registerer
	Logger     *slog.Logger

	// Directory holds the stores of a storage node. It is empty on other nodes,
	// which need none of the following fields.
	Directory string
	Server    *peer.Server
	Segments  Segments
	// Scheduler, if not nil, paces builds, merges and verification.
	Scheduler *scheduler.Scheduler
	// Fail is called after an unrecoverable disk error.
	Fail func(error)
}

// Index is a node's access to the deduplication index. It is safe for concurrent use.
type Index struct {
	options     Options
	logs        table.Table[ct.ShardName, *logState]
	assignments *assignment.Cache
	cover       cachedCover
	flusher     linkFlusher
	metrics     *metrics

	// hedgingLookup is the one lookup that may hedge without a demotion, or nil.
	hedgingLookup atomic.Pointer[lookup]

	sourcesMutex sync.Mutex
	sources      map[sourceID]*source

	// replicas has one element for each log on a storage node, and none elsewhere.
	replicas table.Table[ct.LogID, *replica]
	// buildSlots limits the memory and CPU of bulk builds, over all shards.
	buildSlots *semaphore.Weighted
	readers    *semaphore.Weighted
	fileCache  *keystore.FileCache
	// verifySlot admits one store at a time to its first scrub, and scrubSlot to a later one.
	verifySlot, scrubSlot *semaphore.Weighted
}

// logState is what every node keeps for the lookups in one log.
type logState struct {
	id    ct.LogID
	route atomic.Pointer[route]
	// growth follows the largest known tree size.
	growth rateMeter
}

// New returns an Index and, on a storage node, registers its service.
func New(options Options) (*Index, error) {
	if options.Monitor == nil {
		options.Monitor = monitor.New(options.Name, time.Now)
	}
	options.Logger = cmp.Or(options.Logger, slog.Default())
	// With 2f+1 replicas, each node of the smallest cluster answers every lookup itself. See journal/index-locality.md.
	replicaCount := max(2*options.GetRequiredCopies()-1, topology.CopyCount)
	x := &Index{
		options:     options,
		assignments: assignment.NewCache(options.Registry, replicaCount),
		metrics:     newMetrics(options.Registerer),
		sources:     map[sourceID]*source{},
		buildSlots:  semaphore.NewWeighted(maxBulkBuilds),
		scrubSlot:   semaphore.NewWeighted(1),
		verifySlot:  semaphore.NewWeighted(1),
		readers:     semaphore.NewWeighted(maxReaders),
		fileCache:   keystore.NewFileCache(int(min(max(minCachedFiles, descriptors.GetLimit()/cachedFileDivisor), maxCachedFiles))),
	}
	for _, log := range options.Logs {
		x.AddShard(log, false)
	}
	if options.Directory == "" {
		return x, nil
	}
	if err := prepareDirectory(options.Directory); err != nil {
		return nil, err
	}
	x.registerReplicaMetrics()
	s := &server{index: x, diskLookups: semaphore.NewWeighted(maxDiskLookups)}
	deduppb.RegisterIndexServer(options.Server, s)
	options.Server.RegisterLink(lookupLink, s.handleLookup)
	return x, nil
}

// AddShard adds to Options.Logs. The node's row in Options.Registry must list the log. If the node is
// serving, the shard's partitions only keep it from being ready, until the shard is known to be created.
func (x *Index) AddShard(log *ct.Log, isServing bool) {
	state := &logState{id: log.ID}
	if x.options.Directory != "" {
		r := newReplica(x, log, state)
		r.wasServing, r.localSource = isServing, x.addLocalSource(r)
		x.replicas.Add(log.ID, r)
	}
	x.logs.Add(log.Name, state)
}

// RemoveShard returns once the shard's store is closed. It keeps the files.
func (x *Index) RemoveShard(log *ct.Log) {
	x.logs.Remove(log.Name)
	x.replicas.Remove(log.ID)
}

// Run maintains this node's replicas until ctx ends, or one of them fails.
func (x *Index) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var firstErr error
	var recordErr sync.Once
	x.replicas.Run(ctx, func(ctx context.Context, r *replica) {
		var assignments sync.WaitGroup
		defer assignments.Wait()
		assignments.Go(func() { r.followAssignment(ctx) })
		if err := r.runStores(ctx); err != nil {
			recordErr.Do(func() { firstErr = err })
			cancel()
		}
	})
	return firstErr
}

// Waiting lists the shards with partitions that this node may have lost, and
// that are neither current here nor current on f+1 other hosts.
func (x *Index) Waiting() (reasons []string) {
	for _, r := range x.replicas.List() {
		if unrecovered := r.updateUnrecovered(0); unrecovered != 0 && !r.isPresumedNew() {
			reasons = append(reasons, fmt.Sprintf("%d deduplication partitions of shard %s to catch up (indexed: %d entries, published: at least %d)",
				unrecovered.Len(), r.log.Name, r.getWatermarks().Min(unrecovered), r.getKnownSize()))
		}
	}
	return reasons
}

func (x *Index) findLogID(shard ct.ShardName) (ct.LogID, error) {
	log := x.logs.Find(shard)
	if log == nil {
		return ct.LogID{}, fmt.Errorf("shard %q is not configured", shard)
	}
	return log.id, nil
}

func (x *Index) connect(name topology.NodeName, class peer.Class) deduppb.IndexClient {
	return deduppb.NewIndexClient(x.options.Pool.Conn(name, class))
}
