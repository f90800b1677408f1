package recovery

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/holder"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

const (
	// startupScrubTimeout bounds the scrubbing that precedes readiness.
	startupScrubTimeout = 300 * time.Millisecond
	scrubBytesPerSecond = 16 << 20
	headersPerSecond    = 1000
	rootRetryInterval   = 5 * time.Second
	// scrubInterval is the shortest time between the starts of two full passes.
	scrubInterval = 6 * time.Hour
)

// scrubNewest verifies the checksums of as many segments as fit in
// startupScrubTimeout. It needs no other node.
func (r *Recovery) scrubNewest(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, startupScrubTimeout)
	defer cancel()
	r.visitHeld(ctx, 0, func(id segment.ID) {
		// Inspect marks a damaged segment as lost.
		_ = r.options.Disk.Inspect(id, func(reader *segment.Reader) error {
			_, err := reader.WriteTo(storagepb.ChunkWriter(func([]byte) error { return ctx.Err() }))
			return err
		})
	})
}

// runHeaderScrubber finds missing, truncated and foreign files. A pass waits at a
// segment whose published root is unavailable, until the next pass is due.
func (s *shard) runHeaderScrubber(ctx context.Context, limiter *rate.Limiter) {
	for ctx.Err() == nil {
		passContext, cancel := context.WithTimeout(ctx, scrubInterval)
		for checked := roaring.New(); passContext.Err() == nil && s.scrubHeaders(passContext, checked, limiter) != nil; {
			wait.Sleep(passContext, rootRetryInterval)
		}
		<-passContext.Done()
		cancel()
	}
}

// scrubHeaders checks the held segments that are not in checked, and adds them to it.
func (s *shard) scrubHeaders(ctx context.Context, checked *roaring.Bitmap, limiter *rate.Limiter) error {
	for index := range roaring.Values(roaring.AndNot(s.options.Disk.GetInventory(s.log.ID).Held, checked)) {
		id := segment.ID{Log: s.log.ID, Index: ct.SegmentIndex(index)}
		root, err := s.options.ReadRoot(ctx, id)
		if err := errors.Join(err, limiter.Wait(ctx)); err != nil {
			return err
		}
		// Inspect quarantines a bad copy, and the full scrub logs other errors.
		_ = s.options.Disk.Inspect(id, func(reader *segment.Reader) error { return reader.VerifyRoot(root) })
		checked.Add(index)
	}
	return nil
}

// runScrubber reads every byte. Each pass starts at a random position, so that a
// node that restarts often still covers its whole disk.
func (r *Recovery) runScrubber(ctx context.Context) {
	limiter := holder.NewLimiter(scrubBytesPerSecond)
	for ctx.Err() == nil {
		nextPass := time.Now().Add(scrubInterval)
		r.visitHeld(ctx, rand.Uint32(), func(id segment.ID) { r.scrubSegment(ctx, id, limiter) })
		wait.Sleep(ctx, time.Until(nextPass))
	}
}

func (r *Recovery) scrubSegment(ctx context.Context, id segment.ID, limiter *rate.Limiter) {
	// The disk logs damage, and marks the segment as lost.
	if _, err := r.options.Holder.VerifyCopy(ctx, id, limiter); errors.Is(err, segment.ErrVersion) {
		r.options.Logger.Error("segment file was written by a newer program and is left untouched", "error", err)
	}
}

// visitHeld visits each held segment once, alternating between the logs. Within
// a log it goes from newer to older, starting skipCount segments before the
// newest and wrapping around.
func (r *Recovery) visitHeld(ctx context.Context, skipCount uint32, visit func(segment.ID)) {
	held := make([]*roaring.Bitmap, len(r.options.Logs))
	var maxCount uint64
	for i, log := range r.options.Logs {
		held[i] = r.options.Disk.GetInventory(log.ID).Held
		maxCount = max(maxCount, held[i].GetCardinality())
	}
	for step := range maxCount {
		for i, log := range r.options.Logs {
			if ctx.Err() != nil {
				return
			}
			if count := held[i].GetCardinality(); step < count {
				// Select fails only for a rank of count or more.
				index, _ := held[i].Select(uint32(count - 1 - (step+uint64(skipCount))%count))
				visit(segment.ID{Log: log.ID, Index: ct.SegmentIndex(index)})
			}
		}
	}
}
