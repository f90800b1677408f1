package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
)

const requestInterval = 20 * time.Millisecond

// startWorstDayWorld has five members in three sites, and a bucket with a median of 100 ms and a p99 of 400 ms.
func startWorstDayWorld(seed uint64) *world {
	w := newWorstDayWorld(seed)
	w.createSynchronousShard()
	w.delayBucket()
	return w
}

func newWorstDayWorld(seed uint64) *world {
	w := newWorld(seed, 5, 5)
	w.limits, w.network.modelsTCP, w.network.siteRoundTrip = machine.DefaultLimits, true, 30*time.Millisecond
	for i, h := range w.hosts {
		h.site, h.syncDelay = i/2, 2*time.Millisecond
	}
	return w
}

func (w *world) delayBucket() {
	network := w.getRingNetwork()
	network.MedianLatency, network.P99Latency = 100*time.Millisecond, 400*time.Millisecond
}

// measureLatencies sends one request per requestInterval for duration. Like a submit node, each
// follows the members' promises to the sequencer. A request without a receipt has no element.
func (w *world) measureLatencies(duration time.Duration) (latencies []time.Duration) {
	for end := w.elapsed + duration; w.elapsed < end && w.violation == nil; w.runFor(requestInterval) {
		w.checker.serialCount++
		startTime, isDone, asked := w.elapsed, false, map[*process]bool{}
		leaf, issuer := newLeaf(w.checker.serialCount)
		var attempt func()
		attempt = func() {
			if isDone {
				return
			}
			w.schedule(5*time.Millisecond, attempt)
			for _, h := range w.hosts {
				if p := h.process; h.isRunning() && !asked[p] && h.getStatus().Epoch.Owner == h.name {
					asked[p] = true
					w.schedule(w.network.siteRoundTrip/2, func() {
						p.After(0, func() {
							p.machine.Submit(shardName, "", newSubmissions(leaf, w.checker.lastSigned.Size), []ct.Issuer{issuer}, func(answer machine.Answer, err error) {
								asked[p] = false
								if err == nil && !isDone && slices.Contains([]machine.Outcome{machine.Committed, machine.Unverified}, answer.Results[0].Outcome) {
									isDone, latencies = true, append(latencies, w.elapsed-startTime+w.network.siteRoundTrip/2)
								}
							})
						})
					})
				}
			}
		}
		attempt()
	}
	w.runFor(3 * time.Second)
	slices.Sort(latencies)
	return latencies
}

func TestSynchronousReceiptsMeetTheirLatencyGoal(t *testing.T) {
	t.Parallel()
	w := startWorstDayWorld(1)
	defer w.close()
	latencies := w.measureLatencies(time.Minute)
	require.NoError(t, w.violation)
	p50, p99, p999 := latencies[len(latencies)/2], latencies[len(latencies)*99/100], latencies[len(latencies)*999/1000]
	t.Logf("p50 %v, p99 %v, p99.9 %v", p50, p99, p999)
	require.Less(t, p99, 750*time.Millisecond)
}

func TestSynchronousFailoverLosesLittleIssuance(t *testing.T) {
	t.Parallel()
	const duration = 5 * time.Second
	for name, injectFault := range map[string]func(*world, *host){
		"crash": func(_ *world, h *host) { h.crash() },
		"pause of the lock's leader": func(w *world, h *host) {
			w.pause(time.Minute, h)
			w.lock.leaderlessUntil = w.elapsed + 400*time.Millisecond + 4*w.network.siteRoundTrip
		},
		"handover":      func(_ *world, h *host) { h.process.machine.Resign() },
		"member return": func(w *world, _ *host) { w.hosts[4].restart() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var losses, maxLatencies []time.Duration
			for seed := range uint64(20) {
				w := startWorstDayWorld(seed)
				w.runFor(3 * time.Second)
				w.schedule(2*time.Second+w.drawDuration(time.Second), func() { injectFault(w, w.findSequencer()) })
				latencies := w.measureLatencies(duration)
				w.close()
				require.NoError(t, w.violation)
				servedCount, _ := slices.BinarySearch(latencies, admission.HoldTimeout)
				losses, maxLatencies = append(losses, duration-time.Duration(servedCount)*requestInterval), append(maxLatencies, slices.Max(latencies))
			}
			slices.Sort(losses)
			slices.Sort(maxLatencies)
			t.Logf("lost issuance: median %v, p90 %v, worst %v; slowest receipt: median %v, p90 %v, worst %v",
				losses[10], losses[17], losses[19], maxLatencies[10], maxLatencies[17], maxLatencies[19])
			require.LessOrEqual(t, losses[17], 250*time.Millisecond)
		})
	}
}

func TestEnteringTheSynchronousModeDelaysNoReceiptPastThePromise(t *testing.T) {
	t.Parallel()
	const duration = 8 * time.Second
	var maxLatencies []time.Duration
	for seed := range uint64(20) {
		w := newWorstDayWorld(seed)
		w.configureSynchronousMirror()
		w.limits.Ring = machine.DefaultLimits.Ring
		w.proposeMirrorMode(false)
		w.createShard()
		w.delayBucket()
		w.mirror.interceptClaim = func(execute func()) { w.schedule(200*time.Millisecond, execute) } // A GET and a PUT.
		w.runFor(3 * time.Second)
		w.proposeMirrorMode(true)
		latencies := w.measureLatencies(duration)
		mode := w.getLockRecord().Head.Mirror.Mode
		w.close()
		require.NoError(t, w.violation)
		require.Equal(t, protocol.Synchronous, mode)
		maxLatencies = append(maxLatencies, slices.Max(latencies))
	}
	slices.Sort(maxLatencies)
	t.Logf("slowest receipt: median %v, p90 %v, worst %v", maxLatencies[10], maxLatencies[17], maxLatencies[19])
	require.LessOrEqual(t, maxLatencies[19], promisedWriteGap)
}
