package history

import (
	"time"
)

// The states of one millisecond, in increasing precedence.
const (
	stateIdle byte = iota
	statePending
	stateReceipt
)

// GapTracker finds the write gaps of one log, whatever the order of its events.
// It uses one byte per millisecond. The zero value is ready for use.
type GapTracker struct {
	states []byte
}

// AddEvent ignores all but the last attempts of new valid submissions: a log
// can answer duplicates without writing.
func (tracker *GapTracker) AddEvent(event *Event) {
	if !event.Last || event.Class == ClassDuplicate || event.Class == ClassInvalid {
		return
	}
	end := int(event.End.Milliseconds())
	if missing := end + 2 - len(tracker.states); missing > 0 {
		// One idle millisecond at the end terminates the last gap.
		tracker.states = append(tracker.states, make([]byte, missing)...)
	}
	for i := int(event.FirstStart.Milliseconds()); i <= end; i++ {
		tracker.states[i] = max(tracker.states[i], statePending)
	}
	if event.Receipt != nil {
		tracker.states[end] = stateReceipt
	}
}

// VisitGaps calls visit for each gap in time order. start is Header.Start.
func (tracker *GapTracker) VisitGaps(logName string, start time.Time, visit func(Gap)) {
	length := 0
	for i, state := range tracker.states {
		if state == statePending {
			length++
		} else if length > 0 {
			visit(Gap{Log: logName, Start: start.Add(time.Duration(i-length) * time.Millisecond), Seconds: float64(length) / 1000})
			length = 0
		}
	}
}
