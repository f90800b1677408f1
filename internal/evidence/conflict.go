package evidence

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/evidence/witness"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
)

// conflictDetector is a source that reports a fork or rollback which Publish reveals.
// Only a checkpoint with the log's signature halts the shard; a refusal is unsigned.
type conflictDetector struct {
	source
	service    *Service
	shardName  ct.ShardName
	sourceName string

	// firstRefusedTimestamp is that of the first checkpoint that a witness refused
	// since the last success, or zero.
	firstRefusedTimestamp ct.Timestamp
	errorLogs             rate.Sometimes
}

func (d *conflictDetector) Publish(ctx context.Context, checkpoint ct.Checkpoint) error {
	err := d.source.Publish(ctx, checkpoint)
	switch {
	case err == nil:
		d.firstRefusedTimestamp = 0
		d.service.metrics.conflict.DeleteLabelValues(string(d.shardName), d.sourceName)
	case errors.Is(err, tree.ErrFork):
		d.service.shards[d.shardName].hasForked.Store(true)
		d.service.options.HaltShard(d.shardName, fmt.Sprintf("%s: %v", d.sourceName, err))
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

func (d *conflictDetector) reportConflict(err error) {
	d.service.metrics.conflict.WithLabelValues(string(d.shardName), d.sourceName).Set(1)
	d.errorLogs.Do(func() {
		d.service.options.Logger.Error("outside evidence conflicts with the shard's tree", "shard", d.shardName, "source", d.sourceName, "error", err)
	})
}
