package machine

import (
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// Clocks agree if they are within maxClockOffset. It is far above the error of a poll, and
	// far below the 15 minutes that S3 tolerates.
	maxClockOffset = 10 * time.Second
	// maxClockDeviation bounds a timestamp's distance from the clocks that agree.
	maxClockDeviation = time.Second
)

// agreedClock is a shard's source of timestamps. Only f+1 clocks that agree can set it,
// because one of them is right. In between, it advances with the monotonic clock.
type agreedClock struct {
	// agreedTime is the value at monotonicTime. It is zero until clocks first agree.
	agreedTime, monotonicTime time.Time
	isAgreed                  bool
}

// refreshClock returns the agreed time. Until this process has seen an agreement, it returns the slowest
// plausible one of at least f+1 clocks, which is not ahead of a correct one, or else zero.
// Standbys call it too, so that the time outlasts the sequencer.
func (s *shard) refreshClock(writeSet protocol.WriteSet) ct.Timestamp {
	c, now, local := &s.clock, s.env.Now(), s.env.WallClock()
	var offset time.Duration
	offsets, requiredCount := s.machine.listClockOffsets(writeSet, local), s.getSettings().WriteSetSize/2+1
	offset, c.isAgreed = findAgreedOffset(offsets, requiredCount)
	if c.isAgreed {
		// The local clock is preferred, since it is read without delay.
		c.agreedTime, c.monotonicTime = local.Add(min(max(0, offset-maxClockDeviation), offset+maxClockDeviation)), now
	}
	switch {
	case !c.agreedTime.IsZero():
		return ct.NewTimestamp(c.agreedTime.Add(now.Sub(c.monotonicTime)))
	case len(offsets) < requiredCount:
		return 0
	}
	// A clock that is far behind the log is wrong. Unless more than f are, the others include a correct one.
	minOffset := s.latestHead.Timestamp.Time().Sub(local.Add(maxClockOffset))
	index := slices.IndexFunc(offsets[:requiredCount], func(offset time.Duration) bool { return offset >= minOffset })
	if slowest := local.Add(offsets[max(0, index)]); slowest.UnixMilli() > 0 {
		return ct.NewTimestamp(slowest)
	}
	return 0
}

// findAgreedOffset returns the highest of the sorted offsets that count agreeing ones have reached.
func findAgreedOffset(offsets []time.Duration, count int) (offset time.Duration, isAgreed bool) {
	for i := len(offsets) - count; i >= 0; i-- {
		if offsets[i] >= offsets[i+count-1]-maxClockOffset {
			return offsets[i], true
		}
	}
	return 0, false
}

// listClockOffsets returns how far each reachable member's clock is ahead of the local one, in ascending order.
func (m *Machine) listClockOffsets(members protocol.WriteSet, local time.Time) (offsets []time.Duration) {
	now := m.Environment.Now()
	for _, member := range members {
		// An answer outlasts its timeout only if this process was paused, and then has an outdated clock.
		if m.isReachable(member) && m.peers[member].roundTrip <= m.extendTimeout(pollTimeout) {
			offsets = append(offsets, m.peers[member].estimateClock(now).Sub(local))
		}
	}
	slices.Sort(offsets)
	return offsets
}
