package recovery

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/ct"
	"navarretrust.example/tilelog/internal/segment"
	"navarretrust.example/tilelog/internal/storage/holder"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

const (
	// startupScrubTimeout bounds the scrubbing that precedes readiness.
	startupScrubTimeout = 300 * time.Millisecond
	headersPerSecond    = 1000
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

// runScrubber finds missing and truncated files in a quick pass over the
// headers, and then reads every byte. Each pass starts at a random position, so
// that a node that restarts often still covers its whole disk.
func (r *Recovery) runScrubber(ctx context.Context) {
	headerLimiter, byteLimiter := rate.NewLimiter(headersPerSecond, 1), holder.NewLimiter(r.options.ScrubBytesPerSecond)
	for ctx.Err() == nil {
		nextPass := time.Now().Add(scrubInterval)
		r.visitHeld(ctx, 0, func(id segment.ID) {
			if headerLimiter.Wait(ctx) == nil {
				// Inspect sets a bad copy aside, and the next pass logs other errors.
				_ = r.options.Disk.Inspect(id, func(*segment.Reader) error { return nil })
			}
		})
		r.visitHeld(ctx, rand.Uint32(), func(id segment.ID) { r.scrubSegment(ctx, id, byteLimiter) })
		remote.Sleep(ctx, time.Until(nextPass))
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
