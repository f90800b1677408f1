package simulation

import (
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
)

// failHost crashes, pauses or isolates h.
func (w *world) failHost(h *host) {
	drawElement(w, []func(){
		h.crash,
		func() { w.pause(time.Minute, h) },
		func() {
			w.setPartition(true, h, w.hosts...)
			h.isLockBlocked = true
		},
	})()
}

// B claims an epoch and goes silent as the lock's leader, so the others learn of that epoch only after an election.
func TestEpochOfSilentSuccessorDelaysTakeoverByOnePoll(t *testing.T) {
	t.Parallel()
	w := startWorld(t, 5, 5)
	w.pause(time.Minute, w.hosts[0])
	held := w.holdMessages(func(m message) bool { return m.from == w.hosts[1] && m.request.GetFence() != nil })
	w.expect(w.runUntil(time.Second, func() bool { return len(*held) > 0 }), "a fence")
	w.pause(time.Minute, w.hosts[1])
	w.lock.leaderlessUntil = w.elapsed + 500*time.Millisecond
	w.expectTakeoverWithin(730 * time.Millisecond)
}

// The sequencer fails while the members' tails differ, and another node at a random step of
// the takeover. The limit is twice the detection of a silent node, and one takeover.
func TestSecondFailureDuringTakeover(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount/10; seed++ {
		w := newWorld(seed, 5, 5)
		w.createShard()
		sequencer, faultTarget := w.hosts[0], drawElement(w, w.hosts[1:])
		w.holdMessages(func(m message) bool { return m.from == sequencer && m.getAppend() != nil && w.drawChance(0.4) })
		for range 3 {
			sequencer.submitNew()
			w.runFor(20*time.Millisecond + w.drawDuration(100*time.Millisecond))
		}
		w.failHost(sequencer)
		remainingCount := 1 + w.random.IntN(20)
		w.network.onResponse = func(m message, _ *protocolpb.Response) {
			if m.from != sequencer && m.request.GetPoll() == nil {
				if remainingCount--; remainingCount == 0 {
					w.schedule(0, func() { w.failHost(faultTarget) })
				}
			}
		}
		receiptCount := w.checker.receiptCount
		for deadline := w.elapsed + 1200*time.Millisecond; w.violation == nil && (remainingCount > 0 || w.checker.receiptCount == receiptCount); {
			receiptCount = w.checker.receiptCount
			if successor := w.findSequencer(); successor != nil && successor != sequencer {
				successor.submitNew()
			}
			w.runFor(20 * time.Millisecond)
			w.expect(w.elapsed <= deadline, "a receipt within 1.2s")
		}
		if w.close(); w.violation != nil {
			t.Errorf("seed %d: %v", seed, w.violation)
		}
	}
}

// The calls are the claim, two fences, the append of the tail, two swaps and a publication. The append of
// the submission overlaps the first swap. A tail that a member lacks adds one read, after which
// both appends share a round and one swap commits them.
func TestRoundTripsFromDetectionToReceipt(t *testing.T) {
	t.Parallel()
	const roundTrip = 50 * time.Millisecond
	const expectedCount = 7
	for _, isTailUnequal := range []bool{false, true} {
		w := startWorld(t, 3, 3)
		sequencer, successor := w.hosts[0], w.hosts[1]
		successor.responseDelay, w.hosts[2].isLockBlocked = roundTrip, true
		w.holdMessages(func(m message) bool {
			return isTailUnequal && m.from == sequencer && m.to == w.hosts[2] && m.getAppend() != nil
		})
		w.expectReceipts(1)
		w.pause(time.Minute, sequencer)
		for successor.process.pendingSubmitCount == 0 && w.elapsed < time.Minute {
			w.runFor(time.Millisecond)
			successor.submit(1000, 0)
		}
		startTime, receiptCount := w.elapsed, w.checker.receiptCount
		w.runUntil(time.Second, func() bool { return w.checker.receiptCount > receiptCount })
		if count := (w.elapsed - startTime) / roundTrip; count != expectedCount {
			t.Errorf("isTailUnequal=%t: %d round trips, expected %d", isTailUnequal, count, expectedCount)
		}
	}
}
