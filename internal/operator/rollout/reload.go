package rollout

import (
	"context"
	"slices"

	"navarretrust.example/tilelog/internal/config"
)

// listRemovedShards returns the shards that the node runs and its next bundle lacks.
func (r *rollout) listRemovedShards(h *host) []config.ShardIdentity {
	next := h.getReloadState().Shards
	return slices.DeleteFunc(slices.Clone(r.getMember(h).ReloadState.Shards), func(shard config.ShardIdentity) bool { return slices.Contains(next, shard) })
}

// readRemovals asks the lock what each node will ask it. Without an answer, the node is restarted.
func (r *rollout) readRemovals(ctx context.Context) {
	r.isRemovable = map[string]bool{}
	for _, h := range r.hosts {
		for _, shard := range r.listRemovedShards(h) {
			if _, isRead := r.isRemovable[shard.LogID]; !isRead {
				record, err := r.readLockRecord(ctx, shard.LogID)
				r.isRemovable[shard.LogID] = err == nil && record.PermitsRemoval()
			}
		}
	}
}

// needsReload reports whether the node loads the bundle's shards by itself, once it is installed.
func (r *rollout) needsReload(h *host) bool {
	return r.isOutdated(h) && r.getMember(h).ReloadState.CheckSuccessor(h.getReloadState()) == nil &&
		!slices.ContainsFunc(r.listRemovedShards(h), func(shard config.ShardIdentity) bool { return !r.isRemovable[shard.LogID] })
}
