package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator/operatorpb"
	"navarretrust.example/tilelog/internal/operator/operatorserver"
)

// tombstoneDirectory has one empty file for each log ID whose storage was deleted.
const tombstoneDirectory = "retired"

func (n *node) openOperatorService(c *components) error {
	options := operatorserver.ServerOptions{
		Registry:     c.registry,
		Roots:        c.roots,
		RetireShard:  n.retireShard,
		DescribeNode: func() operatorpb.NodeDescription { return n.describeNode(c) },
	}
	if c.evidence != nil {
		options.ReadMirrorSize, options.MirrorLocation = c.evidence.ReadMirrorSize, n.config.OutsideEvidence.GetLocation()
		options.DescribeSources = func(ctx context.Context, shard ct.ShardName) (operatorpb.SourcesDescription, error) {
			return n.describeSources(ctx, c, shard)
		}
		if n.config.OutsideEvidence.HasMirror() {
			c.tasks["search for lost shards"] = func(ctx context.Context) error { return n.watchLostShards(ctx, c) }
		}
	}
	operatorserver.RegisterServer(c.peerServer, options)
	return nil
}

func (n *node) describeNode(c *components) operatorpb.NodeDescription {
	description := operatorpb.NodeDescription{WriteSetSize: n.config.WriteSetSize, CertificateExpiry: n.credentials.Certificate().NotAfter}
	description.Unverified = c.listUnverified()
	_, description.Waiting = c.refreshState()
	archived := c.segments.GetArchiveStatus() // Its count is complete if the earlier Unverified is empty.
	description.ArchivedSegmentCount, description.ArchiveDamage, description.ArchiveProblems = archived.SegmentCount, archived.Damage, archived.Problems
	description.MirroredLossCount = c.segments.CountMirroredLosses()
	file, reload := n.getFile(), n.reloadStatus.Load()
	for _, log := range file.Logs {
		description.LogIDs = append(description.LogIDs, log.ID[:])
	}
	if c.sequencer != nil {
		description.EvidenceSourceCount = new(n.config.OutsideEvidence.CountSources())
	}
	description.RestartDigest, description.ShardDigests = reload.restartDigest, n.config.Metadata.ComputeShardDigests(file.Shards)
	description.ReloadState, description.ReloadError = reload.state, reload.problem
	for _, shard := range reload.state.FormerShards {
		if c.replicas != nil && c.replicas.IsStoredWithoutReplica(shard.Name) {
			description.UnconfiguredShards = append(description.UnconfiguredShards, shard.Name)
		}
	}
	description.ClockTime = n.options.Now()
	if c.roots != nil {
		description.AmbiguousRootsRevision = config.Revision(c.roots.GetAmbiguousRevision())
	}
	if c.publicTLS != nil {
		description.PublicCertificateStart, description.PublicCertificateExpiry = c.publicTLS.GetStart(), c.publicTLS.GetExpiry()
		if err := c.publicTLS.GetOrderError(); err != nil {
			description.ACMEOrderError = err.Error()
		}
	}
	if c.evidence != nil {
		description.LaggingEvidence = c.evidence.ListLaggingSources()
	}
	return description
}

func (n *node) getTombstonePath(logID ct.LogID) string {
	return filepath.Join(n.joinDataPath(tombstoneDirectory), fmt.Sprintf("%x", logID[:]))
}

// retireShard replaces the write-ahead log of a shard that is no longer configured by a tombstone.
func (n *node) retireShard(name ct.ShardName, logID ct.LogID) error {
	if !config.IsShardName(name) {
		return fmt.Errorf("%q is not a shard name", name)
	}
	n.reloadMutex.Lock()
	defer n.reloadMutex.Unlock()
	if slices.ContainsFunc(n.getFile().Logs, func(log *ct.Log) bool { return log.Name == name || log.ID == logID }) {
		return fmt.Errorf("shard %s is still in the node's configuration", name)
	}
	if err := durable.WriteFile(n.getTombstonePath(logID), nil); err != nil {
		return err
	}
	directory := filepath.Join(n.joinDataPath(walDirectory), string(name))
	// To the copy marker, a log that is partly deleted is a restored one.
	discarded := directory + replica.DamagedSuffix
	if err := os.RemoveAll(discarded); err != nil {
		return err
	}
	if err := os.Rename(directory, discarded); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return os.RemoveAll(discarded)
}

// checkTombstones keeps a retired key from signing a second tree, even if the lock has lost its record.
func (n *node) checkTombstones(logs []*ct.Log) error {
	for _, log := range logs {
		if _, err := os.Stat(n.getTombstonePath(log.ID)); err == nil {
			return fmt.Errorf("shard %s has the key of a shard that was retired and deleted; set retired: true for it in the cluster file", log.Name)
		}
	}
	return nil
}
