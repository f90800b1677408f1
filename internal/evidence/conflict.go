package evidence

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/evidence/witness"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
)

// conflictDetector reports a fork or rollback that publishing reveals. Only what the log
// key authenticates halts the shard; a witness's refusal is unsigned.
type conflictDetector struct {
	publishToSource publishFunc
	service         *Service
	shard           *shard
	sourceName      string

	// firstRefusedTimestamp is that of the first checkpoint that a witness refused
	// since the last success, or zero.
	firstRefusedTimestamp ct.Timestamp
	errorLogs             rate.Sometimes
}

func (d *conflictDetector) publish(ctx context.Context, offered publication) error {
	checkpoint, err := offered.checkpoint, d.publishToSource(ctx, offered)
	if !offered.head.IsPinned() && d.isFromAnotherHistory(ctx, err) {
		if offered.head.Mirror.Mode.NeedsPut() {
			// The members are stale, but the ring has kept them from signing. See rule C5 in journal/mirror-commits.md.
			var signed ct.TreeHead
			if ahead, isAhead := errors.AsType[*tree.AheadError](err); isAhead {
				signed = ahead.Other
			}
			d.service.options.EndTerm(d.shard.signer.Name, signed, fmt.Sprintf("%s: %v", d.sourceName, err))
			return err
		}
		err = fmt.Errorf("%w: %w", tree.ErrFork, err)
	}
	switch {
	case err == nil:
		d.firstRefusedTimestamp = 0
		d.service.metrics.conflict.DeleteLabelValues(string(d.shard.signer.Name), d.sourceName)
	case errors.Is(err, tree.ErrFork):
		d.shard.hasForked.Store(true)
		d.service.options.HaltShard(d.shard.signer.Name, fmt.Sprintf("%s: %v", d.sourceName, err))
		d.reportConflict(err)
	case !errors.Is(err, witness.ErrInconsistent):
	case d.firstRefusedTimestamp == 0:
		d.firstRefusedTimestamp = checkpoint.Timestamp
	// Another publisher can overtake a checkpoint, so one refusal is no conflict.
	case checkpoint.Timestamp.Time().Sub(d.firstRefusedTimestamp.Time()) >= warningLag:
		d.reportConflict(err)
	}
	return err
}

// isFromAnotherHistory reports whether a source that is ahead of this publisher is also
// ahead of the shard. Whatever this cluster has signed or claimed was durable on a
// majority first, so a head that is read afterwards continues it.
func (d *conflictDetector) isFromAnotherHistory(ctx context.Context, publishErr error) bool {
	ahead, isAhead := errors.AsType[*tree.AheadError](publishErr)
	superseded, isSuperseded := errors.AsType[*protocol.SupersededError](publishErr)
	if !isAhead && !isSuperseded {
		return false
	}
	description, err := d.service.options.DescribeShard(ctx, d.shard.signer.Name)
	switch head := description.Head; {
	case err != nil || !head.IsAuthentic(d.shard.signer.Signer):
		return false
	case isAhead:
		return !head.Covers(ahead.Other)
	default:
		return head.Generation.CheckSucceeds(superseded.Recorded, superseded.SignedTimestamp) != nil
	}
}

func (d *conflictDetector) reportConflict(err error) {
	d.service.metrics.conflict.WithLabelValues(string(d.shard.signer.Name), d.sourceName).Set(1)
	d.errorLogs.Do(func() {
		d.service.options.Logger.Error("outside evidence conflicts with the shard's tree", "shard", d.shard.signer.Name, "source", d.sourceName, "error", err)
	})
}
