package simulation

import (
	"testing"
	"time"
)

// forEachPollPhase runs check in worlds whose hosts' ticks have different phases.
func forEachPollPhase(t *testing.T, check func(*world)) {
	if testing.Short() {
		t.Skip("simulates over 4 minutes, on one goroutine")
	}
	for seed := range uint64(20) {
		w := newShardedWorld(seed, 1)
		w.runFor(time.Duration(seed) * 5 * time.Millisecond)
		check(w)
		if w.close(); w.violation != nil {
			t.Errorf("seed %d: %v", seed, w.violation)
		}
	}
}

func (h *host) blockInboundTraffic() {
	h.isLockBlocked = true
	for _, other := range h.world.hosts {
		h.world.network.isBlocked[[2]*host{other, h}] = other != h
	}
}

// A sequencer that receives nothing sends one more heartbeat, which may follow the standby's first
// unanswered poll. The limit is the sum of one poll and silenceTimeout, with 30 ms for the takeover.
func TestLastHeartbeatOfSequencerThatOnlySendsDelaysNoTakeover(t *testing.T) {
	t.Parallel()
	forEachPollPhase(t, func(w *world) {
		sequencer := w.hosts[0]
		sequencer.blockInboundTraffic()
		isReplaced := func() bool { return w.findSequencer() != nil && w.findSequencer() != sequencer }
		w.expect(w.runUntil(530*time.Millisecond, isReplaced), "a takeover within 530ms")
	})
}

func TestShortPausesCauseNoTakeoverAtAnyPollPhase(t *testing.T) {
	t.Parallel()
	forEachPollPhase(t, func(w *world) {
		epoch := w.hosts[0].getStatus().Epoch
		for range 10 {
			w.pause(390*time.Millisecond, w.hosts[0])
			w.runFor(1010 * time.Millisecond)
		}
		w.expect(w.hosts[0].getStatus().Epoch == epoch, "no takeover")
	})
}

func TestStandbyReadsLockBeforeDetection(t *testing.T) {
	t.Parallel()
	const roundTrip = 50 * time.Millisecond
	forEachPollPhase(t, func(w *world) {
		successor := w.hosts[1]
		successor.responseDelay = roundTrip
		w.hosts[0].blockInboundTraffic()
		// The successor queues submissions from the start of its takeover on.
		for successor.process.pendingSubmitCount == 0 && w.elapsed < time.Minute && w.violation == nil {
			w.runFor(time.Millisecond)
			successor.submit(1000, 0)
		}
		isClaimed := func() bool { return w.getRecord().Epoch.Owner == successor.name }
		w.expect(w.runUntil(roundTrip/2, isClaimed), "the claim as the takeover's first call")
	})
}

// The second standby must not attempt a takeover that the first one's fence supersedes, because that delays its next attempt.
func TestSecondStandbySeesEarlyFenceInEveryMessageOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		w := newWorld(seed, 3, 3)
		w.createShard()
		w.expectReceipts(3)
		w.hosts[1].isLockBlocked = true
		w.pause(time.Minute, w.hosts[0])
		w.expectTakeoverWithin(1350 * time.Millisecond)
		if w.close(); w.violation != nil {
			t.Errorf("seed %d: %v", seed, w.violation)
		}
	}
}

func TestStandbysPollEachOtherRarelyUntilSequencerIsSilent(t *testing.T) {
	t.Parallel()
	forEachPollPhase(t, func(w *world) {
		pollCount := 0
		w.network.intercept = func(m message) bool {
			if m.request.GetPoll() != nil && m.from == w.hosts[1] && m.to == w.hosts[2] {
				pollCount++
			}
			return false
		}
		w.runFor(2 * time.Second)
		w.expect(pollCount == 2 || pollCount == 3, "2 or 3 polls in 2 s")
		w.pause(time.Minute, w.hosts[0])
		w.runFor(100 * time.Millisecond)
		pollCount = 0
		w.runFor(200 * time.Millisecond)
		w.expect(pollCount == 2, "a poll at each tick after the first unanswered one")
	})
}
