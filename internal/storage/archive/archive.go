// Package archive makes the mirror's bucket a holder of every sealed segment.
//
// The bucket has the tiles, and a segment object with their digests and the keys (segment_object.go), which the
// holders upload (upload.go). Any storage node reads from it what no copy supplies (bucket_tile.go). See
// journal/restore-from-the-bucket.md.
//
// By a policy, the nodes keep old data tiles only there (convert.go, read.go, scrub.go).
// An archived copy of a segment has the hashes and the keys, and a digest instead of each data tile. It is
// placed, cataloged and repaired like a complete one. Each holder converts its own copy, in either direction, by
// one rename. See journal/old-tiles-in-the-bucket.md.
package archive

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/cache"
	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/base/shardmetrics"
	"navarretrust.example/tilelog/internal/base/table"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/disk"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	pollInterval = time.Second
	// A pass of conversions asks the write set and reads headers, so the interval grows to maxPassInterval after the start.
	maxPassInterval = time.Minute
	// workerCount segments are converted at once. With 50 ms for each request, that is 40,000 entries/s.
	workerCount = 8
)

// Policy selects the segments that are archived: those whose every entry meets both minimums.
type Policy struct {
	IsEnabled       bool
	MinAge          time.Duration
	MinNewerEntries ct.TreeSize
}

// Settings is what a node's configuration supplies. The zero value keeps every data tile local.
type Settings struct {
	Policy Policy
	// Bucket is nil without a mirror. It is set if Policy.IsEnabled.
	Bucket Bucket
	// CheckAgreement returns an error unless every node has this policy and this bucket.
	CheckAgreement func() error
}

// Options configures an Archive.
type Options struct {
	Settings
	Logs []*ct.Log
	Disk *disk.Disk
	// GetClient returns the client whose reads of archived tiles call ReadTile.
	GetClient func() *remote.Client
	// ReadRoot returns the published root of a segment.
	ReadRoot   func(context.Context, segment.ID) (ct.Hash, error)
	ReadBounds func(context.Context, ct.ShardName) (sealed, published ct.TreeSize, err error)
	// ReportRead is called after the bucket was read in place of a segment's copies. It must not block.
	ReportRead func(segment.ID)
	Name       topology.NodeName
	Scheduler  *scheduler.Scheduler
	Registerer prometheus.Registerer
	Logger     *slog.Logger
}

// Archive converts, reads and scrubs one node's archived copies. It is safe for concurrent use.
type Archive struct {
	options Options
	shards  table.Table[ct.LogID, *shard]
	// The semaphores and caches are shared by all shards.
	conversionSlots, derivationSlots, uploadSlots, readMemory *semaphore.Weighted
	objects                                                   *cache.Cache[segment.ID, segmentObject]
	level1Tiles                                               *cache.Cache[segment.ID, []byte]
	largeTiles                                                *cache.Cache[tileKey, pageDigests]
	sizes                                                     *cache.Cache[ct.LogID, observedSize]
	// indexReadAt is the time of the last read of keys for a build of the index.
	indexReadAt atomic.Pointer[time.Time]

	failedReads, lastResortReads, uploads prometheus.Counter
}

type shard struct {
	*Archive
	log *ct.Log
	// conversionFailure is the error of the last pass, and readFailure that of the last request for an archived tile.
	conversionFailure, readFailure atomic.Pointer[error]
	// uploadFailure is the error of the last check of a segment object, unless the bucket could not be read.
	uploadFailure atomic.Pointer[error]
	warnings      rate.Sometimes

	// The next fields belong to convertCopies.
	failures map[uint32]failure
	// oversized has the segments that do not satisfy CanArchive.
	oversized *roaring.Bitmap

	mutex sync.Mutex
	// damagedTiles has the index of each archived data tile that was missing or wrong when it was last read.
	damagedTiles *roaring.Bitmap
}

// New performs no I/O.
func New(options Options) *Archive {
	factory := promauto.With(options.Registerer)
	a := &Archive{
		options:         options,
		conversionSlots: semaphore.NewWeighted(workerCount), readMemory: semaphore.NewWeighted(readMemoryBytes),
		derivationSlots: semaphore.NewWeighted(derivationSlotCount), uploadSlots: semaphore.NewWeighted(uploadSlotCount),
		objects:     cache.New[segment.ID](objectCacheBytes, func(object segmentObject) int { return cap(object.prefix) }),
		level1Tiles: cache.NewBytes[segment.ID](hashCacheBytes),
		largeTiles:  cache.New[tileKey](hashCacheBytes, func(digests pageDigests) int { return cap(digests.pages) * sha256.Size }),
		sizes:       cache.New[ct.LogID](hashCacheBytes, func(observedSize) int { return 0 }),
		lastResortReads: factory.NewCounter(prometheus.CounterOpts{
			Name: "tilelog_segment_bucket_reads_total", Help: "Reads of a tile or of keys that the bucket supplied, because no copy of the segment did.",
		}),
		uploads: factory.NewCounter(prometheus.CounterOpts{
			Name: "tilelog_segment_objects_uploaded_total", Help: "Segment objects that this node has written to the bucket.",
		}),
		failedReads: factory.NewCounter(prometheus.CounterOpts{
			Name: "tilelog_archive_failed_reads_total", Help: "Reads of tiles or keys without a local copy that the bucket refused or did not answer.",
		}),
	}
	for _, log := range options.Logs {
		a.AddShard(log)
	}
	shardmetrics.RegisterGauge(options.Registerer, "tilelog_segments_archived", "Segment copies on this node whose data tiles are only in the bucket.",
		a.shards.List, func(s *shard) (ct.ShardName, float64) { return s.log.Name, float64(s.listArchived().GetCardinality()) })
	shardmetrics.RegisterGauge(options.Registerer, "tilelog_archive_damaged_tiles", "Archived data tiles that this node found missing or wrong in the bucket.",
		a.shards.List, func(s *shard) (ct.ShardName, float64) { return s.log.Name, float64(s.listDamaged().GetCardinality()) })
	return a
}

