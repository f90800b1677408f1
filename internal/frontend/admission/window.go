package admission

import (
	"math"
	"time"
)

const (
	// targetQueueDelay is the backlog that an overloaded commit path keeps. It exceeds the pauses of a contended host.
	targetQueueDelay = 250 * time.Millisecond
	// Latency above maxCommitLatency counts as queue delay, because it may be a queue that no node measures.
	maxCommitLatency = HoldTimeout - 500*time.Millisecond
	// limitLifetime is how long a limit lasts once no commit exceeds the target and no entry needs the last credit.
	limitLifetime = 2 * time.Second
	// sizeSlack lets a node whose load is small keep a size above the number of its entries in flight.
	sizeSlack = 16
	// The expected latency falls to a sample at once, and rises by 1/latencyRiseDivisor of the difference.
	latencyRiseDivisor = 8
)

// Commit describes one call to the sequencer.
type Commit struct {
	EntryCount int
	// Latency is the duration of the call, and QueueDelay the part of it that the entries waited for other work.
	Latency, QueueDelay time.Duration
	// IsRefused means that the sequencer's queue was full.
	IsRefused bool
	// HasFailed means that no sequencer answered in time.
	HasFailed bool
}

// window limits a node's entries in flight, but only while the commit path reports a backlog. Distance, slow
// disks and takeovers therefore do not limit it. See journal/admission.md.
type window struct {
	inFlightCount int
	// size applies until limitEndTime.
	size         float64
	limitEndTime time.Time
	// resetTime is when size was last set to the entries in flight.
	resetTime       time.Time
	expectedLatency time.Duration
	outage          outageTracker
}

func (w *window) countFreeCredits(now time.Time) int {
	if !now.Before(w.limitEndTime) {
		return math.MaxInt
	}
	return max(0, int(w.size)-w.inFlightCount)
}

func (w *window) acquireCredits(now time.Time, count int) {
	w.inFlightCount += count
	if w.countFreeCredits(now) == 0 {
		w.limitEndTime = now.Add(limitLifetime)
	}
}

// recordCommit requires that the commit's entries are still in flight. Over one round trip it scales the size
// to what would have met the target, by Little's law, and adds its square root, so that all nodes converge to one size.
// The timeouts of an outage set a limit too, but its end removes that limit, and the calls that waited for it measure no queue.
func (w *window) recordCommit(now time.Time, commit Commit) {
	// An overload can look like an outage, but not twice in a row.
	isLimitRecent := now.Sub(w.limitEndTime) < commit.Latency+limitLifetime
	if hasEnded := w.outage.recordCommit(now, commit, !isLimitRecent); hasEnded {
		w.limitEndTime = now
	}
	if w.outage.hasDelayed(now, commit) {
		return
	}
	latency := max(commit.Latency, time.Millisecond)
	if latency >= HoldTimeout {
		latency *= 2 // The call timed out, so its latency is a lower bound.
	} else if !commit.IsRefused {
		w.expectedLatency = min(latency, w.expectedLatency+(latency-w.expectedLatency)/latencyRiseDivisor)
	}
	excess := max(commit.QueueDelay-targetQueueDelay, latency-maxCommitLatency)
	if commit.IsRefused {
		excess = latency / 2
	}
	isLimited := now.Before(w.limitEndTime)
	if excess > 0 {
		// The calls of one backlog end together, so the entries in flight then say nothing about the size that it needs.
		if usedSize := float64(w.inFlightCount + sizeSlack); !isLimited || usedSize < w.size && now.Sub(w.resetTime) > commit.Latency {
			w.size, w.resetTime = usedSize, now
		}
		w.limitEndTime = now.Add(limitLifetime)
	} else if !isLimited {
		return
	}
	changePerEntry := 1/math.Sqrt(w.size) - excess.Seconds()/latency.Seconds()
	w.size = max(1, w.size+float64(commit.EntryCount)*changePerEntry)
}
