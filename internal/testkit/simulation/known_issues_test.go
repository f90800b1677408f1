package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// See journal/bug-silent-hosts-block-creation.md.
func TestShardIsCreatedWhileThreeOfTwentyHostsAreDown(t *testing.T) {
	t.Parallel()
	createShard := func(downCount int) error {
		w := newWorld(1, 20, 5)
		closeAfterTest(t, w)
		for _, h := range w.hosts[len(w.hosts)-downCount:] {
			h.crash()
			h.setState(topology.StateDown)
		}
		w.runFor(time.Second)
		return w.runCommand(func(done func(error)) { w.hosts[0].process.machine.Create(shardName, done) })
	}
	require.NoError(t, createShard(2))
	err := createShard(3)
	if err != nil {
		require.ErrorContains(t, err, "`tilelog node remove`")
	}
	testutil.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

// measureLongestWriteGap submits to every running host each 20 ms, and returns the longest time without a receipt.
func (w *world) measureLongestWriteGap(duration time.Duration) (longestGap time.Duration) {
	receiptTime := w.elapsed
	for deadline := w.elapsed + duration; w.elapsed < deadline && w.violation == nil; {
		receiptCount := w.checker.receiptCount
		for _, h := range w.hosts {
			if h.isRunning() {
				h.submitNew()
			}
		}
		w.runFor(20 * time.Millisecond)
		if w.checker.receiptCount > receiptCount {
			receiptTime = w.elapsed
		}
		longestGap = max(longestGap, w.elapsed-receiptTime)
	}
	return longestGap
}

// See journal/bug-lock-cut-slow-failover.md.
func TestWritesResumeInTimeAfterOnlyTheSequencerLosesTheLock(t *testing.T) {
	t.Parallel()
	var longestGap time.Duration
	for pollPhase := time.Duration(0); pollPhase < 200*time.Millisecond; pollPhase += 25 * time.Millisecond {
		w := startWorld(t, 3, 3)
		w.runFor(pollPhase)
		require.Less(t, w.measureLongestWriteGap(200*time.Millisecond), 200*time.Millisecond)
		w.findSequencer().isLockBlocked = true
		longestGap = max(longestGap, w.measureLongestWriteGap(3*time.Second))
	}
	require.Less(t, longestGap, time.Second)
}

// Every host pauses equally often, so no successor is better. See journal/bug-starved-sequencer-replaced.md.
func TestEquallyStarvedHostsCauseNoTakeover(t *testing.T) {
	t.Parallel()
	causesTakeover := func(pauseDuration time.Duration) bool {
		w := startWorld(t, 3, 3)
		epoch := w.getLockRecord().Epoch
		for _, h := range slices.Repeat(w.hosts, 3) {
			w.pause(pauseDuration, h)
			w.runFor(time.Second)
		}
		w.expectReceipts(1)
		return w.getLockRecord().Epoch != epoch
	}
	require.False(t, causesTakeover(300*time.Millisecond))
	isReplaced := causesTakeover(700 * time.Millisecond)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.False(t, isReplaced) })
}
