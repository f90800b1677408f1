package recovery

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/ct"
	"navarretrust.example/tilelog/internal/segment"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/storagepb"
	"navarretrust.example/tilelog/internal/wait"
)

const (
	restoreConcurrency = 4
	lossPollInterval   = 250 * time.Millisecond
	// restoreTransferTimeout replaces an unresponsive target. A segment too
	// large for it is copied by the log's repair coordinator instead.
	restoreTransferTimeout = time.Minute
)

func (r *Recovery) runRestorer(ctx context.Context) {
	for delay := time.Duration(0); wait.Sleep(ctx, delay); delay = lossPollInterval {
		var hasFailed atomic.Bool
		var group errgroup.Group
		group.SetLimit(restoreConcurrency)
		for _, log := range r.options.Logs {
			for index := range roaring.Values(r.options.Disk.GetInventory(log.ID).Lost) {
				if ctx.Err() != nil {
					break
				}
				group.Go(func() error {
					if err := r.restoreSegment(ctx, segment.ID{Log: log.ID, Index: ct.SegmentIndex(index)}); err != nil {
						err = fmt.Errorf("shard %s: %w", log.Name, err)
						r.lastFailure.Store(&err)
						hasFailed.Store(true)
						wait.Sleep(ctx, retryInterval)
					}
					return nil
				})
			}
		}
		_ = group.Wait() // The tasks report through lastFailure.
		if !hasFailed.Load() {
			r.lastFailure.Store(nil)
		}
	}
}

// restoreSegment has the holders of a lost segment verify it, replaces the
// missing copies, and dismisses the loss if at least f+1 hosts then have one.
func (r *Recovery) restoreSegment(ctx context.Context, id segment.ID) error {
	client := r.options.Client
	holders := remote.ListHolders(client.FindCopies(ctx, id, r.options.Name))
	if r.presumedLost[id.Log].Contains(uint32(id.Index)) && client.GetTable().Select(holders).CountHosts() == placement.CopyCount {
		return r.options.Disk.ClearLoss(id) // Its holders were only late to start.
	}
	holders = remote.ListHolders(client.VerifyCopies(ctx, id, holders, false))
	if len(holders) == 0 {
		if err := r.rebuildSegment(ctx, id); err != nil {
			return err
		}
		holders = append(holders, r.options.Name)
	}
	keepers, failures := client.Replicate(ctx, remote.Replication{
		ID: id, Holders: holders, Candidates: client.GetTable().Filter(placement.IsWritable),
		Priority: storagepb.Priority_PRIORITY_URGENT, Timeout: restoreTransferTimeout,
	})
	hostCount := client.GetTable().Select(append(keepers, holders...)).CountHosts()
	if requiredCopies := r.options.GetRequiredCopies(); hostCount < requiredCopies {
		return remote.NewShortageError(id, hostCount, requiredCopies, failures)
	}
	return r.options.Disk.ClearLoss(id)
}

// rebuildSegment rebuilds a segment of which every copy is damaged, from the
// data tiles that are intact in one copy or another.
func (r *Recovery) rebuildSegment(ctx context.Context, id segment.ID) error {
	root, err := r.options.ReadRoot(ctx, id)
	if err != nil {
		return fmt.Errorf("%w: %w", remote.ErrUnavailable, err)
	}
	return r.options.Disk.Build(id, root, func(tile ct.Tile) ([]byte, error) {
		compressed, err := r.options.Client.ReadTile(ctx, id.Log, tile)
		if err != nil {
			return nil, err
		}
		return segment.DecompressTile(compressed)
	})
}
