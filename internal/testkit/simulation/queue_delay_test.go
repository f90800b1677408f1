package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/format/ct"
)

// measureCommits submits count entries at interval, and returns the latency and the queue delay of each that is answered.
func (h *host) measureCommits(count int, interval time.Duration) (latencies, queueDelays []time.Duration) {
	w, pendingCount := h.world, count
	for range count {
		w.checker.serialCount++
		leaf, issuer := newLeaf(w.checker.serialCount)
		sendTime := w.elapsed
		h.process.machine.Submit(shardName, "", newSubmissions(leaf, ct.MaxTreeSize), []ct.Issuer{issuer}, func(answer machine.Answer, err error) {
			if pendingCount--; err == nil {
				latencies, queueDelays = append(latencies, w.elapsed-sendTime), append(queueDelays, answer.QueueDelay)
			}
		})
		w.runFor(interval)
	}
	w.expect(w.runUntil(time.Minute, func() bool { return pendingCount == 0 }), "an answer to every submission")
	return latencies, queueDelays
}

func TestQueueDelayIsOnlyTheWaitForOtherWork(t *testing.T) {
	t.Parallel()
	const delay = 150 * time.Millisecond
	for name, test := range map[string]struct {
		slowDown   func(*world)
		isQueueing bool
	}{
		"distance": {slowDown: func(w *world) {
			for _, h := range w.hosts {
				h.responseDelay = delay
			}
		}},
		"fsync": {slowDown: func(w *world) {
			for _, h := range w.hosts {
				h.syncDelay = delay
			}
		}},
		"backlog of the links to the members": {isQueueing: true, slowDown: func(w *world) {
			w.network.intercept = func(m message) bool {
				if m.getAppend() != nil {
					w.schedule(delay, m.deliver)
				}
				return m.getAppend() != nil
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w, a, _, _ := startSchedule(t, 3)
			test.slowDown(w)
			w.runFor(time.Second)
			latencies, queueDelays := a.measureCommits(5, 4*delay)
			require.Len(t, latencies, 5)
			require.GreaterOrEqual(t, slices.Max(latencies), delay)
			if test.isQueueing {
				require.Greater(t, slices.Min(queueDelays), delay*9/10)
			} else {
				require.Less(t, slices.Max(queueDelays), delay/10)
			}
		})
	}
}

func TestQueueDelayIncludesTheWaitBehindFullBatches(t *testing.T) {
	t.Parallel()
	const syncDelay = 100 * time.Millisecond
	w, a, _, _ := startSchedule(t, 3)
	for _, h := range w.hosts {
		h.syncDelay = syncDelay
	}
	a.process.machine.Limits.BatchBytes = 1
	w.runFor(100 * time.Millisecond)
	_, queueDelays := a.measureCommits(10, 0)
	require.Greater(t, slices.Max(queueDelays), 2*syncDelay)
}

func TestQueueDelayExcludesATakeover(t *testing.T) {
	t.Parallel()
	const electionDuration = 300 * time.Millisecond
	w, a, b, _ := startSchedule(t, 3)
	w.lock.leaderlessUntil = w.elapsed + electionDuration
	w.runFor(10 * time.Millisecond)
	b.process.machine.TakeOver(shardName, a.getStatus().Epoch, false, func(error) {})
	latencies, queueDelays := b.measureCommits(1, 0)
	require.Greater(t, latencies[0], electionDuration*9/10)
	require.Less(t, queueDelays[0], electionDuration/10)
}
