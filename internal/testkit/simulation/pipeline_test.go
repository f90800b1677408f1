package simulation

import (
	"slices"
	"testing"
	"time"
)

func TestPipelineIsBoundedAndSurvivesReorderingAndLoss(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func([]message) []message{
		"in order":   func(held []message) []message { return held },
		"reversed":   func(held []message) []message { slices.Reverse(held); return held },
		"first lost": func(held []message) []message { return held[3:] },
	} {
		t.Run(name, func(t *testing.T) {
			const submissionCount = 12
			w, a, _, _ := startSchedule(t, 3)
			w.runFor(50 * time.Millisecond)
			epoch, expectedCount := a.getStatus().Epoch, w.checker.receiptCount+submissionCount
			held := w.holdMessages(func(m message) bool { return m.request.GetAppend() != nil })
			for range submissionCount {
				a.submitNew()
				w.runFor(5 * time.Millisecond)
			}
			w.expect(len(*held) == 3*3, "three appends in flight to each member")
			*held = disturb(*held)
			w.releaseMessages(held)
			w.expect(w.runUntil(3*time.Second, func() bool { return a.process.pendingSubmitCount == 0 }), "an answer to every submission")
			w.expect(w.checker.receiptCount == expectedCount || name == "first lost", "a receipt for every submission")
			w.expectReceipts(1)
			w.expect(a.getStatus().Epoch == epoch, "no new epoch")
		})
	}
}

// A commit takes three round trips, so distance alone must neither fill the pipeline nor make the rounds less frequent.
func TestDistanceDelaysNoRound(t *testing.T) {
	t.Parallel()
	const roundTrip, submissionCount = 100 * time.Millisecond, 4
	w, a, b, c := startSchedule(t, 3)
	for _, h := range []*host{a, b, c} {
		h.responseDelay = roundTrip
		h.restart()
	}
	w.runFor(time.Minute)
	w.expectReceipts(1)
	sequencer := w.findSequencer()
	w.runUntil(time.Second, func() bool { return sequencer.process.pendingSubmitCount == 0 })
	held := w.holdMessages(func(m message) bool { return m.to == c && m.request.GetAppend() != nil })
	for range submissionCount {
		sequencer.submitNew()
		w.runFor(roundTrip / 10)
	}
	w.expect(len(*held) == submissionCount, "an append for each submission")
}

func TestCallerCompletesThePublicationOnlyIfThatMakesAMajority(t *testing.T) {
	t.Parallel()
	for memberCount, expectsReceipt := range map[int]bool{3: true, 5: false} {
		w := startWorld(t, memberCount, memberCount)
		sequencer, caller := w.hosts[0], w.hosts[1]
		w.expectReceipts(1)
		w.runFor(50 * time.Millisecond)
		w.holdMessages(func(m message) bool { return m.request.GetPublish() != nil && m.to != sequencer })
		receiptCount := w.checker.receiptCount
		sequencer.submitFrom(caller, 1000, 0)
		w.runFor(100 * time.Millisecond)
		w.expect(w.checker.receiptCount > receiptCount == expectsReceipt, "a receipt exactly if two members are a majority")
	}
}
