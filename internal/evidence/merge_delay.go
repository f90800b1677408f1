package evidence

import (
	"context"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/format/ct"
)

// standbyPollInterval, plus the interval of an idle shard's checkpoints, is well below machine.MaxMonitoredCheckpointAge.
const standbyPollInterval = 15 * time.Second

// GetMonitoredCheckpoint implements machine.Options.GetMonitoredCheckpoint.
func (s *Service) GetMonitoredCheckpoint(name ct.ShardName) (checkpoint machine.MonitoredCheckpoint) {
	if state := s.shards.Get(name); state != nil && state.isMonitored.Load() {
		checkpoint.IsMonitored = true
		checkpoint.Timestamp, checkpoint.IsAbsent = state.mirror.GetCheckpointTimestamp()
	}
	return checkpoint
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
