package simulation

import (
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// runLoadedSeeds runs a schedule for a fraction of -seeds. Every node receives new entries and recent
// duplicates for loadDuration, so that each change of epoch has unpublished batches.
func runLoadedSeeds(t *testing.T, loadDuration time.Duration, runSchedule func(*world)) {
	seedDivisor := uint64(100)
	if testing.Short() {
		seedDivisor = 375
	}
	for seed := *firstSeed; seed < *firstSeed+max(1, *seedCount/seedDivisor); seed++ {
		sizes := [][2]int{{3, 3}, {5, 5}, {4, 3}, {6, 5}}[seed%4]
		w := newWorld(seed, sizes[0], sizes[1])
		w.createShard()
		for _, h := range w.hosts {
			h.responseDelay = w.drawDuration(40 * time.Millisecond)
		}
		w.repeatRandomly(60*time.Millisecond, w.elapsed+loadDuration, func(*host) {
			for _, h := range w.hosts {
				h.submitNew()
				h.submit(w.checker.serialCount-w.random.IntN(60), w.random.IntN(4))
			}
		})
		runSchedule(w)
		if w.close(); w.violation != nil {
			t.Errorf("seed %d: %v", seed, w.violation)
		}
	}
}

// runUntilRenewalStep restarts a member, and stops at a random time after the renewal's claim.
func (w *world) runUntilRenewalStep() {
	epoch := w.getRecord().Epoch
	w.hosts[1].restart()
	w.expect(w.runUntil(5*time.Second, func() bool { return w.getRecord().Epoch != epoch }), "a claim")
	w.runFor(time.Duration(w.random.Int64N(int64(5*w.hosts[0].responseDelay + 10*time.Millisecond))))
}

func TestRandomFaultsAfterClaimsUnderLoad(t *testing.T) {
	t.Parallel()
	const duration = 4 * time.Second
	runLoadedSeeds(t, duration, func(w *world) {
		i := newInjector(w)
		w.repeatRandomly(time.Second, duration, i.takeSnapshot)
		w.repeatRandomly(time.Second, duration, func(h *host) {
			if h.isRunning() && h.getReplica().Trim(ct.MaxTreeSize) != nil {
				h.restart()
			}
		})
		for w.elapsed < duration && w.violation == nil {
			epoch := w.getRecord().Epoch
			drawElement(w, w.hosts).restart()
			if w.runUntil(time.Second, func() bool { return w.getRecord().Epoch != epoch }) {
				for range w.random.IntN(3) {
					w.runFor(w.drawDuration(100 * time.Millisecond))
					i.injectFault(drawElement(w, w.hosts))
				}
			}
			w.runFor(w.drawDuration(time.Second))
		}
		i.heal()
		if i.isPastF {
			w.obtainReceipts(3, 5*time.Second) // The shard may halt, but must not fork.
		} else {
			w.checker.checkProgress()
		}
	})
}

func TestHaltDuringRenewalEndsBothTerms(t *testing.T) {
	t.Parallel()
	runLoadedSeeds(t, time.Second, func(w *world) {
		w.runUntilRenewalStep()
		sequencer := w.hosts[0].process
		sequencer.machine.Halt(shardName, "the mirror holds a fork", func(err error) { w.expect(err == nil, "an accepted halt") })
		w.expect(sequencer.pendingSubmitCount == 0, "a refusal of every pending submission")
		w.expectNoSignature()
	})
}

func TestFreezeSurvivesRenewal(t *testing.T) {
	t.Parallel()
	frozenCount := 0
	runLoadedSeeds(t, time.Second, func(w *world) {
		w.runUntilRenewalStep()
		if w.runCommand(func(done func(error)) { w.hosts[0].process.machine.Freeze(shardName, done) }) != nil {
			return // The next term refuses commands until it has taken over.
		}
		frozenCount++
		size := w.checker.lastSigned.Size
		w.runFor(2 * time.Second)
		w.expect(w.checker.lastSigned.Size == size, "no entry after the freeze")
		w.expect(w.hosts[1].getReplica().Head().Lifecycle == protocol.Frozen, "a frozen head on the restarted member")
	})
	if frozenCount == 0 {
		t.Error("no seed accepted the freeze")
	}
}

// startRenewalWithPendingSwap stops once the next term has appended its first head, while the
// lock still delays the predecessor's commit of one submission.
func startRenewalWithPendingSwap(t *testing.T) (w *world, sequencer *host) {
	w, sequencer, _, member := startSchedule(t, 3)
	sequencer.responseDelay = 20 * time.Millisecond
	epoch := w.getRecord().Epoch
	member.restart()
	w.expect(w.runUntil(time.Second, func() bool { return w.getRecord().Epoch != epoch }), "a claim")
	w.lock.leaderlessUntil = w.elapsed + 200*time.Millisecond
	sequencer.submitNew()
	w.runFor(150 * time.Millisecond)
	w.expect(sequencer.getReplica().Head().Epoch == w.getRecord().Epoch && sequencer.process.pendingSubmitCount == 1, "the next epoch's head and a pending submission")
	return w, sequencer
}

func TestPredecessorCommitsAfterFences(t *testing.T) {
	t.Parallel()
	w, sequencer := startRenewalWithPendingSwap(t)
	epoch, receiptCount := w.getRecord().Epoch, w.checker.receiptCount
	sequencer.submit(w.checker.serialCount, 0)
	w.runFor(200 * time.Millisecond)
	w.expect(w.checker.receiptCount == receiptCount+2, "receipts for the submission and its duplicate")
	w.expect(sequencer.getStatus().IsServing && w.getRecord().Epoch == epoch, "no further epoch")
	w.expectRecovery()
}

func TestFailedSwapOfPredecessorEndsBothTerms(t *testing.T) {
	t.Parallel()
	w, sequencer := startRenewalWithPendingSwap(t)
	signed, receiptCount := w.checker.lastSigned, w.checker.receiptCount
	sequencer.submit(w.checker.serialCount, 0)
	w.lock.value = w.lock.history[1]
	w.runFor(200 * time.Millisecond)
	w.expect(sequencer.process.pendingSubmitCount == 0 && w.checker.receiptCount == receiptCount, "refusals of the submission and its duplicate")
	w.expect(w.checker.lastSigned == signed, "no signature")
	w.expectRecovery()
}

// The swap that stores the operator's checkpoint competes with the predecessor's commits.
func TestRenewalUnderLoadStoresCheckpointThatHaltsIt(t *testing.T) {
	t.Parallel()
	runLoadedSeeds(t, time.Second, func(w *world) {
		required := w.checker.lastSigned
		required.Size, required.Timestamp = 1_000_000, required.Timestamp+1
		w.expect(w.hosts[0].runRecover(testutil.Must(getSigner().SignCheckpoint(required)).Note) == nil, "no takeover from a working sequencer")
		w.runUntilRenewalStep()
		w.runFor(500 * time.Millisecond)
		w.expectNoSignature()
	})
}
