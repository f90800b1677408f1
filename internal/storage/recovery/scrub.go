package recovery

import (
	"context"
	"errors"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

const (
	// A scrub has no deadline, so it leaves even an idle disk most of its bandwidth.
	scrubBytesPerSecond = 16 << 20
	headersPerSecond    = 1000
	// scrubInterval is the shortest time between the starts of two full passes.
	scrubInterval = 6 * time.Hour
)

// runHeaderScrubber finds missing, truncated and foreign files. A pass waits at a
// segment whose published root is unavailable, until the next pass is due.
func (s *shard) runHeaderScrubber(ctx context.Context, limiter *rate.Limiter) {
	for ctx.Err() == nil {
		passContext, cancel := context.WithTimeout(ctx, scrubInterval)
		checked := roaring.New()
		s.retryUntilSuccess(passContext, &s.rootFailure, func() error {
			isExistenceKnown := s.options.IsExistenceKnown(s.log.Name)
			err := s.scrubHeaders(passContext, checked, limiter)
			// A shard that is being imported has no published roots; the importer compares them.
			if err == nil || isExistenceKnown && errors.Is(err, writeset.ErrNotCreated) {
				s.areRootsVerified.Store(true)
			}
			return err
		})
		<-passContext.Done()
		cancel()
	}
}

// scrubHeaders checks the held segments that are not in checked, and adds them to it.
func (s *shard) scrubHeaders(ctx context.Context, checked *roaring.Bitmap, limiter *rate.Limiter) (lastErr error) {
	for index := range roaring.Values(roaring.AndNot(s.options.Disk.GetInventory(s.log.ID).Held, checked)) {
		id := segment.ID{Log: s.log.ID, Index: ct.SegmentIndex(index)}
		root, err := s.options.ReadRoot(ctx, id)
		if err := errors.Join(err, limiter.Wait(ctx)); err != nil {
			return err
		}
		// VerifyRoot quarantines a bad copy.
		if err := s.options.Disk.VerifyRoot(id, root); s.isUnresolved(id, err) {
			lastErr = err
		} else {
			checked.Add(index)
		}
	}
	return lastErr
}

// runScrubber reads every byte again, in passes that follow the one of verifyChecksums.
func (r *Recovery) runScrubber(ctx context.Context) {
	limiter := rate.NewLimiter(scrubBytesPerSecond, storagepb.MaxChunkBytes)
	output := storagepb.ChunkWriter(func(chunk []byte) error { return limiter.WaitN(ctx, len(chunk)) })
	for nextPass := time.Now().Add(scrubInterval); wait.Sleep(ctx, time.Until(nextPass)); {
		nextPass = time.Now().Add(scrubInterval)
		for _, s := range r.shards.List() {
			for index := range roaring.Values(r.options.Disk.GetInventory(s.log.ID).Held) {
				if ctx.Err() != nil {
					return
				}
				// The disk logs damage, and marks the segment as lost.
				id := segment.ID{Log: s.log.ID, Index: ct.SegmentIndex(index)}
				_, _ = r.options.Holder.VerifyCopy(ctx, id, scheduler.Verification, output)
				r.options.Disk.EvictPages(id)
			}
		}
	}
}
