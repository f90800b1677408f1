package recovery

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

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

func (s *shard) runRestorer(ctx context.Context) {
	for delay := time.Duration(0); wait.Sleep(ctx, delay); delay = restoreRetryInterval {
		var hasFailed atomic.Bool
		var group errgroup.Group
		group.SetLimit(restoreConcurrency)
		for index := range roaring.Values(s.options.Disk.GetInventory(s.log.ID).Lost) {
			if ctx.Err() != nil {
				break
			}
			wait.Signal(s.restoreStarted)
			group.Go(func() error {
				if err := s.restoreSegment(ctx, segment.ID{Log: s.log.ID, Index: ct.SegmentIndex(index)}); err != nil {
					s.restoreFailure.Store(&err)
					hasFailed.Store(true)
					wait.Sleep(ctx, retryInterval)
				}
				return nil
			})
		}
		_ = group.Wait() // The tasks report through restoreFailure.
		if !hasFailed.Load() {
			s.restoreFailure.Store(nil)
			wait.Receive(ctx, s.options.Disk.LossFound(s.log.ID))
		}
	}
}

// restoreSegment has the holders of a lost segment verify it, replaces the
// missing copies, and clears the loss record if at least f+1 hosts then have one.
func (s *shard) restoreSegment(ctx context.Context, id segment.ID) error {
	client := s.options.Client
	holders := remote.ListHolders(client.FindCopies(ctx, id, remote.StatTimeout, s.options.Name))
	isPresumed := s.presumedLost.Load().Contains(uint32(id.Index))
	if isPresumed && client.GetTable().Select(holders).CountHosts() == placement.CopyCount {
		return s.options.Disk.ClearLoss(id) // Its holders were only late to start.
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
	if len(holders) == 0 {
		if err := s.rebuildSegment(ctx, id); err != nil {
			return err
		}
		holders = append(holders, s.options.Name)
	}
	retainedHolders, failures := client.Replicate(ctx, remote.Replication{
		ID: id, Holders: holders, Candidates: client.GetTable().Filter(placement.IsWritable),
		FormerHolders: []topology.NodeName{s.options.Name}, Timeout: restoreTransferTimeout,
	})
	hostCount := client.GetTable().Select(append(retainedHolders, holders...)).CountHosts()
	if requiredCopies := s.options.GetRequiredCopies(); hostCount < requiredCopies {
		return remote.NewShortageError(id, hostCount, requiredCopies, failures)
	}
	return s.options.Disk.ClearLoss(id)
}

// rebuildSegment rebuilds a segment of which every copy is damaged, from the
// data tiles that are intact in one copy or another.
func (r *Recovery) rebuildSegment(ctx context.Context, id segment.ID) error {
	root, err := r.options.ReadRoot(ctx, id)
	if err != nil {
		return fmt.Errorf("%w: %w", remote.ErrUnavailable, err)
	}
	return r.options.Client.RebuildCopy(ctx, id, root, disk.UseReserve, func() error { return nil })
}
