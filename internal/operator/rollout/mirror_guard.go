package rollout

import (
	"errors"
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/operator"
)

// checkMirrorChange refuses to remove or redirect the mirror, or to remove old_data_tiles, while the bucket
// may have the only copy of a data tile. No option overrides it.
func (r *rollout) checkMirrorChange() error {
	isDependent := slices.ContainsFunc(r.members, func(member operator.NodeStatus) bool {
		return member.ArchiveDigest != "" || member.ArchivedSegmentCount > 0 || member.MirroredLossCount > 0
	}) || slices.ContainsFunc(r.hosts, func(h *host) bool { return !h.installedConfig.OldDataTiles.IsZero() })
	if !isDependent {
		return nil
	}
	removesSection := slices.ContainsFunc(r.hosts, func(h *host) bool {
		return !h.installedConfig.OldDataTiles.IsZero() && h.nextConfig.OldDataTiles.IsZero()
	})
	if _, isChanged := r.compareMirrorLocations(); !removesSection && !isChanged {
		return nil
	}
	for _, member := range r.members {
		if member.MirroredLossCount > 0 {
			return fmt.Errorf("the mirror's bucket may have the only copy of %d segments that node %s is rebuilding, so its endpoint, bucket and prefix cannot change; "+
				"wait until every node is ready", member.MirroredLossCount, member.Name)
		}
	}
	if err := r.checkLocalDataTiles(); err != nil {
		return fmt.Errorf("the mirror's bucket may have the only copy of old data tiles, so its endpoint, bucket and prefix cannot change, and old_data_tiles must stay: %w; "+
			"first apply old_data_tiles.local_copies: %d with the present mirror, and wait until every node is ready", err, topology.CopyCount)
	}
	return nil
}

// compareMirrorLocations returns the installed evidence, and whether the cluster file removes or redirects its mirror.
// One host may lack the mirror for its roles, or have an outdated one, so the newest installed location counts.
func (r *rollout) compareMirrorLocations() (installed config.OutsideEvidence, isChanged bool) {
	var installedRevision config.Revision
	var nextLocation string
	for _, h := range r.hosts {
		if h.installedConfig.OutsideEvidence.HasMirror() && (!installed.HasMirror() || h.installed.Revision.Number > installedRevision) {
			installed, installedRevision = h.installedConfig.OutsideEvidence, h.installed.Revision.Number
		}
		nextLocation = max(nextLocation, h.nextConfig.OutsideEvidence.GetLocation())
	}
	return installed, installed.HasMirror() && installed.GetLocation() != nextLocation
}

// checkLocalDataTiles returns an error unless every storage node has shown that it has all of its data tiles, and keeps them.
func (r *rollout) checkLocalDataTiles() error {
	for _, h := range r.hosts {
		if h.installedConfig.OldDataTiles.IsOnlyInBucket() {
			return fmt.Errorf("node %s has local_copies: 0", h.name)
		}
	}
	if len(r.members) == 0 {
		return errors.New("no node answers")
	}
	for _, member := range r.members {
		switch {
		case !member.HasRole(topology.RoleStorage):
		case member.Error != "" || member.State == topology.StateDown:
			return fmt.Errorf("node %s does not answer", member.Name)
		case member.ArchiveDigest != "":
			return fmt.Errorf("node %s runs with local_copies: 0", member.Name)
		case member.ArchivedSegmentCount > 0:
			return fmt.Errorf("node %s lacks the data tiles of %d segments", member.Name, member.ArchivedSegmentCount)
		case len(member.Waiting)+len(member.Unverified) > 0:
			return fmt.Errorf("node %s is not ready", member.Name)
		}
	}
	return nil
}
