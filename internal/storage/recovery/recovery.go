// Package recovery finds the segments that a storage node has lost, by comparing
// its disk with the catalog and by scrubbing, and brings each back to f+1
// verified copies. Until then the node is not ready, so that restoring nodes one
// after another cannot destroy the last copy.
package recovery

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/ct"
	"navarretrust.example/tilelog/internal/segment"
	"navarretrust.example/tilelog/internal/storage/catalog"
	"navarretrust.example/tilelog/internal/storage/disk"
	"navarretrust.example/tilelog/internal/storage/holder"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/topology"
	"navarretrust.example/tilelog/internal/wait"
)

const (
	retryInterval = 100 * time.Millisecond
	// An unchanged node rechecks its records every minPublishInterval plus
	// publishIntervalPerNode for each storage node, so that the whole cluster
	// sends the lock fewer than 50 reads a second.
	minPublishInterval     = 2 * time.Second
	publishIntervalPerNode = 20 * time.Millisecond
	// silentPeerTimeout is how long a starting node waits for a peer without a
	// catalog record before it presumes that the peer holds nothing.
	silentPeerTimeout = 10 * time.Second
)

// Options configures a Recovery.
type Options struct {
	Name topology.NodeName
	Logs []*ct.Log
	// IsRegistered reports whether this process has joined the cluster as Name.
	IsRegistered func() bool
	// GetRequiredCopies returns f+1.
	GetRequiredCopies func() int
	// ReadRoot returns the published root of a segment, or writeset.ErrNotCreated.
	ReadRoot  func(context.Context, segment.ID) (ct.Hash, error)
	Disk      *disk.Disk
	Publisher *catalog.Publisher
	Holder    *holder.Server
	Client    *remote.Client
	Logger    *slog.Logger
}

// Recovery keeps one node's disk, catalog records and readiness consistent.
type Recovery struct {
	options Options
	// publishedAt is when the first Publish succeeded. Only the assessment uses it.
	publishedAt time.Time
	// presumedLost has the losses without a record. It is constant after the assessment.
	presumedLost map[ct.LogID]*roaring.Bitmap
	// isAssessed is set once the inventory lists everything lost before this boot.
	isAssessed atomic.Bool
	// lastFailure is the latest error of the current phase, for Waiting.
	lastFailure atomic.Pointer[error]
}

// New returns a Recovery that is waiting until it has run.
func New(options Options) *Recovery {
	return &Recovery{options: options, presumedLost: make(map[ct.LogID]*roaring.Bitmap)}
}

// Waiting is empty once everything that the node lost has f+1 verified copies.
func (r *Recovery) Waiting() []string {
	var reason string
	if !r.isAssessed.Load() {
		reason = "the segment catalog, to find out which segments this node has lost"
	} else if lostCount := r.options.Disk.GetCounts().Lost; lostCount > 0 {
		reason = fmt.Sprintf("%d verified copies of each of %d segments that this node has lost", r.options.GetRequiredCopies(), lostCount)
	} else {
		return nil
	}
	if failure := r.lastFailure.Load(); failure != nil {
		reason += fmt.Sprintf(" (%v)", *failure)
	}
	return []string{reason}
}

// Run assesses the disk, and then publishes, restores and scrubs until ctx ends.
func (r *Recovery) Run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { r.scrubNewest(ctx) })
	for startedAt, delay := time.Now(), time.Duration(0); wait.Sleep(ctx, delay); {
		delay = min(retryInterval+time.Since(startedAt)/20, r.getPublishInterval())
		if !r.options.IsRegistered() {
			continue
		}
		err := r.assessLosses(ctx)
		if err == nil {
			break
		}
		r.lastFailure.Store(&err)
	}
	group.Wait()
	if ctx.Err() != nil {
		return
	}
	r.lastFailure.Store(nil)
	r.isAssessed.Store(true)

	group.Go(func() { r.runPublisher(ctx) })
	group.Go(func() { r.runHeaderScrubber(ctx) })
	group.Go(func() { r.runScrubber(ctx) })
	group.Go(func() { r.runRestorer(ctx) })
	group.Wait()
}

func (r *Recovery) assessLosses(ctx context.Context) error {
	if err := r.options.Publisher.Publish(ctx); err != nil {
		return err
	}
	if r.publishedAt.IsZero() {
		r.publishedAt = time.Now()
	}
	deficient := make([]*roaring.Bitmap, len(r.options.Logs))
	var group errgroup.Group
	for i, log := range r.options.Logs {
		group.Go(func() (err error) {
			deficient[i], err = r.listUnrecordedLosses(ctx, log.ID)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for i, log := range r.options.Logs {
		r.presumedLost[log.ID] = deficient[i]
		r.options.Disk.MarkMissingAsLost(log.ID, catalog.Inventory{Held: roaring.New(), Lost: deficient[i]})
	}
	return nil
}

// listUnrecordedLosses covers a catalog that was emptied or rolled back together
// with this disk. A segment that fewer than f+1 hosts account for has lost a copy,
// and this node must assume that the copy was its own.
func (r *Recovery) listUnrecordedLosses(ctx context.Context, logID ct.LogID) (*roaring.Bitmap, error) {
	deficient, silentNodes, err := r.options.Client.Survey(ctx, logID)
	if err != nil {
		return nil, err
	}
	own := r.options.Disk.GetInventory(logID)
	deficient.AndNot(roaring.Or(own.Held, own.Lost))
	if len(silentNodes) > 0 && !deficient.IsEmpty() && time.Since(r.publishedAt) < silentPeerTimeout {
		return nil, fmt.Errorf("nodes %v have not reported their segments", silentNodes)
	}
	return deficient, nil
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
