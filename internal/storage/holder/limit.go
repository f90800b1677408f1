package holder

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

const (
	// The slots bound the memory of incoming transfers, about 10 MB each.
	repairSlotCount, sealingSlotCount = 3, 8
	// sealingBytesPerSecond keeps a new segment's transfer from delaying commits, unless
	// the log grows so fast that the request raises it. See journal/commit-latency.md.
	sealingBytesPerSecond = 48 << 20
	// A background transfer waits for urgent ones for at most maxDeferral, so
	// that an unrecoverable segment cannot stop all other repair.
	maxDeferral          = 5 * time.Second
	deferralPollInterval = 50 * time.Millisecond
)

// NewLimiter returns a limiter of bytes whose burst is one chunk.
func NewLimiter(bytesPerSecond int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(bytesPerSecond), storagepb.MaxChunkBytes)
}

func limitRate(ctx context.Context, output io.Writer, pacer admission.Pacer) io.Writer {
	return storagepb.ChunkWriter(func(chunk []byte) error {
		if err := pacer.WaitForBudget(ctx, len(chunk)); err != nil {
			return err
		}
		_, err := output.Write(chunk)
		return err
	})
}

func (s *Server) newPacer(limiter *rate.Limiter) admission.Pacer {
	return admission.Pacer{Limiter: limiter, Congestion: s.options.Congestion}
}

// limitTransfer applies limiter, except that each transfer of sealing has its own.
// Sealing is never slowed, because the WAL grows until it completes.
func (s *Server) limitTransfer(ctx context.Context, output io.Writer, limiter *rate.Limiter, request *storagepb.TransferRequest) io.Writer {
	if request.GetPriority() == storagepb.Priority_PRIORITY_SEALING {
		return limitRate(ctx, output, admission.Pacer{Limiter: NewLimiter(max(sealingBytesPerSecond, int(request.GetBytesPerSecond())))})
	}
	return limitRate(ctx, output, s.newPacer(limiter))
}

// transferQueue admits incoming transfers by priority.
type transferQueue struct {
	slots map[storagepb.Priority]*segment.Slots
	// urgentCount is the number of running urgent transfers.
	urgentCount atomic.Int64
}

func newTransferQueue() *transferQueue {
	return &transferQueue{slots: map[storagepb.Priority]*segment.Slots{
		storagepb.Priority_PRIORITY_BACKGROUND: segment.NewSlots(repairSlotCount),
		storagepb.Priority_PRIORITY_URGENT:     segment.NewSlots(repairSlotCount),
		storagepb.Priority_PRIORITY_SEALING:    segment.NewSlots(sealingSlotCount),
	}}
}

func (q *transferQueue) acquire(ctx context.Context, priority storagepb.Priority) (release func(), err error) {
	slots, found := q.slots[priority]
	if !found {
		return nil, status.Errorf(codes.InvalidArgument, "unknown priority %d", priority)
	}
	if err := slots.Acquire(ctx); err != nil {
		return nil, err
	}
	var urgentDelta int64
	if priority == storagepb.Priority_PRIORITY_URGENT {
		urgentDelta = 1
	}
	q.urgentCount.Add(urgentDelta)
	if priority == storagepb.Priority_PRIORITY_BACKGROUND {
		ctx, cancel := context.WithTimeout(ctx, maxDeferral)
		defer cancel()
		for q.urgentCount.Load() > 0 && ctx.Err() == nil {
			wait.Sleep(ctx, deferralPollInterval)
		}
	}
	return func() {
		q.urgentCount.Add(-urgentDelta)
		slots.Release()
	}, nil
}
