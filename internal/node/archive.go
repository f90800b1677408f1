package node

import (
	"errors"
	"fmt"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/evidence/mirror"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/archive"
)

// buildArchiveSettings gives a storage node its mirror, which is the last source of every sealed segment.
func (n *node) buildArchiveSettings(c *components) (archive.Settings, error) {
	old := n.config.OldDataTiles
	if !n.config.OutsideEvidence.HasMirror() || !n.config.HasRole(topology.RoleStorage) {
		return archive.Settings{}, nil
	}
	bucket, err := mirror.OpenBucket(n.config.OutsideEvidence.Mirror)
	if err != nil {
		return archive.Settings{}, fmt.Errorf("outside_evidence: %w", err)
	}
	return archive.Settings{
		Policy: archive.Policy{
			IsEnabled: old.IsOnlyInBucket(), MinAge: time.Duration(old.MinAgeDays) * 24 * time.Hour, MinNewerEntries: ct.TreeSize(old.MinNewerEntries),
		},
		Bucket: bucket, CheckAgreement: func() error { return n.checkArchiveAgreement(c) },
	}, nil
}

// checkArchiveAgreement covers the nodes that are down too. An earlier release publishes no digest.
func (n *node) checkArchiveAgreement(c *components) error {
	if !c.registry.Synced() {
		return errors.New("the node has not read the membership table")
	}
	for _, member := range c.registry.Nodes() {
		if member.ArchiveDigest != n.config.ComputeArchiveDigest(member.HasRole) {
			return fmt.Errorf("node %s has not started with the same old_data_tiles and mirror", member.Name)
		}
	}
	return nil
}
