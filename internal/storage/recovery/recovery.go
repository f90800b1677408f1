// Package recovery finds the segments that a storage node has lost, by comparing
// its disk with the catalog and by scrubbing, and brings each back to f+1
// verified copies. Until then the node is not ready, so that restoring nodes one
// after another cannot destroy the last copy. No shard waits for another, since one may
// be permanently halted.
package recovery

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/base/table"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/archive"
	"navarretrust.example/tilelog/internal/storage/catalog"
	"navarretrust.example/tilelog/internal/storage/disk"
	"navarretrust.example/tilelog/internal/storage/holder"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	retryInterval = 100 * time.Millisecond
	// An unchanged node rechecks its records every minPublishInterval plus
	// publishIntervalPerNode for each storage node, so that the whole cluster
	// sends the lock fewer than 50 reads a second.
	minPublishInterval     = 2 * time.Second
	publishIntervalPerNode = 20 * time.Millisecond
)

// Options configures a Recovery.
type Options struct {
	Name topology.NodeName
	Logs []*ct.Log
	// IsRegistered reports whether this process has joined the cluster as Name.
	IsRegistered func() bool
	// GetRequiredCopies returns f+1.
	GetRequiredCopies func() int
	// SilentPeerTimeout is how long a starting node waits for a peer without a
	// catalog record before it presumes that the peer holds nothing.
	SilentPeerTimeout time.Duration
	// IsExistenceKnown reports whether a shard is known to exist, or was proved not to.
	IsExistenceKnown func(ct.ShardName) bool
	// ReadWriteSet returns the members of a shard's write set, and its sequencer.
	ReadWriteSet func(context.Context, ct.ShardName) (members []topology.NodeName, sequencer topology.NodeName, err error)
	// ReadRoot returns the published root of a segment, or writeset.ErrNotCreated.
	ReadRoot func(context.Context, segment.ID) (ct.Hash, error)
	// ReadBounds returns a shard's sealed and published sizes, or zeros if it is not created.
	ReadBounds func(context.Context, ct.ShardName) (sealed, published ct.TreeSize, err error)
	Archive    *archive.Archive
	Scheduler  *scheduler.Scheduler
	Disk       *disk.Disk
	Publisher  *catalog.Publisher
	Holder     *holder.Server
	Client     *remote.Client
	Logger     *slog.Logger
}

// Recovery keeps one node's disk, catalog records and readiness consistent.
type Recovery struct {
	options Options
	shards  table.Table[ct.LogID, *shard]
	// restoreSlots is granted in order of arrival, so the shards alternate.
	restoreSlots *semaphore.Weighted
	// rebuildSlots bounds the processors and the prefetched tiles of rebuilds.
	rebuildSlots *semaphore.Weighted
	// rebuilding has a key for each segment.ID that had no copy, and that this node is rebuilding or distributing.
	rebuilding sync.Map
	// scanSlot admits one call of VerifyChecksums at a time.
	scanSlot *semaphore.Weighted
	// isStarted is set once the catalog records were read.
	isStarted    atomic.Bool
	startFailure lastFailure
}

// shard is the recovery of one log.
type shard struct {
	*Recovery
	log *ct.Log
	// wasServing is the argument of AddShard.
	wasServing bool
	// presumedLost has the losses without a record. Only the assessments replace it.
	presumedLost atomic.Pointer[roaring.Bitmap]
	// suspectedLimit is the segment below which the next assessment must find every segment sealed.
	suspectedLimit      atomic.Uint64
	assessmentRequested chan struct{}
	// unmirrored has a key for each lost ct.SegmentIndex whose last rebuild found a tile missing or damaged in the bucket.
	unmirrored sync.Map
	// restoredAt is the time of the last restore of a segment, or of the first loss after it.
	restoredAt atomic.Pointer[time.Time]
	// redundant has the lost segments whose entries f+1 hosts reported at the last check, and
	// mirrored, which are the others that the bucket has.
	redundant, mirrored atomic.Pointer[roaring.Bitmap]
	// restoreStarted receives a value at each attempt to restore a segment.
	restoreStarted chan struct{}
	// isAssessmentFinal is set once an assessment that began with Options.IsExistenceKnown has ended.
	isAssessmentFinal atomic.Bool
	// isAssessed is set once the inventory lists everything lost before this boot.
	isAssessed                        atomic.Bool
	assessmentFailure, restoreFailure lastFailure

	// heldAtStart is never modified. unreadCount of its copies have unverified checksums.
	heldAtStart                  *roaring.Bitmap
	unreadCount                  atomic.Uint64
	areRootsVerified             atomic.Bool
	checksumFailure, rootFailure lastFailure
}

// lastFailure is the latest error of a repeated operation, for Waiting.
type lastFailure struct{ atomic.Pointer[error] }

func (f *lastFailure) annotateReason(reason string) string {
	if err := f.Load(); err != nil {
		return fmt.Sprintf("%s (%v)", reason, *err)
	}
	return reason
}

