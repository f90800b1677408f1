package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/commit/ring"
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
func (n *node) describeSources(ctx context.Context, c *components, name ct.ShardName) (description operatorpb.SourcesDescription, _ error) {
	statuses := c.sequencer.Status()
	index := slices.IndexFunc(statuses, func(status machine.ShardStatus) bool { return status.Name == name })
	if index < 0 {
		return description, fmt.Errorf("shard %q is %w", name, machine.ErrNotConfigured)
	}
	evidenceCtx, cancel := context.WithTimeout(ctx, sourcesTimeout)
	defer cancel()
	var evidenceErr, ringErr error
	var group sync.WaitGroup
	group.Go(func() { description.Evidence, evidenceErr = c.evidence.FetchEvidence(evidenceCtx, name) })
	description.Ring, ringErr = n.describeRing(ctx, c, statuses[index])
	group.Wait()
	if evidenceErr != nil {
		description.Error, description.IsPartial = evidenceErr.Error(), errors.Is(evidenceErr, machine.ErrPartialEvidence)
	}
	if ringErr != nil {
		description.RingError = ringErr.Error()
	}
	return description, nil
}

// describeRing returns nil without a mirror, and for a ring without keys.
func (n *node) describeRing(ctx context.Context, c *components, status machine.ShardStatus) (*operatorpb.RingDescription, error) {
	signers := n.getFile().Signers
	index := slices.IndexFunc(signers, func(signer *ct.Signer) bool { return signer.Name == status.Name })
	store, location := c.evidence.OpenRing(status.Name)
	if store == nil || index < 0 {
		return nil, nil
	}
	state, err := ring.ReadState(ctx, signers[index], store, location, status.Head.Mirror.RingHint)
	if err != nil || !state.Exists {
		return nil, err
	}
	return &operatorpb.RingDescription{
		ID: state.ID, EncodedHead: state.Head.Encoded, Restriction: state.Restriction, RestoreEvidence: state.RestoreEvidence, IsComplete: state.IsComplete(),
	}, nil
}

// watchLostShards asks the mirror about each shard of which this standby knows no head. After the
// loss of every disk, only the mirror can tell such a shard from a new one.
func (n *node) watchLostShards(ctx context.Context, c *components) error {
	nextTimes := map[ct.ShardName]time.Time{}
	for wait.Sleep(ctx, lostShardRetryInterval) {
		due := slices.DeleteFunc(slices.Clone(c.sequencer.Status()), func(status machine.ShardStatus) bool {
			return !status.IsStandby || status.Head.Exists() || time.Now().Before(nextTimes[status.Name])
		})
		for i, err := range parallel.Map(len(due), due, func(_ int, status machine.ShardStatus) error { return n.refreshLostShard(ctx, c, status) }) {
			if err == nil {
				nextTimes[due[i].Name] = time.Now().Add(lostShardInterval)
			}
		}
	}
	return nil
}

func (n *node) refreshLostShard(ctx context.Context, c *components, status machine.ShardStatus) error {
	recordCtx, cancel := context.WithTimeout(ctx, sourcesTimeout)
	defer cancel()
	record, err := c.evidence.FetchMirrorEvidence(recordCtx, status.Name)
	if err != nil {
		return err
	}
	description := operatorpb.SourcesDescription{Evidence: machine.Evidence{Mirror: &record}}
	if description.Ring, err = n.describeRing(ctx, c, status); err != nil {
		return err
	}
	c.lostShards.Store(status.Name, description.FindMirroredShard())
	return nil
}

// getLostShard returns nil unless the mirror has a shard of which this standby knows no head.
func (n *node) getLostShard(c *components, status machine.ShardStatus) (_ *operatorpb.MirroredShard, isMirrorUnread bool) {
	if !n.config.OutsideEvidence.HasMirror() || !status.IsStandby || status.Head.Exists() {
		return nil, false
	}
	if shard, isKnown := c.lostShards.Load(status.Name); isKnown {
		return shard.(*operatorpb.MirroredShard), false
	}
	return nil, true
}
