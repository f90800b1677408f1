package load

import (
	"sync"
	"time"
)

// RetryTracker holds the submissions that are pending after a failed attempt. The
// zero value is ready for concurrent use.
type RetryTracker struct {
	mutex   sync.Mutex
	pending map[*submission]attemptTimes
}

// attemptTimes holds the starts of the first attempt and of the latest failed one.
type attemptTimes struct{ first, latestFailed time.Time }

func (tracker *RetryTracker) recordFailure(s *submission, times attemptTimes) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if tracker.pending == nil {
		tracker.pending = map[*submission]attemptTimes{}
	}
	tracker.pending[s] = times
}

func (tracker *RetryTracker) removeSubmission(s *submission) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	delete(tracker.pending, s)
}

// CountPending returns the number of submissions whose first attempt started before
// startLimit, and whose latest failed attempt started after failureLimit.
func (tracker *RetryTracker) CountPending(startLimit, failureLimit time.Time) int {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	count := 0
	for _, times := range tracker.pending {
		if times.first.Before(startLimit) && times.latestFailed.After(failureLimit) {
			count++
		}
	}
	return count
}
