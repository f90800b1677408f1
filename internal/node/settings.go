package node

import (
	"context"
	"maps"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
)

// listSettings returns what this node's file proposes for each shard.
func (n *node) listSettings() map[ct.ShardName]protocol.Settings {
	return buildSettings(n.config, n.config.Revision)
}

// followRevision proposes the running settings with the revision of each later file that has them too.
// Such a file causes no restart, and the earlier revision could not revert a change that other nodes have replicated.
func (n *node) followRevision(ctx context.Context, replicas *replica.Set) error {
	readRevision := n.newMatchingRevisionReader(func(installed *config.Node) bool {
		return maps.Equal(buildSettings(installed, n.config.Revision), n.listSettings())
	})
	for wait.SleepPeriod(ctx, time.Second) {
		replicas.ProposeSettings(buildSettings(n.config, readRevision()))
	}
	return nil
}

func buildSettings(file *config.Node, revision config.Revision) map[ct.ShardName]protocol.Settings {
	// Certificates expire at whole seconds, so rounding a bound up keeps its meaning.
	roundUp := func(bound time.Time) protocol.UnixSeconds {
		return protocol.UnixSeconds(bound.Add(time.Second - 1).Unix())
	}
	proposals := map[ct.ShardName]protocol.Settings{}
	for _, shard := range file.Shards {
		settings := protocol.Settings{
			Revision: protocol.Revision(revision), WriteSetSize: file.WriteSetSize, WaitsForMirror: file.OutsideEvidence.WaitsForMirror(),
			NotAfterStart: roundUp(shard.NotAfterStart), NotAfterLimit: roundUp(shard.NotAfterLimit),
			RejectExpired: shard.RejectExpired, RequireServerAuth: shard.RequireServerAuth,
		}
		if !shard.FreezeAt.IsZero() {
			settings.FreezeTime = ct.NewTimestamp(shard.FreezeAt)
		}
		proposals[shard.Name] = settings
	}
	return proposals
}

// applySettings is the inverse of listSettings for one shard.
func applySettings(shard config.Shard, settings protocol.Settings) config.Shard {
	shard.NotAfterStart, shard.NotAfterLimit = time.Unix(int64(settings.NotAfterStart), 0), time.Unix(int64(settings.NotAfterLimit), 0)
	shard.RejectExpired, shard.RequireServerAuth, shard.FreezeAt = settings.RejectExpired, settings.RequireServerAuth, time.Time{}
	if settings.FreezeTime != 0 {
		shard.FreezeAt = settings.FreezeTime.Time()
	}
	return shard
}
