package machine

import (
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
)

const (
	// A node is starved if three quarters of its last delaySampleCount round trips exceed
	// minStarvedDelay, and starvedDelayRatio times the Delay of a standby with at least half its load.
	delaySampleCount  = 30
	minStarvedDelay   = 20 * time.Millisecond
	starvedDelayRatio = 4

	// A node reports IsSlow for minSlowDuration after each finding. Each episode in which it hands
	// shards over doubles that, up to maxSlowDuration, in case the shards were the cause.
	minSlowDuration = 15 * time.Second
	maxSlowDuration = 32 * time.Minute
)

// impairment is a node's judgment of its own clock and speed.
type impairment struct {
	// wrongClockTime is since when the clock has been wrong, and impairmentTime since when
	// that or IsSlow has held. Each is zero otherwise.
	wrongClockTime, impairmentTime time.Time
	// delays has the least round trip to another node at each recent tick.
	delays      []time.Duration
	slowEndTime time.Time
	// The last episode of handovers made the node slow for backoffDuration, until backoffEndTime.
	backoffDuration time.Duration
	backoffEndTime  time.Time
}

func (m *Machine) refreshImpairment(members protocol.WriteSet) {
	now := m.Environment.Now()
	var roundTrips []time.Duration
	for _, member := range members {
		if p := m.peers[member]; member != m.Name && m.isReachable(member) {
			roundTrips = append(roundTrips, max(p.roundTrip, p.pendingDuration))
		}
	}
	if len(roundTrips) > 0 {
		m.delays = append(m.delays[max(0, len(m.delays)+1-delaySampleCount):], slices.Min(roundTrips))
	}
	if m.isStarved() {
		m.MarkSlow()
	}
	if offsets := m.listClockOffsets(members, m.Environment.WallClock()); len(offsets) >= members.Majority() {
		m.wrongClockTime = updateStartTime(m.wrongClockTime, now, isMedianFarOff(offsets))
	}
	m.impairmentTime = updateStartTime(m.impairmentTime, now, !m.wrongClockTime.IsZero() || now.Before(m.slowEndTime))
}

// updateStartTime returns since when a condition has held, or zero unless isActive.
func updateStartTime(startTime, now time.Time, isActive bool) time.Time {
	switch {
	case !isActive:
		return time.Time{}
	case startTime.IsZero():
		return now
	default:
		return startTime
	}
}

// isMedianFarOff reports whether more than half of the sorted offsets exceed maxClockOffset in one direction.
func isMedianFarOff(offsets []time.Duration) bool {
	return offsets[(len(offsets)-1)/2] > maxClockOffset || offsets[len(offsets)/2] < -maxClockOffset
}

func (m *Machine) computeDelayQuantile(quantile float64) time.Duration {
	if len(m.delays) < delaySampleCount {
		return 0
	}
	return slices.Sorted(slices.Values(m.delays))[int(quantile*delaySampleCount)]
}

// isStarved reports a delay that the node's load does not explain, as from CPU steal. A
// delay that it does explain would move to the successor along with the shard.
func (m *Machine) isStarved() bool {
	delay := m.computeDelayQuantile(0.25)
	if delay < minStarvedDelay {
		return false
	}
	load := m.estimateLoad()
	for name := range m.standbyPeers {
		if status, _ := m.getNodeStatus(name); 2*status.Load >= load && status.Delay > 0 && delay > starvedDelayRatio*status.Delay {
			return true
		}
	}
	return false
}

// MarkSlow excludes the node from rebalancing for minSlowDuration, and makes it the last to take over.
func (m *Machine) MarkSlow() {
	if endTime := m.Environment.Now().Add(minSlowDuration); endTime.After(m.slowEndTime) {
		m.slowEndTime = endTime
	}
}

// startBackoff keeps shards from returning soon after this node has handed one over for being slow.
func (m *Machine) startBackoff() {
	now := m.Environment.Now()
	if now.Before(m.backoffEndTime) {
		return
	}
	if now.Sub(m.backoffEndTime) > maxSlowDuration {
		m.backoffDuration = minSlowDuration
	}
	m.backoffDuration = min(2*m.backoffDuration, maxSlowDuration)
	m.backoffEndTime = now.Add(m.backoffDuration)
	m.slowEndTime = m.backoffEndTime
}
