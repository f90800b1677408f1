package node

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/evidence"
	"navarretrust.example/tilelog/internal/format/ct"
)

func (n *node) openEvidence(c *components) (err error) {
	if c.sequencer == nil || !n.config.OutsideEvidence.HasSources() {
		return nil
	}
	c.evidence, err = evidence.NewService(evidence.Options{
		Sources: n.config.OutsideEvidence,
		Signers: n.keys.Signers,
		Tiles:   c.tiles,
		IsSequencer: func(shard ct.ShardName) bool {
			return slices.ContainsFunc(c.sequencer.Status(), func(status machine.ShardStatus) bool { return status.Name == shard && status.IsServing })
		},
		HaltShard:  c.sequencer.HaltShard,
		Registerer: n.metrics,
		Logger:     slog.Default(),
	})
	if err != nil {
		return fmt.Errorf("outside_evidence: %w", err)
	}
	c.evidence.Register(c.peerServer)
	c.tasks["outside evidence"] = c.evidence.Run
	return nil
}

func (c *components) fetchEvidence(ctx context.Context, shard ct.ShardName) (machine.Evidence, error) {
	if c.evidence == nil {
		return machine.Evidence{}, nil
	}
	head, err := c.evidence.FetchEvidence(ctx, shard)
	return machine.Evidence{Head: head}, err
}

func (c *components) claimGeneration(context.Context, ct.ShardName, protocol.Generation) error {
	return nil
}

func (c *components) notifyTakeover(shard ct.ShardName) {
	if c.evidence != nil {
		c.evidence.NotifyTakeover(shard)
	}
}
