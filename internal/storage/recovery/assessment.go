package recovery

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/catalog"
	"navarretrust.example/tilelog/internal/storage/segment"
)

var errSilentNodes = errors.New("have not reported their segments")

// runAssessment finds the unrecorded losses after the start, and again on each request.
func (s *shard) runAssessment(ctx context.Context) {
	silentPeerDeadline := time.Now().Add(s.options.SilentPeerTimeout)
	s.isAssessmentFinal.Store(s.retryUntilSuccess(ctx, &s.assessmentFailure, func() error {
		// A shard that the lock has lost may seem to have no segments.
		isExistenceKnown := s.options.IsExistenceKnown(s.log.Name)
		if isExistenceKnown || !s.isAssessed.Load() {
			if err := s.markUnrecordedLosses(ctx, segment.MaxCount, silentPeerDeadline); err != nil {
				return err
			}
			s.isAssessed.Store(true)
		}
		if !isExistenceKnown {
			return errors.New("it is unknown whether the shard exists")
		}
		return nil
	}))
	for wait.Receive(ctx, s.assessmentRequested) {
		silentPeerDeadline = time.Now().Add(s.options.SilentPeerTimeout)
		s.retryUntilSuccess(ctx, &s.assessmentFailure, func() error { return s.assessAgain(ctx, silentPeerDeadline) })
		wait.Sleep(ctx, s.getPublishInterval())
	}
}

// assessAgain ignores the segments that are being sealed, so it changes nothing in an intact cluster.
func (s *shard) assessAgain(ctx context.Context, silentPeerDeadline time.Time) error {
	limit := s.suspectedLimit.Load()
	sealedSize, _, err := s.options.ReadBounds(ctx, s.log.Name)
	sealedCount := uint64(sealedSize / ct.SegmentSize)
	if err == nil && sealedCount > 0 {
		err = s.markUnrecordedLosses(ctx, sealedCount, silentPeerDeadline)
		if err == nil || errors.Is(err, errSilentNodes) {
			s.isAssessmentFinal.Store(err == nil)
		}
	}
	if err == nil && sealedCount < limit {
		return fmt.Errorf("the write set has sealed %d segments, expected %d", sealedCount, limit)
	} else if err == nil {
		s.suspectedLimit.CompareAndSwap(limit, 0)
	}
	return err
}

// RequestAssessment makes the node look for sealed segments without copies, until those below limit are among the sealed ones.
// A write set that continues from the bucket gains such segments while the node runs. It does not block.
func (r *Recovery) RequestAssessment(logID ct.LogID, limit ct.SegmentIndex) {
	s := r.shards.Find(logID)
	if s == nil {
		return
	}
	for previous := uint64(0); previous < uint64(limit) && !s.suspectedLimit.CompareAndSwap(previous, uint64(limit)); {
		previous = s.suspectedLimit.Load()
	}
	wait.Signal(s.assessmentRequested)
}

// ReportBucketRead requests an assessment, unless the node knows of the loss of segment id.
func (r *Recovery) ReportBucketRead(id segment.ID) {
	if own := r.options.Disk.GetInventory(id.Log); !own.Lost.Contains(uint32(id.Index)) && !own.Held.Contains(uint32(id.Index)) {
		r.RequestAssessment(id.Log, id.Index+1)
	}
}

// markUnrecordedLosses covers a catalog that was emptied or rolled back together
// with this disk. A segment below limit that fewer than f+1 hosts account for has lost a copy,
// and this node must assume that the copy was its own.
func (s *shard) markUnrecordedLosses(ctx context.Context, limit uint64, silentPeerDeadline time.Time) error {
	deficient, silentNodes, err := s.options.Client.Survey(ctx, s.log.ID)
	if err != nil {
		return err
	}
	own := s.options.Disk.GetInventory(s.log.ID)
	deficient.AndNot(roaring.Or(own.Held, own.Lost))
	deficient.RemoveRange(limit, segment.MaxCount)
	if len(silentNodes) > 0 && !deficient.IsEmpty() && time.Now().Before(silentPeerDeadline) {
		return fmt.Errorf("nodes %v %w", silentNodes, errSilentNodes)
	}
	s.presumedLost.Store(roaring.Or(deficient, roaring.And(s.presumedLost.Load(), own.Lost)))
	s.options.Disk.MarkMissingAsLost(s.log.ID, catalog.Inventory{Held: roaring.New(), Lost: deficient})
	return nil
}
