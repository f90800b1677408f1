package node

import (
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
)

// listSettings returns what the file proposes for each shard.
func (f *loadedFile) listSettings() map[ct.ShardName]protocol.Settings {
	// Certificates expire at whole seconds, so rounding a bound up keeps its meaning.
	roundUp := func(bound time.Time) protocol.UnixSeconds {
		return protocol.UnixSeconds(bound.Add(time.Second - 1).Unix())
	}
	proposals := map[ct.ShardName]protocol.Settings{}
	for _, shard := range f.Shards {
		settings := protocol.Settings{
			Revision: protocol.Revision(f.Revision), WriteSetSize: f.WriteSetSize, WaitsForMirror: f.OutsideEvidence.WaitsForMirror(),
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
