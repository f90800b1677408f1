package archive

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/remote"
)

const (
	// Providers charge for reads, so the bucket is scrubbed less often than a disk.
	scrubInterval = 7 * 24 * time.Hour
	// scrubTilesPerSecond, for all shards of a node, is about 8 MiB/s.
	scrubTilesPerSecond = 64
)

func newScrubLimiter() *rate.Limiter { return rate.NewLimiter(scrubTilesPerSecond, ct.TileWidth) }

// runScrubber reads each archived segment of which this node is the chosen holder, once in each scrubInterval and
// after each start. The order is random, so that frequent restarts leave no segment out.
func (s *shard) runScrubber(ctx context.Context, limiter *rate.Limiter) {
	for ctx.Err() == nil {
		visited, passEnd := roaring.New(), time.Now().Add(scrubInterval)
		for ctx.Err() == nil {
			pending := roaring.AndNot(s.listArchived(), visited)
			if pending.IsEmpty() && time.Now().After(passEnd) {
				break
			}
			if pending.IsEmpty() {
				wait.Sleep(ctx, pollInterval)
				continue
			}
			index := chooseElement(pending)
			if s.options.GetClient().IsChosenHolder(ctx, s.getID(index)) && s.scrubSegment(ctx, index, limiter) != nil {
				wait.Sleep(ctx, pollInterval)
			} else {
				visited.Add(index)
			}
		}
	}
}

func chooseElement(set *roaring.Bitmap) uint32 {
	element, _ := set.Select(uint32(rand.N(set.GetCardinality()))) // The rank is valid.
	return element
}

// scrubSegment returns an error only if a tile's state is unknown. ReadTile records the damage.
func (s *shard) scrubSegment(ctx context.Context, index uint32, limiter *rate.Limiter) error {
	id := s.getID(index)
	for position := range ct.SegmentSize / ct.TileWidth {
		if err := errors.Join(limiter.Wait(ctx), s.options.Scheduler.WaitForTurn(ctx, scheduler.Verification, ct.TileWidth)); err != nil {
			return err
		}
		if _, err := s.ReadTile(ctx, id, id.GetDataTile(position)); err != nil && !errors.Is(err, remote.ErrBucketDamaged) {
			return err
		}
	}
	return nil
}

// runDamageMonitor reads the damaged tiles again until one is still damaged, so that their repair ends the alert.
// After a failed request it reads any tile, so that the end of the outage is noticed.
func (s *shard) runDamageMonitor(ctx context.Context) {
	for wait.Sleep(ctx, pollInterval) {
		archived := s.listArchived()
		if s.readFailure.Load() != nil && !archived.IsEmpty() {
			id := s.getID(chooseElement(archived))
			_, _ = s.ReadTile(ctx, id, id.GetDataTile(0)) // It records its result.
		}
		for damaged := s.listDamaged(); !damaged.IsEmpty(); {
			tile := getDataTile(chooseElement(damaged))
			damaged.Remove(uint32(tile.Index))
			if index := uint32(tile.Start().Segment()); !archived.Contains(index) {
				s.recordDamage(tile, nil)
			} else if _, err := s.ReadTile(ctx, s.getID(index), tile); err != nil {
				break
			}
		}
	}
}
