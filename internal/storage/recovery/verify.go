package recovery

import (
	"context"
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// Unverified is empty once each copy from before this boot has passed the checks of its
// checksums and its root, or is no longer held, and each lost segment is restored. Later copies are
// verified when they are installed.
func (r *Recovery) Unverified() (reasons []string) {
	for _, s := range r.shards.List() {
		if unreadCount := s.unreadCount.Load(); unreadCount > 0 {
			reason := fmt.Sprintf("the checksums of %d of its %d segments of shard %s", unreadCount, s.heldAtStart.GetCardinality(), s.log.Name)
			reasons = append(reasons, s.checksumFailure.annotateReason(reason))
		} else if !s.areRootsVerified.Load() && !s.heldAtStart.IsEmpty() {
			reasons = append(reasons, s.rootFailure.annotateReason(fmt.Sprintf("the roots of its segments of shard %s", s.log.Name)))
		} else if !s.isAssessmentFinal.Load() {
			reasons = append(reasons, s.assessmentFailure.annotateReason(fmt.Sprintf("which segments of shard %s it has lost", s.log.Name)))
		}
		// Losses are read last, because a failed check records one before it ends.
		if lostCount := r.options.Disk.GetInventory(s.log.ID).Lost.GetCardinality(); lostCount > 0 {
			reason := fmt.Sprintf("the replacements of %d segments of shard %s that this node has lost", lostCount, s.log.Name)
			reasons = append(reasons, s.restoreFailure.annotateReason(reason))
		}
	}
	return reasons
}

// verifyChecksums reads each copy in heldAtStart once. A copy that cannot be read, but is not
// known to be damaged, stays unverified and is tried again.
func (s *shard) verifyChecksums(ctx context.Context) {
	unread := s.heldAtStart.Clone()
	s.retryUntilSuccess(ctx, &s.checksumFailure, func() (lastErr error) {
		for index := range roaring.Values(unread.Clone()) {
			if err := s.scanSlot.Acquire(ctx, 1); err != nil {
				return err
			}
			id := segment.ID{Log: s.log.ID, Index: ct.SegmentIndex(index)}
			err := s.options.Holder.VerifyChecksums(ctx, id)
			s.scanSlot.Release(1)
			if s.isUnresolved(id, err) {
				lastErr = err
			} else {
				unread.Remove(index)
				s.unreadCount.Store(unread.GetCardinality())
			}
		}
		if lastErr != nil && ctx.Err() == nil && s.checksumFailure.Load() == nil {
			s.options.Logger.Error("segment file cannot be verified and is left untouched", "error", lastErr)
		}
		return lastErr
	})
}

// isUnresolved reports whether a copy whose check failed with err is still held.
func (s *shard) isUnresolved(id segment.ID, err error) bool {
	return err != nil && s.options.Disk.Holds(id)
}
