package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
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
			a.process.machine.Limits.PipelineDepth = 3
			w.runFor(50 * time.Millisecond)
			epoch, expectedCount := a.getStatus().Epoch, w.checker.receiptCount+submissionCount
			held := w.holdMessages(func(m message) bool { return m.getAppend() != nil })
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
	held := w.holdMessages(func(m message) bool { return m.to == c && m.getAppend() != nil })
	for range submissionCount {
		sequencer.submitNew()
		w.runFor(roundTrip / 10)
	}
	w.expect(len(*held) == submissionCount, "an append for each submission")
}

// Each fsync takes 150 ms, and so does a swap. An append waits for the fsync in progress and then for its own.
func TestSlowStepsDelayNoBatch(t *testing.T) {
	t.Parallel()
	const syncDelay = 150 * time.Millisecond
	w, a, _, _ := startSchedule(t, 3)
	a.process.machine.Limits = machine.DefaultLimits
	w.network.intercept = func(m message) bool {
		if m.getAppend() != nil {
			w.schedule(syncDelay, m.deliver) // A simulated write also takes what arrives during its latency.
		}
		return m.getAppend() != nil
	}
	for _, h := range w.hosts {
		h.syncDelay = syncDelay
	}
	w.lock.syncDelay = syncDelay
	a.submitFor(2 * time.Second)
	latencies, _ := a.measureCommits(200, 10*time.Millisecond)
	require.Len(t, latencies, 200)
	require.Less(t, slices.Max(latencies), 4*syncDelay)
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
