package node

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/evidence"
	"navarretrust.example/tilelog/internal/evidence/mirror"
	"navarretrust.example/tilelog/internal/format/ct"
)

func (n *node) openEvidence(c *components) (err error) {
	if c.sequencer == nil || !n.config.OutsideEvidence.HasSources() {
		return nil
	}
	c.evidence, err = evidence.NewService(evidence.Options{
		Name:      n.config.Name,
		Sources:   n.config.OutsideEvidence,
		Signers:   n.getFile().Signers,
		Tiles:     c.tiles,
		Scheduler: c.scheduler,
		GetServedHead: func(shard ct.ShardName) (protocol.Head, bool) {
			for _, status := range c.sequencer.Status() {
				if status.Name == shard {
					// A later head may have an epoch, a generation or a mode that a takeover discards.
					status.Head.Epoch, status.Head.Generation, status.Head.Mirror = status.SignedHead.Epoch, status.SignedHead.Generation, status.SignedHead.Mirror
					return status.Head, status.IsServing
				}
			}
			return protocol.Head{}, false
		},
		IsMonitored: func(name ct.ShardName) bool {
			return slices.ContainsFunc(n.getFile().Shards, func(shard config.Shard) bool { return shard.Name == name && n.config.IsMirrorMonitored(shard) })
		},
		IsStandby: func(name ct.ShardName) bool {
			return slices.ContainsFunc(c.sequencer.Status(), func(status machine.ShardStatus) bool { return status.Name == name && status.IsStandby })
		},
		BuildMetadata: func(ctx context.Context, shard ct.ShardName, head protocol.Head) ([]byte, error) {
			return n.buildMirroredMetadata(ctx, c, shard, head)
		},
		DescribeShard: c.writeSets.Describe,
		CallMember:    writeset.Transport{Pool: c.pool, Replicas: c.replicas}.Call,
		HaltShard:     c.sequencer.HaltShard,
		EndTerm:       c.sequencer.EndTerm,
		Pool:          c.pool,
		Nodes:         c.registry.Nodes,
		Registerer:    n.metrics,
		Logger:        slog.Default(),
	})
	if err != nil {
		return fmt.Errorf("outside_evidence: %w", err)
	}
	c.evidence.Register(c.peerServer)
	c.tasks["outside evidence"] = c.evidence.Run
	return nil
}

// openUploadServer follows openEvidence, whose bucket it shares.
func (n *node) openUploadServer(c *components) (err error) {
	sources := n.config.OutsideEvidence
	if !sources.HasMirror() || !n.config.HasRole(topology.RoleStorage) {
		return nil
	}
	options := evidence.UploadServerOptions{Location: sources.GetLocation(), Tiles: c.tiles, Registerer: n.metrics}
	if c.evidence != nil {
		options.Bucket = c.evidence.GetBucket()
	} else if options.Bucket, err = mirror.OpenBucket(sources.Mirror); err != nil {
		return fmt.Errorf("outside_evidence: %w", err)
	}
	evidence.RegisterUploadServer(c.peerServer, options)
	return nil
}

// listEvidenceSources identifies the mirror by its location, and each witness by its key.
func (n *node) listEvidenceSources() machine.EvidenceSources {
	configured, sources := n.config.OutsideEvidence, machine.EvidenceSources{Revision: protocol.Revision(n.config.Revision)}
	if configured.HasMirror() {
		sources.Names = append(sources.Names, "mirror "+configured.GetLocation())
	}
	for _, witness := range configured.Witnesses {
		// An ML-DSA-44 key has 1,312 bytes, so its name and ID stand for it.
		name, rest, _ := strings.Cut(witness.VerifierKey, "+")
		keyID, _, _ := strings.Cut(rest, "+")
		sources.Names = append(sources.Names, "witness "+name+"+"+keyID)
	}
	return sources
}

// newMirrorFetcher returns nil without a mirror.
func (n *node) newMirrorFetcher(c *components) func(context.Context, ct.ShardName) (machine.MirrorEvidence, error) {
	if !n.config.OutsideEvidence.HasMirror() {
		return nil
	}
	return func(ctx context.Context, shard ct.ShardName) (machine.MirrorEvidence, error) {
		return c.evidence.FetchMirrorEvidence(ctx, shard) // c.evidence is opened after the sequencer.
	}
}

func (c *components) fetchEvidence(ctx context.Context, shard ct.ShardName) (machine.Evidence, error) {
	if c.evidence == nil {
		return machine.Evidence{}, nil
	}
	return c.evidence.FetchEvidence(ctx, shard)
}

func (c *components) getMirroredSize(shard ct.ShardName, epoch protocol.Epoch) (_ ct.TreeSize, isKnown bool) {
	if c.evidence == nil {
		return 0, false
	}
	return c.evidence.GetMirroredSize(shard, epoch)
}

func (c *components) readMirrorTail(ctx context.Context, shard ct.ShardName, state ring.State, read *protocolpb.ReadTail) (*protocolpb.Chunk, error) {
	return c.evidence.ReadMirrorTail(ctx, shard, state, read)
}

// openRing may be called only once the node runs, because c.evidence is opened after the sequencer.
func (c *components) openRing(shard ct.ShardName) (_ ring.BlockingStore, location string) {
	if c.evidence == nil {
		return nil, ""
	}
	return c.evidence.OpenRing(shard)
}

func (c *components) getMonitoredCheckpoint(shard ct.ShardName) machine.MonitoredCheckpoint {
	if c.evidence == nil {
		return machine.MonitoredCheckpoint{}
	}
	return c.evidence.GetMonitoredCheckpoint(shard)
}

func (c *components) checkMirrorWrites(ctx context.Context, shard ct.ShardName) error {
	if c.evidence == nil {
		return nil
	}
	return c.evidence.CheckMirrorWrites(ctx, shard)
}

func (c *components) claimGeneration(ctx context.Context, shard ct.ShardName, generation protocol.Generation) error {
	if c.evidence == nil {
		return nil
	}
	return c.evidence.ClaimGeneration(ctx, shard, generation)
}

func (c *components) notifyTakeover(shard ct.ShardName) {
	if c.evidence != nil {
		c.evidence.NotifyTakeover(shard)
	}
}
