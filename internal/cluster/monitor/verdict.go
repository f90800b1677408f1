package monitor

import "time"

const (
	// A delay is late if it exceeds both toleratedDelay and lateRatio times that of the other nodes. A commit
	// meets it at least three times, and one that is delayed by less than that costs less than a move does.
	toleratedDelay = 25 * time.Millisecond
	lateRatio      = 4
	// A verdict outlasts its evidence by minVerdictDuration, because a node that has lost its work shows no delay.
	// That doubles, up to maxVerdictDuration, each time that the node is late again within twice the duration.
	minVerdictDuration, maxVerdictDuration = 15 * time.Second, 4 * time.Minute
)

// exceedsReference compares a sustained delay with the other nodes' peaks, which it sorts, and with a peak that would explain it.
func exceedsReference(delay time.Duration, references []time.Duration, explanation time.Duration) bool {
	return len(references) > 0 && delay > max(toleratedDelay, lateRatio*max(explanation, selectLowerMedian(references)))
}

// verdict says until when a node counts as late.
type verdict struct {
	endTime  time.Time
	duration time.Duration
}

func (v *verdict) isLate(now time.Time) bool { return now.Before(v.endTime) }

func (v *verdict) markLate(now time.Time) {
	switch {
	case v.isLate(now):
	case now.Sub(v.endTime) < 2*v.duration:
		v.duration = min(2*v.duration, maxVerdictDuration)
	default:
		v.duration = minVerdictDuration
	}
	v.endTime = now.Add(v.duration)
}
