package machine

import (
	"errors"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// MaxMonitoredCheckpointAge is the announced merge delay of 60 s, less the time for which an admitted submission can wait for its receipt.
const MaxMonitoredCheckpointAge = 50 * time.Second

// ErrMirrorStale refuses submissions while monitors read a checkpoint that is older than MaxMonitoredCheckpointAge.
var ErrMirrorStale = errors.New("the checkpoint that monitors read is too old")

// MonitoredCheckpoint is what this process knows of the checkpoint in the bucket. It is zero unless monitors are presumed to read there.
type MonitoredCheckpoint struct {
	IsMonitored bool
	// Timestamp is that of the last checkpoint that the process has seen, or 0.
	Timestamp ct.Timestamp
	// IsAbsent means that it has seen none because the bucket had none.
	IsAbsent bool
}

func (s *shard) getMonitoredCheckpoint() MonitoredCheckpoint {
	if s.machine.GetMonitoredCheckpoint == nil {
		return MonitoredCheckpoint{}
	}
	return s.machine.GetMonitoredCheckpoint(s.signer.Name)
}

// selectMonitoredLocation returns Head.MonitoredLocation for the next batch.
func (c *committer) selectMonitoredLocation() protocol.LocationDigest {
	if c.getMonitoredCheckpoint().Timestamp != 0 {
		return c.mirror.location
	}
	return c.head.MonitoredLocation
}

// awaitsFirstUpload reports whether the shard has entries from before the bucket, as after an import. Their
// upload can take hours, and monitors cannot be reading there yet.
func (s *shard) awaitsFirstUpload(checkpoint MonitoredCheckpoint) bool {
	return checkpoint.IsAbsent && s.latestHead.Size > 0 && s.latestHead.MonitoredLocation != s.mirror.location
}

// isMonitoredCheckpointStale measures the age with the clock that sets the timestamps, because this node's own may be wrong.
func (s *shard) isMonitoredCheckpointStale() bool {
	if s.term == nil || s.latestHead.Lifecycle != protocol.Active {
		return false
	}
	checkpoint := s.getMonitoredCheckpoint()
	if !checkpoint.IsMonitored || s.awaitsFirstUpload(checkpoint) {
		return false
	}
	now := s.env.WallClock()
	if !s.clock.agreedTime.IsZero() {
		now = s.clock.agreedTime.Add(s.env.Now().Sub(s.clock.monotonicTime))
	}
	return now.Sub(checkpoint.Timestamp.Time()) > MaxMonitoredCheckpointAge
}
