package evidence

import (
	"context"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/format/ct"
)

// standbyPollInterval, plus the interval of an idle shard's checkpoints, is well below machine.MaxMonitoredCheckpointAge.
const standbyPollInterval = 15 * time.Second

// GetMonitoredTimestamp implements machine.Options.GetMonitoredTimestamp. Monitors cannot be reading a bucket that
// awaits its first checkpoint, as it does for hours after an import.
func (s *Service) GetMonitoredTimestamp(name ct.ShardName) (_ ct.Timestamp, isMonitored bool) {
	if state := s.shards.Get(name); state != nil && state.isMonitored.Load() {
		timestamp, isUnfilled := state.mirror.GetCheckpointTimestamp()
		return timestamp, !isUnfilled
	}
	return 0, false
}

// RefreshMonitoring calls Options.IsMonitored again for each shard, after its monitoring prefix may have changed.
func (s *Service) RefreshMonitoring() {
	for _, state := range s.shards.List() {
		s.refreshMonitoring(state)
	}
}

func (s *Service) refreshMonitoring(state *shard) {
	state.isMonitored.Store(state.mirror != nil && s.options.IsMonitored != nil && s.options.IsMonitored(state.signer.Name))
}

// pollCheckpoint lets a standby know the age of the bucket's checkpoint, so that a failover need not wait for the bucket.
func (s *Service) pollCheckpoint(ctx context.Context, state *shard) {
	for delay := publishInterval; wait.Sleep(ctx, delay); {
		delay = publishInterval
		if state.publishers.Load() == nil && state.isMonitored.Load() && s.options.IsStandby(state.signer.Name) {
			state.mirror.RefreshCheckpointTimestamp(ctx)
			delay = standbyPollInterval
		}
	}
}
