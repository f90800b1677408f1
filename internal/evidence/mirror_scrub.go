package evidence

import (
	"context"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/evidence/mirror"
)

// The interval between two passes doubles while the bucket is intact.
const minScrubInterval, maxScrubInterval = 10 * time.Second, 6 * time.Hour

// scrubMirror uploads what the bucket lacks below its checkpoint, as after a deletion or a restore object
// by object. Such an operation can outlast a refill and a pass, so each loss starts the intervals again.
func (s *Service) scrubMirror(ctx context.Context, state *shard) {
	for interval := minScrubInterval; ctx.Err() == nil; {
		state.mirroredMetadata.Store(nil) // The next upload writes it again.
		// The issuers cost a read of the whole tail.
		if interval == minScrubInterval || interval == maxScrubInterval {
			s.repairIssuers(ctx, state)
		}
		hasLoss := s.repairTiles(ctx, state)
		if hasLoss {
			interval = minScrubInterval
		}
		for elapsed := time.Duration(0); elapsed < interval && wait.Sleep(ctx, minScrubInterval); elapsed += minScrubInterval {
			if state.mirror.TakeRegression() {
				hasLoss, interval = true, minScrubInterval
			}
		}
		if !hasLoss {
			interval = min(2*interval, maxScrubInterval)
		}
	}
}

// waitForUpload returns the next complete publication after publishInterval, or nil once ctx ends.
// Only the sequencer has any.
func (state *shard) waitForUpload(ctx context.Context) *publication {
	for wait.Sleep(ctx, publishInterval) {
		if uploaded := state.lastUpload.Swap(nil); uploaded != nil {
			return uploaded
		}
	}
	return nil
}

// repairTiles makes one pass, at one directory per publishInterval, and reports whether a tile was missing.
func (s *Service) repairTiles(ctx context.Context, state *shard) (hasLoss bool) {
	uploaded := state.waitForUpload(ctx)
	if uploaded == nil {
		return false
	}
	var lastErr error
	missingCount := 0
	for firstTile := range mirror.IterateTileGroups(uploaded.checkpoint.Size) {
		if uploaded = state.waitForUpload(ctx); uploaded == nil {
			return false
		}
		groupContext, cancel := context.WithTimeout(ctx, publishTimeout)
		count, err := state.mirror.RepairTiles(groupContext, uploaded.checkpoint, firstTile)
		cancel()
		if missingCount += count; err != nil {
			lastErr = err
		}
	}
	if missingCount > 0 {
		s.options.Logger.Warn("the mirror lacked tiles, which are uploaded again", "shard", state.signer.Name, "tile_count", missingCount)
	}
	if lastErr != nil && ctx.Err() == nil {
		s.options.Logger.Warn("cannot check the mirror's tiles", "shard", state.signer.Name, "error", lastErr)
	}
	return missingCount > 0
}
