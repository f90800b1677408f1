package machine

import (
	"time"

	"navarretrust.example/tilelog/internal/commit/sequencer/policy"
)

// idleInterval, with the granularity of pollInterval, keeps the checkpoint of
// an idle shard less than a second old.
const idleInterval = 850 * time.Millisecond

// roundTimer makes all shards cut their batches at the same moments. Their calls then
// coincide, and the environment can merge them. No shard waits for another's result.
type roundTimer struct {
	isRoundScheduled bool
	lastRoundTime    time.Time
	// commitLatency is a moving mean of the time from a batch's cut to its publication.
	commitLatency time.Duration
	// slowCommitTime is when a commit last took over slowCommitLatency.
	slowCommitTime time.Time
}

func (m *Machine) scheduleRound() {
	if m.isRoundScheduled {
		return
	}
	m.isRoundScheduled = true
	roundTime := m.lastRoundTime.Add(policy.ComputeRoundInterval(m.Limits.BatchInterval, m.commitLatency))
	m.Environment.After(max(0, roundTime.Sub(m.Environment.Now())), m.runRound)
}

func (m *Machine) runRound() {
	m.isRoundScheduled, m.lastRoundTime = false, m.Environment.Now()
	for _, s := range m.shards {
		if t := s.term; t != nil && t.isBatchDue(idleInterval/2) {
			t.mayCutBatch = true
			s.advance()
			t.mayCutBatch = false
		}
	}
}

// cutBatchInRound cuts a batch if a round is running, and otherwise asks for one if needed.
// An idle shard joins a round early, which saves it one of its own.
func (t *term) cutBatchInRound() {
	if t.mayCutBatch && t.isBatchDue(idleInterval/2) {
		t.mayCutBatch = false
		t.cutBatch()
	}
	if !t.machine.isRoundScheduled && t.isBatchDue(idleInterval) {
		t.machine.scheduleRound()
	}
}

func (t *term) isBatchDue(maxIdleDuration time.Duration) bool {
	if t.window == nil || t.isFlushing || t.unpublishedBytes > t.machine.Limits.UnpublishedBytes {
		return false
	}
	if len(t.queue) > 0 {
		oldest := len(t.batches) - maxPipelineDepth
		return oldest < t.publishedCount || t.isDurable(t.batches[oldest].head)
	}
	return t.publishedCount == len(t.batches) && (t.env.Now().Sub(t.lastBatchTime) >= maxIdleDuration || t.renewal != nil || t.isMembershipChangeDue())
}

// recordCommitLatency bounds each sample, so that a single stall changes the mean little.
func (m *Machine) recordCommitLatency(latency time.Duration) {
	const window, slowCommitLatency = 16, 300 * time.Millisecond
	m.commitLatency += (min(latency, 2*m.commitLatency+pollInterval) - m.commitLatency) / window
	if latency > slowCommitLatency {
		m.slowCommitTime = m.Environment.Now()
	}
}

func (m *Machine) hasSlowCommits() bool {
	return m.Environment.Now().Sub(m.slowCommitTime) < 2*time.Second
}
