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
	return replica.Trim(ct.TreeSize(end.Start()))
}
