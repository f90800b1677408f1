package sealing

import (
	"maps"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/format/ct"
)

// confirmationLifetime is how long the evidence of a segment's copies permits a trim. A job renews it earlier.
const confirmationLifetime = 2 * maxPollInterval

// trimmer trims one WAL. A trim is cumulative, while segments become durable in any order. The zero value is ready.
type trimmer struct {
	mutex             sync.Mutex
	confirmationTimes map[ct.SegmentIndex]time.Time
	// accountedLimit is the segment below which this process has trimmed the WAL, or reported a skip.
	accountedLimit ct.SegmentIndex
}

// takeSkip returns the WAL's first segment if the WAL has dropped earlier ones by itself since the last call, and otherwise 0.
func (t *trimmer) takeSkip(replica Replica) ct.SegmentIndex {
	if !t.mutex.TryLock() { // A trim may be waiting for the disk.
		return 0
	}
	defer t.mutex.Unlock()
	first, _ := getPendingRange(replica)
	if first <= t.accountedLimit {
		return 0
	}
	t.accountedLimit = first
	return first
}

// recordDurability notes whether f+1 hosts have just confirmed a segment, and trims the confirmed prefix of the WAL.
func (t *trimmer) recordDurability(replica Replica, index ct.SegmentIndex, isDurable bool) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !isDurable {
		delete(t.confirmationTimes, index)
		return nil
	}
	if t.confirmationTimes == nil {
		t.confirmationTimes = make(map[ct.SegmentIndex]time.Time)
	}
	t.confirmationTimes[index] = time.Now()
	maps.DeleteFunc(t.confirmationTimes, func(_ ct.SegmentIndex, confirmedAt time.Time) bool {
		return time.Since(confirmedAt) > confirmationLifetime
	})
	first, limit := getPendingRange(replica)
	end := first
	for end < limit && !t.confirmationTimes[end].IsZero() {
		end++
	}
	if end == first {
		return nil
	}
	if t.accountedLimit >= first {
		t.accountedLimit = end
	}
	return replica.Trim(ct.TreeSize(end.Start()))
}
