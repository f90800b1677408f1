package load

import (
	"sync"
	"time"
)

// RetryTracker holds the submissions that are pending after a failed attempt. The
// zero value is ready for concurrent use.
type RetryTracker struct {
	mutex       sync.Mutex
	firstStarts map[*submission]time.Time
}

func (tracker *RetryTracker) addSubmission(s *submission, firstStart time.Time) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if tracker.firstStarts == nil {
		tracker.firstStarts = map[*submission]time.Time{}
	}
	tracker.firstStarts[s] = firstStart
}

func (tracker *RetryTracker) removeSubmission(s *submission) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	delete(tracker.firstStarts, s)
}

// CountStartedBefore returns the number of submissions whose first attempt preceded limit.
func (tracker *RetryTracker) CountStartedBefore(limit time.Time) int {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	count := 0
	for _, firstStart := range tracker.firstStarts {
		if firstStart.Before(limit) {
			count++
		}
	}
	return count
}