// AddShard adds to Options.Logs.
func (a *Archive) AddShard(log *ct.Log) {
	a.shards.Add(log.ID, &shard{
		Archive: a, log: log, failures: map[uint32]failure{}, oversized: roaring.New(), damagedTiles: roaring.New(), warnings: rate.Sometimes{Interval: time.Minute},
	})
}

func (a *Archive) findShard(logID ct.LogID) (*shard, error) {
	if s := a.shards.Find(logID); s != nil {
		return s, nil
	}
	return nil, fmt.Errorf("log %x is not in the node's configuration", logID[:])
}

// RemoveShard returns once the shard's tasks have ended.
func (a *Archive) RemoveShard(log *ct.Log) { a.shards.Remove(log.ID) }

// Run uploads, converts and scrubs until ctx ends.
func (a *Archive) Run(ctx context.Context) {
	limiter, objectLimiter := newScrubLimiter(), newScrubLimiter()
	a.shards.Run(ctx, func(ctx context.Context, s *shard) {
		var group sync.WaitGroup
		defer group.Wait()
		if a.options.Bucket != nil {
			group.Go(func() { s.runScrubber(ctx, limiter) })
			group.Go(func() { s.runDamageMonitor(ctx) })
			group.Go(func() { newUploader(s, objectLimiter).run(ctx) })
		}
		for startTime := time.Now(); wait.Sleep(ctx, min(pollInterval+time.Since(startTime)/20, maxPassInterval)); {
			storeFailure(&s.conversionFailure, s.convertCopies(ctx))
		}
	})
}

func storeFailure(failure *atomic.Pointer[error], err error) {
	if err == nil {
		failure.Store(nil)
	} else {
		failure.Store(&err)
	}
}

func (s *shard) listArchived() *roaring.Bitmap { return s.options.Disk.ListArchived(s.log.ID) }

func (s *shard) getID(index uint32) segment.ID {
	return segment.ID{Log: s.log.ID, Index: ct.SegmentIndex(index)}
}

// Unverified names the archived copies of a node without a policy. Such a node is not ready, so that
// neither the removal of the mirror nor restoring one disk after another can destroy the last data tiles.
func (a *Archive) Unverified() (reasons []string) {
	for _, s := range a.shards.List() {
		if count := s.listArchived().GetCardinality(); count > 0 && !a.options.Policy.IsEnabled {
			reasons = append(reasons, fmt.Sprintf("the local data tiles of %d segments of shard %s, which it is restoring", count, s.log.Name))
		}
	}
	return reasons
}

// Status is what an operator needs to know about a node's archived copies.
type Status struct {
	// SegmentCount is complete once the node has verified its disk.
	SegmentCount uint64
	// Damage describes the tiles that may be lost, and Problems everything else.
	Damage, Problems []string
}

// GetStatus does not block.
func (a *Archive) GetStatus() (status Status) {
	for _, s := range a.shards.List() {
		archived := s.listArchived()
		status.SegmentCount += archived.GetCardinality()
		if damaged := s.listDamaged(); !damaged.IsEmpty() {
			status.Damage = append(status.Damage, fmt.Sprintf("%d data tiles of shard %s, of which the first is %s",
				damaged.GetCardinality(), s.log.Name, getDataTile(damaged.Minimum()).Path()))
		}
		for _, err := range []*error{s.conversionFailure.Load(), s.uploadFailure.Load()} {
			if err != nil {
				status.Problems = append(status.Problems, fmt.Sprintf("shard %s: %v", s.log.Name, *err))
			}
		}
		if err := s.readFailure.Load(); err != nil && !archived.IsEmpty() {
			status.Problems = append(status.Problems, fmt.Sprintf("shard %s: %v", s.log.Name, *err))
		}
	}
	return status
}

func getDataTile(index uint32) ct.Tile {
	return ct.Tile{Kind: ct.DataTile, Index: uint64(index), Width: ct.TileWidth}
}
