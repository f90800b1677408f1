package machine

import (
	"slices"
	"time"
)

const (
	// sealingLimitRate, in entries per second, is the highest rate of a shard with Limits.UnsealedCount unsealed entries.
	sealingLimitRate = 100_000
	// maxSealingCredit is the unused time that carries over. It exceeds the time between two ticks.
	maxSealingCredit = 2 * pollInterval
)

// sealingLimit slows a shard whose sealing lags, because members keep about 100 bytes of each unsealed entry in memory. The rate
// falls with the square of the backlog, so it settles at that of sealing, and never reaches zero. See journal/sealing-back-pressure.md.
type sealingLimit struct {
	// entryInterval is the least mean time between two entries.
	entryInterval time.Duration
	// nextEntryTime is the earliest time at which a request may leave the queue.
	nextEntryTime time.Time
}

// refreshSealingLimit uses the backlog that a majority has, so that no single member sets the rate.
func (s *shard) refreshSealingLimit() {
	var counts []uint64
	for _, member := range s.latestHead.Membership.Current {
		report, _ := s.getReport(member)
		counts = append(counts, report.UnsealedCount)
	}
	if slices.Sort(counts); len(counts) > 0 {
		ratio := float64(counts[(len(counts)-1)/2]) / float64(s.machine.Limits.UnsealedCount)
		s.sealingLimit.entryInterval = time.Duration(ratio * ratio * float64(time.Second) / sealingLimitRate)
	}
}

func (l *sealingLimit) isReached(now time.Time) bool { return now.Before(l.nextEntryTime) }

func (l *sealingLimit) chargeEntries(count int, now time.Time) {
	credit := min(now.Sub(l.nextEntryTime), maxSealingCredit)
	l.nextEntryTime = now.Add(time.Duration(count)*l.entryInterval - credit)
}

// hasDueRequest reports whether the first request in the queue may join a batch.
func (s *shard) hasDueRequest() bool {
	return len(s.queue) > 0 && !s.sealingLimit.isReached(s.env.Now())
}
