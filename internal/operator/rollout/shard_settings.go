package rollout

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator"
)

// checkShardSettings refuses a changed NotAfter range, a new, past freeze_at, and the return of a retired shard.
// Unlike the
// checks of package setup, it compares with the hosts and the lock, because the files in the
// operator's directory may never have been applied.
func (r *rollout) checkShardSettings(ctx context.Context) (err error) {
	if len(r.hosts) == 0 {
		return nil
	}
	for _, shard := range r.hosts[0].nextConfig.Shards {
		if !slices.Contains(r.ConfirmedShards, string(shard.Name)) {
			logID := r.hosts[0].next.LogIDs[shard.Name]
			err = errors.Join(err, r.checkFreezeTime(ctx, shard, logID), r.checkRange(ctx, shard, logID), r.checkAddedShard(ctx, shard.Name, logID))
		}
		if err == nil && !r.AllowsOutage {
			err = r.checkReturningShard(ctx, shard.Name, r.hosts[0].next.LogIDs[shard.Name])
		}
	}
	return err
}

// listInstalledShards returns the named shard from each host that has it.
func (r *rollout) listInstalledShards(name ct.ShardName) (shards []config.Shard) {
	for _, h := range r.hosts {
		for _, shard := range h.installedConfig.Shards {
			if shard.Name == name {
				shards = append(shards, shard)
			}
		}
	}
	return shards
}

func (r *rollout) checkFreezeTime(ctx context.Context, shard config.Shard, logID string) error {
	now, installed := time.Now(), r.listInstalledShards(shard.Name)
	// A new shard whose NotAfter range has ended has no unexpired certificate to accept.
	isNewFreeze := len(installed) == 0 && shard.NotAfterLimit.After(now) ||
		slices.ContainsFunc(installed, func(other config.Shard) bool { return !other.FreezeAt.Equal(shard.FreezeAt) })
	if !isNewFreeze || shard.FreezeAt.IsZero() || shard.FreezeAt.After(now) {
		return nil
	}
	record, err := r.readLockRecord(ctx, logID)
	if record.Head.Lifecycle >= protocol.Frozen || record.Head.Settings.FreezeTime == ct.NewTimestamp(shard.FreezeAt) {
		return nil
	}
	return errors.Join(fmt.Errorf("freeze_at %s is in the past and is not in force, so shard %s would freeze at once, which cannot be undone; "+
		"correct the time, or use `tilelog shard freeze`; to apply it regardless, add --confirm %[2]s", shard.FreezeAt.Format(time.RFC3339), shard.Name), err)
}

func (r *rollout) checkRange(ctx context.Context, shard config.Shard, logID string) error {
	for _, installed := range r.listInstalledShards(shard.Name) {
		if installed.NotAfterStart.Equal(shard.NotAfterStart) && installed.NotAfterLimit.Equal(shard.NotAfterLimit) {
			continue
		}
		record, err := r.readLockRecord(ctx, logID)
		if settings := record.Head.Settings; int64(settings.NotAfterStart) == shard.NotAfterStart.Unix() && int64(settings.NotAfterLimit) == shard.NotAfterLimit.Unix() {
			return nil
		}
		return errors.Join(fmt.Errorf("the NotAfter range of shard %s is %s to %s on the hosts, and browsers rely on it; to change it regardless, add --confirm %[1]s",
			shard.Name, installed.NotAfterStart.Format(time.RFC3339), installed.NotAfterLimit.Format(time.RFC3339)), err)
	}
	return nil
}

// checkAddedShard refuses a shard whose storage may be deleted, because a node then does not start with it.
func (r *rollout) checkAddedShard(ctx context.Context, name ct.ShardName, logID string) error {
	wasRetired := slices.ContainsFunc(r.hosts, func(h *host) bool { return h.installed.RetiredLogIDs[name] == logID })
	if !wasRetired && len(r.listInstalledShards(name)) > 0 {
		return nil
	}
	record, err := r.readLockRecord(ctx, logID)
	if record.Head.Lifecycle == protocol.Retired || wasRetired && !record.Head.IsCreated() {
		return errors.Join(fmt.Errorf("shard %s was retired, so it must keep `retired: true`; if its storage was never deleted, add --confirm %[1]s", name), err)
	}
	return nil
}

// checkReturningShard refuses a rolling restart that returns a created shard, or an abandoned import, to service. It has a cold
// start, so the first restarted member would wait for the others, which are restarted only after it serves.
func (r *rollout) checkReturningShard(ctx context.Context, name ct.ShardName, logID string) error {
	wasRetired := slices.ContainsFunc(r.hosts, func(h *host) bool { return h.installed.RetiredLogIDs[name] == logID })
	isStored := slices.ContainsFunc(r.members, func(node operator.NodeStatus) bool { return slices.Contains(node.UnconfiguredShards, name) })
	if !wasRetired && !isStored || !slices.ContainsFunc(r.hosts, r.needsRestart) {
		return nil
	}
	holderCount := 0
	for _, member := range r.members {
		hasShard := slices.ContainsFunc(member.LogIDs, func(id []byte) bool { return base64.StdEncoding.EncodeToString(id) == logID })
		if hasShard && member.HasRole(topology.RoleStorage) {
			holderCount++
		}
	}
	if holderCount > r.hosts[0].nextConfig.WriteSetSize/2 {
		return nil
	}
	record, err := r.readLockRecord(ctx, logID)
	if err == nil && !record.Head.IsCreated() && !isStored {
		return nil
	}
	return errors.Join(fmt.Errorf("shard %s returns to service with a cold start, so a restarted node does not serve until the others are restarted too; add --allow-outage", name), err)
}
