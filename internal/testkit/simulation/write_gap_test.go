package simulation

import (
	"slices"
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
)

// pause stops the hosts without closing their connections.
func (w *world) pause(duration time.Duration, hosts ...*host) {
	for _, h := range hosts {
		h.pausedUntil = w.elapsed + duration
	}
}

func (w *world) expectTakeoverWithin(timeout time.Duration) {
	w.expect(w.runUntil(timeout, func() bool { return w.findSequencer() != nil }), "a takeover within "+timeout.String())
}

func TestSilentSequencerIsReplacedBeforeHeartbeatTimeout(t *testing.T) {
	t.Parallel()
	w := startWorld(t, 5, 5)
	w.pause(time.Minute, w.hosts[0])
	w.expectTakeoverWithin(550 * time.Millisecond)
}

func TestShortPausesCauseNoTakeover(t *testing.T) {
	t.Parallel()
	w := startWorld(t, 5, 5)
	epoch := w.hosts[0].getStatus().Epoch
	for range 50 {
		w.pause(390*time.Millisecond, w.hosts[0])
		w.runFor(time.Second + w.drawDuration(100*time.Millisecond))
		w.pause(550*time.Millisecond, w.hosts...)
		w.runFor(time.Second + w.drawDuration(100*time.Millisecond))
	}
	w.expect(w.hosts[0].getStatus().Epoch == epoch, "no takeover")
}

func TestSilentStandbyDelaysNoTakeover(t *testing.T) {
	t.Parallel()
	w := startWorld(t, 5, 5)
	w.pause(time.Minute, w.hosts[:2]...)
	w.expectTakeoverWithin(550 * time.Millisecond)
}

func TestSequencerKeepsShardThroughLockElection(t *testing.T) {
	t.Parallel()
	w := startWorld(t, 5, 5)
	sequencer, epoch := w.hosts[0], w.hosts[0].getStatus().Epoch
	for duration := 500 * time.Millisecond; duration < 5*time.Second; duration += 37 * time.Millisecond {
		w.lock.leaderlessUntil = w.elapsed + duration
		sequencer.submitNew()
		w.runFor(duration + time.Second)
		w.expect(w.findSequencer() == sequencer && sequencer.getStatus().Epoch == epoch, "no takeover in an election of "+duration.String())
	}
}

// The limit is the sum of lockStallTimeout, heartbeatTimeout and one poll, with 50 ms for the takeover.
func TestSequencerThatAloneLosesLockIsReplacedWithoutDelay(t *testing.T) {
	t.Parallel()
	w := startWorld(t, 5, 5)
	w.hosts[0].isLockBlocked = true
	w.hosts[0].submitNew()
	w.expect(w.runUntil(1650*time.Millisecond, func() bool { return w.findSequencer() == w.hosts[1] }), "a takeover within 1.65s")
}

func TestFailedSequencerIsReplacedAsLockElectionEnds(t *testing.T) {
	t.Parallel()
	for _, isSilent := range []bool{true, false} {
		w := startWorld(t, 5, 5)
		w.lock.leaderlessUntil = w.elapsed + time.Second
		if isSilent {
			w.pause(time.Minute, w.hosts[0])
		} else {
			w.hosts[0].crash()
		}
		w.expectTakeoverWithin(1050 * time.Millisecond)
	}
}

// C learns of B's epoch while a majority still reports the missing heartbeats of A.
func TestSlowTakeoverIsNotSuperseded(t *testing.T) {
	t.Parallel()
	w := startWorld(t, 5, 5)
	b, c := w.hosts[1], w.hosts[2]
	w.pause(time.Minute, w.hosts[0])
	held := w.holdMessages(func(m message) bool { return m.from == b && m.to != c && m.request.GetFence() != nil })
	w.runUntil(time.Second, func() bool { return len(*held) > 0 })
	w.runFor(230 * time.Millisecond)
	w.releaseMessages(held)
	w.runFor(time.Second)
	w.expect(w.findSequencer() == b, "B to complete its takeover")
}

