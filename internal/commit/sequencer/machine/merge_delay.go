package machine

import (
	"errors"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
)

// MaxMonitoredCheckpointAge is the announced merge delay of 60 s, less the time for which an admitted submission can wait for its receipt.
const MaxMonitoredCheckpointAge = 50 * time.Second

// ErrMirrorStale refuses submissions while monitors read a checkpoint that is older than MaxMonitoredCheckpointAge.
var ErrMirrorStale = errors.New("the checkpoint that monitors read is too old")

// isMonitoredCheckpointStale measures the age with the clock that sets the timestamps, because this node's own may be wrong.
func (s *shard) isMonitoredCheckpointStale() bool {
	if s.machine.GetMonitoredTimestamp == nil || s.term == nil || s.latestHead.Lifecycle != protocol.Active {
		return false
	}
	timestamp, isMonitored := s.machine.GetMonitoredTimestamp(s.signer.Name)
	if !isMonitored {
		return false
	}
	now := s.env.WallClock()
	if !s.clock.agreedTime.IsZero() {
		now = s.clock.agreedTime.Add(s.env.Now().Sub(s.clock.monotonicTime))
	}
	return now.Sub(timestamp.Time()) > MaxMonitoredCheckpointAge
}
