package submit

import (
	"context"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/ct"
	"navarretrust.example/tilelog/internal/refusal"
)

const (
	sequencerProbeInterval = time.Second
	// maxMissedCommits probes span more than a takeover.
	maxMissedCommits = 3
)

// reachability detects a sequencer that commits, but that this node cannot reach.
type reachability struct {
	mutex     sync.Mutex
	isProbing bool
	probedAt  time.Time
	// missedCommits counts the failed probes since the last success that each found a
	// checkpoint newer than timestamp. A halted shard adds none.
	missedCommits int
	timestamp     ct.Timestamp
	err           error
}

// checkReachability returns the verdict of earlier probes and starts the next, so
// that a frozen sequencer does not delay a health check.
func (h *Handler) checkReachability(shard *shardState) error {
	r := &shard.reachability
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isProbing && time.Since(r.probedAt) >= sequencerProbeInterval {
		r.isProbing, r.probedAt = true, time.Now()
		go func() { r.recordProbe(h.probeSequencer(shard)) }()
	}
	if r.missedCommits < maxMissedCommits {
		return nil
	}
	return refusal.SequencerUnavailable.Errorf("shard %s commits, but this node cannot reach its sequencer: %w", shard.Signer.Name, r.err)
}

// probeSequencer sends an empty batch. It returns an error, with the time of the
// last commit, only if that fails although the shard is committing.
func (h *Handler) probeSequencer(shard *shardState) (ct.Timestamp, error) {
	name := shard.Signer.Name
	ctx, cancel := context.WithTimeout(context.Background(), holdTimeout)
	defer cancel()
	_, submitErr := shard.submissions.send(ctx, name, nil)
	if submitErr != nil {
		if checkpoint, err := h.tiles.ReadCheckpoint(context.Background(), name); err == nil && h.checkProgress(name, checkpoint) == nil {
			return checkpoint.Timestamp, submitErr
		}
	}
	return 0, nil
}

func (r *reachability) recordProbe(timestamp ct.Timestamp, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		r.missedCommits = 0
	} else if timestamp > r.timestamp {
		r.missedCommits++
	}
	r.isProbing, r.timestamp, r.err = false, timestamp, err
}