func TestMemberReturnRefusesNoSubmissionAndReadsNoKeys(t *testing.T) {
	t.Parallel()
	w := startWorld(t, 5, 5)
	sequencer, member := w.hosts[0], w.hosts[4]
	w.network.intercept = func(m message) bool {
		w.expect(m.request.GetReadKeys() == nil, "the window to be inherited")
		return false
	}
	for range 10 {
		member.restart()
		for range 50 {
			sequencer.submitNew()
			w.runFor(3 * time.Millisecond)
		}
		w.runFor(time.Second)
		w.expect(member.getReplica().IsFollowing(), "the member to follow the log")
	}
	w.expect(w.checker.receiptCount == w.checker.serialCount, "a receipt for every submission")
}

// The window of the renewed term holds a key whose entry reached no member.
func TestRenewalDiscardsWindowOfLostBatch(t *testing.T) {
	t.Parallel()
	w, a, _, c := startSchedule(t, 3)
	epoch := a.getStatus().Epoch
	w.holdMessages(func(m message) bool { return m.getAppend().GetEpoch().GetCounter() == uint64(epoch.Counter) })
	a.submit(1000, 0)
	c.restart()
	w.runFor(time.Second)
	w.expect(a.getStatus().IsServing && a.getStatus().Epoch != epoch, "a new epoch")
	a.submit(1000, 0)
	w.expectRecovery()
}

func TestTakeoverAnswersProbeAndAsksOneMemberAtATimeForKeys(t *testing.T) {
	t.Parallel()
	w, a, b, _ := startSchedule(t, 3)
	a.crash()
	held := w.holdMessages(func(m message) bool { return m.request.GetReadKeys() != nil })
	w.runUntil(time.Second, func() bool { return len(*held) > 0 })
	w.expect(len(*held) == 1 && (*held)[0].to == b, "one read of the keys, from the local member")
	isAnswered := false
	b.process.machine.Submit(shardName, "", machine.Submissions{}, nil, func(_ machine.Answer, err error) { isAnswered = err == nil })
	w.expect(isAnswered, "an answer to the probe")
	w.network.intercept = nil
	w.expectTakeoverWithin(200 * time.Millisecond)
}

func TestTakeoverSurvivesFailureBetweenFences(t *testing.T) {
	t.Parallel()
	for _, isSilent := range []bool{true, false} {
		w := startWorld(t, 5, 5)
		faultTarget, late := w.hosts[2], w.hosts[4]
		w.hosts[0].crash()
		held := w.holdMessages(func(m message) bool {
			return m.to == late && m.request.GetFence() != nil || m.to == faultTarget && len(m.request.GetFence().GetBindings()) > 0
		})
		isSecondFence := func(m message) bool { return m.to == faultTarget }
		w.expect(w.runUntil(time.Second, func() bool { return slices.ContainsFunc(*held, isSecondFence) }), "the second fence")
		if isSilent {
			w.pause(time.Minute, faultTarget)
		} else {
			faultTarget.crash()
		}
		w.releaseMessages(held)
		w.expectTakeoverWithin(250 * time.Millisecond)
	}
}

// The late member's first fence then reports the bindings of the takeover's own epoch.
func TestTakeoverRepeatsItsFencesWithAMemberThatWasBoundFirst(t *testing.T) {
	t.Parallel()
	w := startWorld(t, 5, 5)
	faultTarget, late := w.hosts[2], w.hosts[4]
	w.hosts[0].crash()
	held := w.holdMessages(func(m message) bool {
		fence := m.request.GetFence()
		return fence != nil && (m.to == late && len(fence.Bindings) == 0 || m.to == faultTarget && len(fence.Bindings) > 0)
	})
	w.expect(w.runUntil(time.Second, func() bool { return len(*held) == 2 }), "the second fence")
	epoch := w.getRecord().Epoch
	w.runFor(20 * time.Millisecond)
	faultTarget.crash()
	w.releaseMessages(held)
	w.expectTakeoverWithin(250 * time.Millisecond)
	w.expect(w.getRecord().Epoch == epoch, "no further epoch")
}
