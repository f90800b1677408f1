package protocol

import "time"

// SynchronousIdleInterval separates the commits of an idle shard if each timestamp costs a PUT.
const SynchronousIdleInterval = 12 * time.Second

// GetIdleInterval returns the time between two checkpoints of a healthy, idle shard.
func (m MirrorMode) GetIdleInterval() time.Duration {
	if m.NeedsPut() {
		return SynchronousIdleInterval
	}
	return time.Second
}
