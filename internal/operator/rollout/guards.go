package rollout

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/config/bundle"
	"navarretrust.example/tilelog/internal/format/ct"
)

// checkRevisions returns the installed revisions that the directory has not generated, or
// an error unless the operator has named the newest of them.
func (r *rollout) checkRevisions() (unknown []bundle.Revision, _ error) {
	history, err := r.directory.ReadHistory()
	hosts := r.selectHosts(func(h *host) bool {
		return h.installed.Revision != bundle.Revision{} && !slices.Contains(history, h.installed.Revision)
	})
	if err != nil || len(hosts) == 0 {
		return nil, err
	}
	for _, h := range hosts {
		if !slices.Contains(unknown, h.installed.Revision) {
			unknown = append(unknown, h.installed.Revision)
		}
	}
	newest := slices.MaxFunc(unknown, func(a, b bundle.Revision) int { return cmp.Compare(a.Number, b.Number) }).Number
	if newest != r.ReplacedRevision {
		return nil, fmt.Errorf("revision %d on %s is not in this directory's history, so the directory is outdated and the changes above may undo newer ones.\n"+
			"Use the current directory, or edit this one until it shows only intended changes and add --replace-revision %d", newest, joinNames(hosts), newest)
	}
	return unknown, nil
}

// checkShards protects the log keys on the hosts, and the identity of each created shard.
func (r *rollout) checkShards(ctx context.Context) error {
	listStoredShards := sync.OnceValue(func() []ct.ShardName { return r.cluster.ListStoredShards(ctx) })
	for _, h := range r.hosts {
		if err := h.installed.CheckSuccessor(h.next, r.isDisconnected(h)); err != nil {
			return fmt.Errorf("node %s: %w", h.name, err)
		}
		for _, shard := range slices.Sorted(maps.Keys(h.installed.Origins)) {
			id, origin, nextOrigin := h.installed.LogIDs[shard], h.installed.Origins[shard], h.next.Origins[shard]
			if origin == nextOrigin {
				continue
			}
			record, err := r.readLockRecord(ctx, id)
			switch {
			case err != nil:
				return fmt.Errorf("cannot confirm that shard %s (%s) was never created, or is retired: %w", shard, origin, err)
			case !record.Exists() && !slices.Contains(r.ConfirmedShards, string(shard)) && slices.Contains(listStoredShards(), shard):
				return fmt.Errorf("storage holds shard %s, but the lock has no record of it; first run `tilelog recover`, or add --confirm %[1]s if the shard must never sign again", shard)
			case id == h.next.RetiredLogIDs[shard]:
				if err := r.checkRetirement(shard, record); err != nil {
					return err
				}
			case nextOrigin != "" && record.Exists() && !r.cluster.HasValidCheckpoint(ctx, shard):
				return fmt.Errorf("shard %s exists, so its origin cannot change from %q to %q on node %s", shard, origin, nextOrigin, h.name)
			case nextOrigin == "" && record.Head.IsCreated() && record.Head.Lifecycle != protocol.Retired:
				return fmt.Errorf("node %s would stop serving shard %s, which exists and is not retired; list it in the cluster file, and restore its key", h.name, shard)
			}
			if err := r.checkAbandonedImport(shard, id, record); err != nil && nextOrigin == "" {
				return err
			}
		}
	}
	return nil
}

// isDisconnected reports whether the node may have missed a CA rotation of this directory: it has an
// earlier revision of the directory, and is down for the other nodes, which accept the directory's certificate.
func (r *rollout) isDisconnected(h *host) bool {
	history, err := r.directory.ReadHistory()
	if err != nil || !slices.Contains(history, h.installed.Revision) || r.cluster == nil || r.getMember(h).State != topology.StateDown {
		return false
	}
	row, err := r.cluster.Table.FindNode(h.name)
	return err != nil || row.State == topology.StateDown
}

// checkSkippedNodes refuses a step of a CA rotation while a skipped lock or storage node runs without
// the previous step. Its peers would keep their connections, so no later run could update it.
func (r *rollout) checkSkippedNodes() error {
	if r.nextRotationStep == "" || r.nextRotationStep == bundle.PrepareRotation {
		return nil
	}
	for _, member := range r.members {
		if !slices.Contains(r.SkippedNodes, string(member.Name)) || !member.HasRole(topology.RoleLock) && !member.HasRole(topology.RoleStorage) {
			continue
		}
		if row, err := r.cluster.Table.FindNode(member.Name); member.State == topology.StateDown && (err != nil || row.State == topology.StateDown) {
			continue
		}
		digest, err := config.ComputeRestartDigest(r.directory.ConfigFile(member.Name))
		if err != nil {
			return err
		}
		if member.RestartDigest != digest {
			return fmt.Errorf("node %s is skipped, but runs without the pending changes, which include the previous step of the CA rotation; "+
				"repeat the command without --skip %[1]s, or stop that node", member.Name)
		}
	}
	return nil
}

// minHaltDuration exceeds every failover, and the skew of the workstation's clock.
const minHaltDuration = time.Minute

// checkRetirement returns an error unless record permits `retired: true`. A shard that has
// stopped without a fork cannot get its tombstone, so the operator's confirmation replaces it.
func (r *rollout) checkRetirement(shard ct.ShardName, record protocol.LockRecord) error {
	switch {
	case !record.Head.IsCreated() || record.Head.Lifecycle == protocol.Retired || record.ForkReason != "":
		return nil
	case time.Since(record.Head.Timestamp.Time()) < minHaltDuration:
		return fmt.Errorf("shard %s has `retired: true`, but is in service; delete that field, and follow \"Retire a shard\" in the runbook", shard)
	case !slices.Contains(r.ConfirmedShards, string(shard)):
		return fmt.Errorf("shard %s has `retired: true`, but the lock has no tombstone for it; if it must never sign again, add --confirm %[1]s", shard)
	case !r.AllowsOutage:
		return fmt.Errorf("shard %s has no tombstone, so a node that restarts without it does not serve until the others are restarted too; add --allow-outage", shard)
	}
	return nil
}

func (r *rollout) readLockRecord(ctx context.Context, logID string) (protocol.LockRecord, error) {
	if r.cluster == nil {
		return protocol.LockRecord{}, errors.New("no node answers; start the nodes with their installed bundles")
	}
	id, err := base64.StdEncoding.DecodeString(logID)
	if err != nil || len(id) != len(ct.LogID{}) {
		return protocol.LockRecord{}, errors.New("the host lacks its public key")
	}
	return r.cluster.ReadLockRecord(ctx, &ct.Log{ID: ct.LogID(id)})
}
