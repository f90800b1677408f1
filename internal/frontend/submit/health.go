package submit

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/base/table"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/roots"
	"navarretrust.example/tilelog/internal/frontend/tiles"
)

// maxCommitDelay exceeds a takeover. A shard may be idle for its mode's interval before it.
const maxCommitDelay = 4 * time.Second

// HealthChecker decides whether this node can obtain receipts.
type HealthChecker struct {
	roots         *roots.Store
	sequencer     Sequencer
	prober        *tiles.Prober
	describeShard func(context.Context, ct.ShardName) (writeset.Description, error)
	shards        table.Table[ct.ShardName, *shardHealth]
	isDraining    atomic.Bool
}

type shardHealth struct {
	name         ct.ShardName
	progress     progress
	reachability reachability
}

func newHealthChecker(options Options) *HealthChecker {
	h := &HealthChecker{roots: options.Roots, sequencer: options.Sequencer, describeShard: options.DescribeShard}
	h.prober = options.Tiles.NewProber(h.checkProbedProgress)
	return h
}

// Drain makes CheckHealth fail from now on. Submissions are still served.
func (h *HealthChecker) Drain() { h.isDraining.Store(true) }

// CheckHealth returns nil if this node reaches a majority of the write set of any
// shard that is committing, and the sequencer of every such shard.
func (h *HealthChecker) CheckHealth(ctx context.Context) error {
	if h.isDraining.Load() {
		return errors.New("the node is shutting down")
	}
	if !h.roots.IsSynchronized() {
		return roots.ErrNotSynchronized
	}
	var probes []*sequencerProbe
	for _, shard := range h.shards.List() {
		if probe := h.startProbe(shard); probe != nil {
			probes = append(probes, probe)
		}
	}
	if err := h.prober.ProbeShards(ctx); err != nil {
		return err
	}
	for _, probe := range probes {
		if <-probe.done; probe.err != nil {
			return probe.err
		}
	}
	return nil
}

func (h *HealthChecker) checkProgress(name ct.ShardName, checkpoint ct.Checkpoint, mode protocol.MirrorMode) error {
	shard := h.shards.Find(name)
	if shard == nil {
		return refusal.NewUnknownShard(name) // The prober's shards change at another moment.
	}
	if gap := shard.progress.measureGap(checkpoint.Timestamp, time.Now()); gap > mode.GetIdleInterval()+maxCommitDelay {
		return refusal.SequencerUnavailable.Errorf("shard %s: no commit for %s", name, gap.Round(time.Second))
	}
	return nil
}

// checkProbedProgress also accepts an idle synchronous shard, and one that commits without changing its pinned checkpoint.
func (h *HealthChecker) checkProbedProgress(ctx context.Context, name ct.ShardName, checkpoint ct.Checkpoint) error {
	if h.checkProgress(name, checkpoint, protocol.Asynchronous) == nil {
		return nil
	}
	description, _ := h.describeShard(ctx, name) // After an error it has no head.
	if description.Head.IsPinned() {
		checkpoint.Timestamp = description.GetCommitTimestamp()
	}
	return h.checkProgress(name, checkpoint, description.Head.Mirror.Mode)
}

// progress tracks when a shard's checkpoint last changed.
type progress struct {
	mutex                 sync.Mutex
	timestamp             ct.Timestamp
	changedAt, observedAt time.Time
}

// measureGap returns the time since the last commit. It compares timestamp with the
// local clock, which may be wrong, only if there is no recent observation.
func (p *progress) measureGap(timestamp ct.Timestamp, now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if timestamp > p.timestamp {
		p.timestamp, p.changedAt = timestamp, now
		if sinceObservation := now.Sub(p.observedAt); sinceObservation > protocol.Asynchronous.GetIdleInterval()+maxCommitDelay {
			p.changedAt = now.Add(-min(sinceObservation, max(0, now.Sub(timestamp.Time()))))
		}
	}
	p.observedAt = now
	return now.Sub(p.changedAt)
}
