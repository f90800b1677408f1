package history

import (
	"slices"
	"sort"
	"time"
)

// The states of one millisecond, in increasing precedence.
const (
	stateIdle byte = iota
	statePending
	stateReceipt
)

const (
	// A receipt is late if it trails its timestamp by lateReceiptDelay more than the last one that counted.
	lateReceiptDelay = 200 * time.Millisecond
	// lateReceiptWindow bounds the time for which late receipts prolong a gap.
	lateReceiptWindow = 100 * time.Millisecond
)

// GapTracker finds the write gaps of one log, whatever the order of its events.
// It uses one byte per millisecond and 16 per batch. The zero value is ready for use.
type GapTracker struct {
	states []byte
	// advances are the receipts with a later timestamp than all before them, in time order. Only
	// they end a gap: the log can answer a load balancer's retry from an older batch without writing.
	advances []observation
}

// AddEvent ignores all but the last attempts of new valid submissions: a log
// can answer duplicates without writing, and a frozen one has no writes due. start is Header.Start.
func (tracker *GapTracker) AddEvent(event *Event, start time.Time) {
	if !event.Last || event.Class == ClassDuplicate || event.Class == ClassInvalid || event.isFreezeError() {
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
	if event.Receipt != nil && !wasLoggedByEarlierAttempt(event, start) {
		tracker.addReceipt(observation{event.End, int64(event.Receipt.Timestamp)})
	}
}

func (tracker *GapTracker) addReceipt(receipt observation) {
	advances := tracker.advances
	first := sort.Search(len(advances), func(i int) bool { return advances[i].time > receipt.time })
	if first > 0 && advances[first-1].value >= receipt.value {
		return
	}
	end := sort.Search(len(advances), func(i int) bool { return advances[i].value > receipt.value })
	tracker.advances = slices.Replace(advances, first, end, receipt)
}

// wasLoggedByEarlierAttempt reports a retry that the log could answer as a duplicate.
func wasLoggedByEarlierAttempt(event *Event, start time.Time) bool {
	return event.Start > event.FirstStart && int64(event.Receipt.Timestamp) < start.Add(event.Start).UnixMilli()
}

// markCommits skips the late receipts that interrupt a gap. They can come from a failed
// sequencer's last batches, which only a load balancer's retry reveals.
func (tracker *GapTracker) markCommits() {
	var counted observation
	var windowEnd time.Duration
	for i, receipt := range tracker.advances {
		if i > 0 && receipt.time-tracker.advances[i-1].time > lateReceiptDelay {
			windowEnd = receipt.time + lateReceiptWindow
		}
		delay := receipt.time - counted.time - time.Duration(receipt.value-counted.value)*time.Millisecond
		if receipt.time >= windowEnd || delay <= lateReceiptDelay {
			counted, tracker.states[receipt.time.Milliseconds()] = receipt, stateReceipt
		}
	}
}

// VisitGaps calls visit for each gap in time order. start is Header.Start.
func (tracker *GapTracker) VisitGaps(logName string, start time.Time, visit func(Gap)) {
	tracker.markCommits()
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
