package evidence

import (
	"context"
	"errors"
	"time"

	"navarretrust.example/tilelog/internal/ct"
	"navarretrust.example/tilelog/internal/mirror"
	"navarretrust.example/tilelog/internal/witness"
)

// conflictDetector is a source that reports a fork or rollback which Publish reveals.
// Only the mirror's signed proof halts the shard: a witness's refusal is unsigned.
type conflictDetector struct {
	source
	service    *Service
	shardName  ct.ShardName
	sourceName string

	// firstRefusedTimestamp is that of the first checkpoint that a witness refused
	// since the last success, or zero.
	firstRefusedTimestamp ct.Timestamp
	logTime               time.Time
}

func (d *conflictDetector) Publish(ctx context.Context, checkpoint ct.Checkpoint) error {
	err := d.source.Publish(ctx, checkpoint)
	switch {
	case err == nil:
		d.firstRefusedTimestamp = 0
		d.service.metrics.conflict.DeleteLabelValues(string(d.shardName), d.sourceName)
	case errors.Is(err, mirror.ErrFork):
		d.service.shards[d.shardName].haltReason.Store(new(err.Error()))
		d.reportConflict(err)
		d.service.haltIfForked(ctx, d.shardName)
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
	if time.Since(d.logTime) > warningInterval {
		d.logTime = time.Now()
		d.service.options.Logger.Error("outside evidence conflicts with the shard's tree", "shard", d.shardName, "source", d.sourceName, "error", err)
	}
}

// haltIfForked reports whether this process has seen proof of a fork. Run calls it
// every publishInterval, which also halts nodes that have restarted.
func (s *Service) haltIfForked(ctx context.Context, name ct.ShardName) bool {
	reason := s.shards[name].haltReason.Load()
	if reason == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, publishInterval)
	defer cancel()
	s.options.HaltShard(ctx, name, *reason)
	return true
}
