package admission

import "time"

// outageTracker finds the periods in which a call is overdue and no other is answered, such as a takeover or a pause of
// this node. A queue delays calls too, but its answers continue. See journal/outages-and-the-window.md.
type outageTracker struct {
	// answerTime and answerLatency are those of the last answered call.
	answerTime    time.Time
	answerLatency time.Duration
	isInOutage    bool
	// endTime is that of the last outage.
	endTime time.Time
}

// recordCommit reports whether commit has ended an outage.
func (o *outageTracker) recordCommit(now time.Time, commit Commit, mayBeginOutage bool) (hasEnded bool) {
	silence := min(commit.Latency, now.Sub(o.answerTime))
	if mayBeginOutage && !o.answerTime.IsZero() && silence > o.answerLatency+targetQueueDelay {
		o.isInOutage = true
	}
	if commit.HasFailed {
		return false
	}
	o.answerTime, o.answerLatency = now, commit.Latency
	if !o.isInOutage {
		return false
	}
	o.isInOutage = false
	o.endTime = now
	return true
}

// hasDelayed reports whether commit began before the end of the last outage.
func (o *outageTracker) hasDelayed(now time.Time, commit Commit) bool {
	return now.Add(-commit.Latency).Before(o.endTime)
}
