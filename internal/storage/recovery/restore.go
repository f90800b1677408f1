package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/disk"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	restoreConcurrency   = 8
	restoreRetryInterval = 250 * time.Millisecond
	// restoreTransferTimeout replaces an unresponsive target. A segment too
	// large for it is copied by the log's repair coordinator instead.
	restoreTransferTimeout = time.Minute
)

var errRebuiltElsewhere = errors.New("another node is rebuilding the segment")

func (s *shard) runRestorer(ctx context.Context) {
	s.restoredAt.Store(new(time.Now()))
	for delay := time.Duration(0); wait.Sleep(ctx, delay); delay = restoreRetryInterval {
		var hasFailed atomic.Bool
		var group errgroup.Group
		group.SetLimit(restoreConcurrency)
		for _, index := range s.orderLostSegments() {
			if ctx.Err() != nil {
				break
			}
			wait.Signal(s.restoreStarted)
			group.Go(func() error {
				err := s.restoreSegment(ctx, segment.ID{Log: s.log.ID, Index: index})
				if err == nil {
					s.unmirrored.Delete(index)
					s.restoredAt.Store(new(time.Now()))
					return nil
				}
				if errors.Is(err, remote.ErrBucketDamaged) {
					s.unmirrored.Store(index, struct{}{})
				}
				if !errors.Is(err, errRebuiltElsewhere) {
					s.restoreFailure.Store(&err)
				}
				hasFailed.Store(true)
				wait.Sleep(ctx, retryInterval/2+rand.N(retryInterval))
				return nil
			})
		}
		_ = group.Wait() // The tasks report through restoreFailure.
		if !hasFailed.Load() {
			s.restoreFailure.Store(nil)
			wait.Receive(ctx, s.options.Disk.LossFound(s.log.ID))
			s.restoredAt.Store(new(time.Now()))
		}
	}
}

// orderLostSegments divides the work among nodes that have lost the same segments. It returns those for which this
// node ranks first, the newest first, and then the others in random order.
func (s *shard) orderLostSegments() []ct.SegmentIndex {
	var own, others []ct.SegmentIndex
	writable := s.options.Client.GetTable().Filter(placement.IsWritable)
	for index := range roaring.Backward(s.options.Disk.GetInventory(s.log.ID).Lost) {
		if writable.FindFirst(segment.ID{Log: s.log.ID, Index: ct.SegmentIndex(index)}) == s.options.Name {
			own = append(own, ct.SegmentIndex(index))
		} else {
			others = append(others, ct.SegmentIndex(index))
		}
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return append(own, others...)
}

// isRebuiltElsewhere leaves a segment to another node, unless this one has restored nothing for restoreTransferTimeout.
func (s *shard) isRebuiltElsewhere(copies []remote.Copy) bool {
	isRebuilding := func(reply remote.Copy) bool { return reply.Value.GetIsRebuilding() && reply.Node != s.options.Name }
	return slices.ContainsFunc(copies, isRebuilding) && time.Since(*s.restoredAt.Load()) < restoreTransferTimeout
}

// IsRebuilding reports whether this node is rebuilding segment id, or distributing the result.
func (r *Recovery) IsRebuilding(id segment.ID) bool {
	_, isFound := r.rebuilding.Load(id)
	return isFound
}

// restoreSegment has the holders of a lost segment verify it, replaces the
// missing copies, and clears the loss record if at least f+1 hosts then have one.
func (s *shard) restoreSegment(ctx context.Context, id segment.ID) error {
	client := s.options.Client
	copies := client.FindCopies(ctx, id, remote.StatTimeout, s.options.Name)
	holders := remote.ListHolders(copies)
	isPresumed := s.presumedLost.Load().Contains(uint32(id.Index))
	if isPresumed && client.GetTable().Select(holders).CountHosts() == placement.CopyCount {
		return s.options.Disk.ClearLoss(id) // Its holders were only late to start.
	}
	if s.isRebuiltElsewhere(copies) {
		return errRebuiltElsewhere
	}
	// Without the root, each attempt would have the holders read their whole copies and then fail.
	root, err := s.options.ReadRoot(ctx, id)
	if err != nil && !errors.Is(err, writeset.ErrNotCreated) {
		return err
	}
	if isPresumed && err == nil && s.hasRequiredHosts(s.findWALHolders(ctx, id, root)) {
		return s.options.Disk.ClearLoss(id) // These WALs keep the entries until f+1 hosts have copies.
	}
	if err := s.restoreSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.restoreSlots.Release(1)
	holders = remote.ListHolders(client.VerifyCopies(ctx, id, holders, 0))
	var verifier *remote.VerifierPolicy
	if len(holders) == 0 {
		defer s.rebuilding.Delete(id)
		if err := s.rebuildSegment(ctx, id, len(remote.ListHolders(copies))); err != nil {
			return err
		}
		holders, verifier = append(holders, s.options.Name), &remote.VerifierPolicy{HedgeDelay: restoreTransferTimeout / 4}
	}
	retainedHolders, failures := client.Replicate(ctx, remote.Replication{
		ID: id, Holders: holders, Candidates: client.GetTable().Filter(placement.IsWritable),
		FormerHolders: []topology.NodeName{s.options.Name}, Timeout: restoreTransferTimeout, Verifier: verifier,
	})
	hostCount := client.GetTable().Select(append(retainedHolders, holders...)).CountHosts()
	if requiredCopies := s.options.GetRequiredCopies(); hostCount < requiredCopies {
		return remote.NewShortageError(id, hostCount, requiredCopies, failures)
	}
	return s.options.Disk.ClearLoss(id)
}

// rebuildSegment rebuilds a segment that has no intact copy, from the data tiles that are intact in a damaged copy or in the bucket.
// reportedCount nodes had reported a copy before its verification.
func (s *shard) rebuildSegment(ctx context.Context, id segment.ID, reportedCount int) error {
	client := s.options.Client
	root, err := s.options.ReadRoot(ctx, id)
	if err != nil {
		return fmt.Errorf("%w: %w", remote.ErrUnavailable, err)
	}
	if err := s.rebuildSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.rebuildSlots.Release(1)
	// Another node may have started or finished during the wait for the slot. Of two that start at once, at least one yields.
	s.rebuilding.Store(id, struct{}{})
	copies := client.FindCopies(ctx, id, remote.StatTimeout)
	if s.isRebuiltElsewhere(copies) || len(remote.ListHolders(copies)) > reportedCount {
		return errRebuiltElsewhere
	}
	if id.Index >= s.options.Archive.CountMirroredSegments(ctx, s.log) || client.HasReadableCopy(ctx, id) {
		// The damaged copies may be the only ones, so the rebuild is urgent.
		return client.RebuildCopy(ctx, id, root, disk.UseReserve, func() error { return nil })
	}
	if isInstalled, err := s.options.Archive.InstallArchivedCopy(ctx, id, root); isInstalled || err != nil {
		return err
	}
	return client.RebuildCopy(ctx, id, root, disk.KeepReserve, func() error {
		return cmp.Or(s.options.Archive.WaitForIndex(ctx), s.options.Scheduler.WaitForTurn(ctx, scheduler.Repair, ct.TileWidth))
	})
}
