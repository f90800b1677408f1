package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/public"
)

// checkAdditions applies the checks of a start that depend on the data directory.
func (n *node) checkAdditions(c *components, added []*ct.Log) error {
	if err := n.checkTombstones(added); err != nil || c.replicas == nil {
		return err
	}
	for _, log := range added {
		if err := c.replicas.CheckAddition(log.Name); err != nil {
			return err
		}
	}
	return nil
}

// checkRemovals keeps a file that lacks a shard by mistake from stopping it.
func (c *components) checkRemovals(ctx context.Context, removed []*ct.Log) error {
	const lockTimeout = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	for _, log := range removed {
		encoded, err := c.lock.Get(ctx, log.ID)
		if err != nil {
			return fmt.Errorf("read the lock record of shard %s, which the file no longer serves: %w", log.Name, err)
		}
		record, err := protocol.ParseLockRecord(encoded)
		if err != nil {
			return fmt.Errorf("lock record of shard %s: %w", log.Name, err)
		}
		if !record.PermitsRemoval() {
			return fmt.Errorf("%w: it no longer serves shard %s, which `tilelog shard retire` has not ended", config.ErrNeedsRestart, log.Name)
		}
	}
	return nil
}

// changeShards makes the node run next. A component has a shard for as long as any that uses it.
// Additions come first, so no component is ever without shards. After an error the node must restart.
func (n *node) changeShards(c *components, next *loadedFile, added, removed []*ct.Log) error {
	previous := n.getFile()
	if len(added) > 0 {
		if err := checkDirectoryOwner(n.config.DataDirectory, n.getClusterIdentity(next)); err != nil {
			return err
		}
	}
	// A member that has a shard must never report it without settings.
	settings := previous.listSettings()
	maps.Copy(settings, next.listSettings())
	if c.replicas != nil {
		c.replicas.ProposeSettings(settings)
	}
	if c.sequencer != nil {
		c.sequencer.SetSettings(settings)
	}

	state, _ := c.refreshState()
	for i, log := range added {
		if err := c.addStorage(log, state.IsServing()); err != nil {
			return err
		}
		// The index would otherwise assign this node no partition, and forget that it may have lost some.
		c.registry.SetLogIDPrefixes(n.listLogIDPrefixes(slices.Concat(previous.Logs, added[:i+1])))
		c.index.AddShard(log, state.IsServing())
		c.shardCheck.AddShard(log)
	}
	n.file.Store(next)
	for _, log := range added {
		if err := c.addSigner(next.findSigner(log.Name)); err != nil {
			return err
		}
	}
	if c.evidence != nil {
		c.evidence.RefreshMonitoring()
	}
	n.updatePublicAPI(c, added)

	for _, log := range removed {
		if err := c.removeShard(log); err != nil {
			return err
		}
	}
	c.registry.SetLogIDPrefixes(n.listLogIDPrefixes(next.Logs))
	return nil
}

func (c *components) addStorage(log *ct.Log, isServing bool) error {
	if c.replicas != nil {
		if err := c.replicas.AddShard(log); err != nil {
			return err
		}
	}
	c.writeSets.AddShard(log)
	if c.recoveryWatcher != nil {
		c.recoveryWatcher.AddShard(log.Name, isServing)
	}
	if err := c.segments.AddShard(log, isServing); err != nil {
		return err
	}
	c.tiles.AddShard(log)
	return nil
}

// addSigner starts the outside evidence before the sequencer, whose takeovers depend on it.
func (c *components) addSigner(signer *ct.Signer) error {
	if c.evidence != nil {
		if err := c.evidence.AddShard(signer); err != nil {
			return err
		}
	}
	if c.sequencer != nil {
		c.sequencer.AddShard(signer)
	}
	return nil
}

// updatePublicAPI makes the handlers serve the added shards before the router admits their requests.
func (n *node) updatePublicAPI(c *components, added []*ct.Log) {
	if c.publicServer == nil {
		return
	}
	file, handlers := n.getFile(), c.publicHandlers
	if c.submissions != nil {
		c.roots.SetSigners(file.Signers)
		for _, shard := range file.listSubmitShards() {
			c.submissions.SetShard(shard)
		}
	}
	if handlers.Read != nil {
		for _, log := range added {
			handlers.Read.AddShard(log)
		}
	}
	handlers.Routes, handlers.CheckShard = n.listDocumentRoutes(c), n.newShardGuard(c)
	c.publicServer.SetHandlers(handlers)
	c.publicServer.SetPrefixes(public.NewPrefixes(file.Node))
}

// removeShard keeps all of the shard's files.
func (c *components) removeShard(log *ct.Log) error {
	if c.submissions != nil {
		c.submissions.RemoveShard(log.Name)
	}
	if reads := c.publicHandlers.Read; reads != nil {
		reads.RemoveShard(log.Name)
	}
	if c.sequencer != nil {
		c.sequencer.RemoveShard(log.Name)
	}
	if c.evidence != nil {
		c.evidence.RemoveShard(log.Name)
	}
	c.shardCheck.RemoveShard(log)
	c.index.RemoveShard(log)
	c.tiles.RemoveShard(log.Name)
	c.segments.RemoveShard(log)
	if c.recoveryWatcher != nil {
		c.recoveryWatcher.RemoveShard(log.Name)
	}
	c.writeSets.RemoveShard(log.Name)
	if c.replicas == nil {
		return nil
	}
	return c.replicas.RemoveShard(log.Name)
}
