package submit

import (
	"context"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/tiles"
)

// An unanswered probe may mean a takeover, which must not fail a health check. A probe
// therefore fails only if the write set receives the sequencer's heartbeats meanwhile.
const (
	sequencerProbeInterval = time.Second
	// probeValidity is how long a passed probe counts, so one slow answer fails no check.
	probeValidity = 3 * time.Second
	// A probe queries the write set after slowProbeDelay without an answer, and
	// again after a further heartbeatWindow.
	slowProbeDelay  = 100 * time.Millisecond
	heartbeatWindow = 400 * time.Millisecond
)

// reachability detects a sequencer that is serving, but that this node cannot reach.
// Only health checks start probes.
type reachability struct {
	mutex sync.Mutex
	// latest is nil before the first health check.
	latest              *sequencerProbe
	isProbing           bool
	startedAt, passedAt time.Time
}

type sequencerProbe struct {
	// Closing done publishes err.
	done chan struct{}
	err  error
}

// startProbe starts a probe if one is due. It returns nil if a probe passed within
// probeValidity, and otherwise the probe whose result decides the health check.
func (h *HealthChecker) startProbe(shard *shardHealth) *sequencerProbe {
	r := &shard.reachability
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isProbing && time.Since(r.startedAt) >= sequencerProbeInterval {
		probe := &sequencerProbe{done: make(chan struct{})}
		r.latest, r.isProbing, r.startedAt = probe, true, time.Now()
		go func() {
			defer close(probe.done)
			probe.err = h.probeSequencer(shard)
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.isProbing = false
			if probe.err == nil {
				r.passedAt = time.Now()
			}
		}()
	}
	if time.Since(r.passedAt) < probeValidity {
		return nil
	}
	return r.latest
}

// probeSequencer sends empty batches. It returns an error only if none is answered
// while the shard commits and the write set receives heartbeats in one epoch, which
// excludes a halted shard, a failed sequencer and a takeover.
func (h *HealthChecker) probeSequencer(shard *shardHealth) error {
	name := shard.name
	// An answer cancels ctx.
	ctx, cancel := context.WithTimeout(context.Background(), tiles.ProbeTimeout)
	defer cancel()
	go func() {
		defer cancel()
		for ctx.Err() == nil {
			if _, err := h.sequencer.Submit(ctx, name, nil); err == nil {
				return
			}
			wait.Sleep(ctx, maxRetryDelay)
		}
	}()
	wait.Sleep(ctx, slowProbeDelay)
	if ctx.Err() != nil {
		return nil
	}
	before, err := h.describeShard(ctx, name)
	isCommitting := err == nil && h.checkProgress(name, before.Checkpoint, before.Head.Mirror.Mode) == nil
	if !isCommitting || before.HeartbeatAge > heartbeatWindow {
		return nil
	}
	wait.Sleep(ctx, heartbeatWindow)
	if ctx.Err() != nil {
		return nil
	}
	if after, err := h.describeShard(ctx, name); err == nil && ctx.Err() == nil && after.Epoch == before.Epoch && after.HeartbeatAge < heartbeatWindow {
		return refusal.SequencerUnavailable.Errorf("shard %s commits, but this node cannot reach its sequencer %s", name, after.Sequencer)
	}
	return nil
}
