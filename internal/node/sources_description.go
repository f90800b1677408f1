package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator/operatorpb"
)

const (
	// sourcesTimeout is that of a cold start's request.
	sourcesTimeout = 2 * time.Second
	// A standby asks about a shard that it does not know at lostShardRetryInterval until the mirror answers, and then at lostShardInterval.
	lostShardRetryInterval, lostShardInterval = time.Second, time.Minute
)

// describeSources requires c.evidence. It fails only for an unknown shard.
func (c *components) describeSources(ctx context.Context, name ct.ShardName) (description operatorpb.SourcesDescription, _ error) {
	if !slices.ContainsFunc(c.sequencer.Status(), func(status machine.ShardStatus) bool { return status.Name == name }) {
		return description, fmt.Errorf("shard %q is %w", name, machine.ErrNotConfigured)
	}
	ctx, cancel := context.WithTimeout(ctx, sourcesTimeout)
	defer cancel()
	evidence, err := c.evidence.FetchEvidence(ctx, name)
	description.Evidence = evidence
	if err != nil {
		description.Error, description.IsPartial = err.Error(), errors.Is(err, machine.ErrPartialEvidence)
	}
	return description, nil
}

// watchLostShards asks the mirror about each shard of which this standby knows no head. After the
// loss of every disk, only the mirror can tell such a shard from a new one.
func (c *components) watchLostShards(ctx context.Context) error {
	nextTimes := map[ct.ShardName]time.Time{}
	for wait.Sleep(ctx, lostShardRetryInterval) {
		due := slices.DeleteFunc(slices.Clone(c.sequencer.Status()), func(status machine.ShardStatus) bool {
			return !status.IsStandby || status.Head.Exists() || time.Now().Before(nextTimes[status.Name])
		})
		for i, err := range parallel.Map(len(due), due, func(_ int, status machine.ShardStatus) error { return c.refreshLostShard(ctx, status.Name) }) {
			if err == nil {
				nextTimes[due[i].Name] = time.Now().Add(lostShardInterval)
			}
		}
	}
	return nil
}

func (c *components) refreshLostShard(ctx context.Context, name ct.ShardName) error {
	ctx, cancel := context.WithTimeout(ctx, sourcesTimeout)
	defer cancel()
	record, err := c.evidence.FetchMirrorEvidence(ctx, name)
	if err != nil {
		return err
	}
	description := operatorpb.SourcesDescription{Evidence: machine.Evidence{Mirror: &record}}
	c.lostShards.Store(name, description.FindMirroredShard())
	return nil
}

// getLostShard returns nil unless the mirror has a shard of which this node knows no head.
func (c *components) getLostShard(status machine.ShardStatus) *operatorpb.MirroredShard {
	if shard, isKnown := c.lostShards.Load(status.Name); isKnown && !status.Head.Exists() {
		return shard.(*operatorpb.MirroredShard)
	}
	return nil
}