// New returns a Recovery that is waiting until it has run.
func New(options Options) *Recovery {
	r := &Recovery{options: options, restoreSlots: semaphore.NewWeighted(restoreConcurrency), scanSlot: semaphore.NewWeighted(1)}
	r.rebuildSlots = semaphore.NewWeighted(int64(max(2, runtime.GOMAXPROCS(0)/2)))
	for _, log := range options.Logs {
		r.AddShard(log, false)
	}
	return r
}

// AddShard adds to Options.Logs. Options.Disk and Options.Publisher must have the log. If the node
// is serving, the assessment of the shard only keeps it from being ready, until that finds a loss.
func (r *Recovery) AddShard(log *ct.Log, isServing bool) {
	s := &shard{Recovery: r, log: log, wasServing: isServing, heldAtStart: r.options.Disk.GetInventory(log.ID).Held, restoreStarted: make(chan struct{}, 1)}
	s.assessmentRequested = make(chan struct{}, 1)
	s.unreadCount.Store(s.heldAtStart.GetCardinality())
	s.presumedLost.Store(roaring.New())
	s.redundant.Store(roaring.New())
	s.mirrored.Store(roaring.New())
	r.shards.Add(log.ID, s)
}

// RemoveShard returns once the shard's tasks have ended.
func (r *Recovery) RemoveShard(log *ct.Log) { r.shards.Remove(log.ID) }

// Waiting is empty while f+1 hosts or the bucket have the entries of every segment that the node lost.
func (r *Recovery) Waiting() (reasons []string) {
	if !r.isStarted.Load() {
		return []string{r.startFailure.annotateReason("the segment catalog, to find out which segments this node has lost")}
	}
	for _, s := range r.shards.List() {
		if !s.isAssessed.Load() && !s.wasServing {
			reason := fmt.Sprintf("a survey of shard %s, to find out which segments this node has lost", s.log.Name)
			reasons = append(reasons, s.assessmentFailure.annotateReason(reason))
		}
		if lostCount := roaring.AndNot(r.options.Disk.GetInventory(s.log.ID).Lost, s.redundant.Load()).GetCardinality(); lostCount > 0 {
			reason := fmt.Sprintf("%d verified copies of each of %d segments of shard %s that this node has lost", r.options.GetRequiredCopies(), lostCount, s.log.Name)
			reasons = append(reasons, s.restoreFailure.annotateReason(reason))
		}
	}
	return reasons
}

// Run reads the catalog records, and then assesses, verifies, publishes, restores and scrubs until ctx ends.
func (r *Recovery) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	if !r.retryUntilSuccess(ctx, &r.startFailure, func() error { return r.options.Publisher.Publish(ctx) }) {
		return
	}
	r.isStarted.Store(true)

	group.Go(func() { r.runPublisher(ctx) })
	group.Go(func() { r.runScrubber(ctx) })
	headerLimiter := rate.NewLimiter(headersPerSecond, 1)
	r.shards.Run(ctx, func(ctx context.Context, s *shard) { s.run(ctx, headerLimiter) })
}

func (s *shard) run(ctx context.Context, headerLimiter *rate.Limiter) {
	publisher := s.options.Publisher
	if !publisher.HasPublished(s.log.ID) && !s.retryUntilSuccess(ctx, &s.assessmentFailure, func() error { return publisher.Publish(ctx) }) {
		return
	}
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { s.runAssessment(ctx) })
	group.Go(func() { s.verifyChecksums(ctx) })
	group.Go(func() { s.runHeaderScrubber(ctx, headerLimiter) })
	group.Go(func() { s.runRestorer(ctx) })
	group.Go(func() { s.runRedundancyMonitor(ctx) })
}

// retryUntilSuccess calls operation, once the node is registered, until it succeeds.
// It returns false if ctx ends first.
func (r *Recovery) retryUntilSuccess(ctx context.Context, failure *lastFailure, operation func() error) bool {
	for startedAt, delay := time.Now(), time.Duration(0); wait.Sleep(ctx, delay); {
		delay = min(retryInterval+time.Since(startedAt)/20, r.getPublishInterval())
		if !r.options.IsRegistered() {
			continue
		}
		err := operation()
		if err == nil {
			return true
		}
		failure.Store(&err)
	}
	return false
}

// runPublisher publishes each change of the inventory, and periodically repairs
// records that the lock has lost.
func (r *Recovery) runPublisher(ctx context.Context) {
	for wait.Sleep(ctx, retryInterval) {
		interval := r.getPublishInterval()
		if r.options.Publisher.Publish(ctx) != nil {
			interval /= 16
		}
		wait.SleepOrWake(ctx, interval+rand.N(interval/4), r.options.Disk.Changed())
	}
}

func (r *Recovery) getPublishInterval() time.Duration {
	return minPublishInterval + publishIntervalPerNode*time.Duration(len(r.options.Client.GetTable()))
}
