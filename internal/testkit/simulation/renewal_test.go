package simulation

import (
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
)

// submitFor submits a new entry every 10 ms.
func (h *host) submitFor(duration time.Duration) {
	const interval = 10 * time.Millisecond
	for range duration / interval {
		h.submitNew()
		h.world.runFor(interval)
	}
}

// Only the last append of an epoch and the two fences precede the first append of the next one.
func TestRenewalSuspendsAppendsOnlyForFences(t *testing.T) {
	t.Parallel()
	const roundTrip = 50 * time.Millisecond
	w := startWorld(t, 5, 5)
	sequencer := w.hosts[0]
	sequencer.responseDelay = roundTrip
	// The simulation's limit holds fewer batches than the pipeline, and would itself suspend appends.
	sequencer.process.machine.Limits.UnpublishedBytes = machine.DefaultLimits.UnpublishedBytes
	var maxInterval time.Duration
	appendTime := w.elapsed
	w.network.intercept = func(m message) bool {
		if m.to == sequencer && len(m.getAppend().GetHead()) > 0 {
			maxInterval, appendTime = max(maxInterval, w.elapsed-appendTime), w.elapsed
		}
		return false
	}
	for range 10 {
		w.hosts[3].restart()
		w.hosts[4].restart()
		sequencer.submitFor(time.Second)
	}
	w.expect(len(w.takeoverTimes[machine.CauseNewMemberBoot]) >= 10, "a renewal after each restart")
	t.Log("longest interval between appends:", maxInterval)
	w.expect(maxInterval < 4*roundTrip, "less than 4 round trips between appends")
}

func TestMembersThatStartTogetherShareRenewal(t *testing.T) {
	t.Parallel()
	w := startWorld(t, 5, 5)
	w.hosts[3].crash()
	w.hosts[4].crash()
	w.runFor(time.Second)
	w.hosts[3].start()
	w.runFor(200 * time.Millisecond)
	w.hosts[4].start()
	w.runFor(200 * time.Millisecond)
	w.expect(w.hosts[4].getReplica().IsFollowing() && len(w.takeoverTimes[machine.CauseNewMemberBoot]) == 1, "one renewal for both members")
}

// Polls of 200 ms do not mean that the majority needs the returned members.
func TestLongCatchUpFollowsSlowFirstCommit(t *testing.T) {
	t.Parallel()
	w := startWorld(t, 5, 5)
	sequencer, member := w.hosts[0], w.hosts[4]
	member.crash()
	w.expectReceipts(3)
	w.runFor(4 * time.Second)
	sequencer.responseDelay = 210 * time.Millisecond
	w.network.intercept = func(m message) bool {
		w.expect(m.request.GetReadTail() == nil || sequencer.getStatus().IsServing, "the copy to follow the first commit")
		return false
	}
	w.hosts[3].crash()
	member.start()
	w.expect(w.runUntil(10*time.Second, member.getReplica().IsFollowing), "the member to follow the log")
}

func TestResignationDuringRenewalHandsOver(t *testing.T) {
	t.Parallel()
	w := startWorld(t, 5, 5)
	sequencer, epoch := w.hosts[0], w.getRecord().Epoch
	w.hosts[4].restart()
	w.expect(w.runUntil(time.Second, func() bool { return w.getRecord().Epoch != epoch }), "a claim")
	w.expect(w.runUntil(100*time.Millisecond, func() bool { return !sequencer.process.machine.Resign() }), "the resignation to end within 100ms")
	w.expect(len(w.takeoverTimes[machine.CauseHandover]) == 1, "a handover")
}

// Any node fails, or the returned member restarts again, at a random step of a renewal.
func TestFailureDuringRenewal(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount/30; seed++ {
		w := newWorld(seed, 5, 5)
		w.createShard()
		member, faultTarget := w.hosts[4], drawElement(w, w.hosts)
		member.restart()
		remainingCount, isDetected := 1+w.random.IntN(50), false
		w.network.onResponse = func(m message, _ *protocolpb.Response) {
			isDetected = isDetected || m.from == w.hosts[0] && m.to == member && m.request.GetPoll() != nil
			if !isDetected || m.from != w.hosts[0] {
				return
			}
			if remainingCount--; remainingCount == 0 && faultTarget == member {
				w.schedule(0, member.restart)
			} else if remainingCount == 0 {
				w.schedule(0, func() { w.failHost(faultTarget) })
			}
		}
		for remainingCount > 0 && w.violation == nil {
			w.hosts[0].submitNew()
			w.runFor(3 * time.Millisecond)
		}
		w.runFor(50 * time.Millisecond)
		w.expect(w.obtainReceipts(1, 800*time.Millisecond), "a receipt within 850ms of the failure of "+string(faultTarget.name))
		w.expect(w.runUntil(3*time.Second, func() bool { return member.getReplica().IsFollowing() }), "the member to follow the log")
		if w.close(); w.violation != nil {
			t.Errorf("seed %d: %v", seed, w.violation)
		}
	}
}
