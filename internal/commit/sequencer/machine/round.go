package machine

import (
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/policy"
	"navarretrust.example/tilelog/internal/format/ct"
)

// idleInterval, with the granularity of pollInterval, keeps the checkpoint of
// an idle shard less than a second old.
const idleInterval = 850 * time.Millisecond

// roundTimer makes all shards cut their batches at the same moments. Their calls then
// coincide, and the environment can merge them. No shard waits for another's result.
type roundTimer struct {
	isRoundScheduled bool
	// nextRoundTime is the earliest time of the next round.
	nextRoundTime time.Time
	// stepDuration is a moving mean of the longest of each batch's append, swap and publication.
	stepDuration time.Duration
	// swapDuration is that of the last successful swap.
	swapDuration time.Duration
	// distance is the shortest round trip in which a majority of the polled nodes answers.
	distance time.Duration
	// forwardInterval is that of the submit nodes. More than two rounds in it would save little latency.
	forwardInterval time.Duration
}

func (m *Machine) refreshDistance() {
	var roundTrips []time.Duration
	for name, p := range m.peers {
		if m.isReachable(name) {
			roundTrips = append(roundTrips, p.minRoundTrip)
		}
	}
	if slices.Sort(roundTrips); len(roundTrips) > 0 {
		m.distance = roundTrips[len(roundTrips)/2]
	}
}

func (m *Machine) getNextRoundTime() time.Time {
	now := m.Environment.Now()
	return now.Add(max(0, m.nextRoundTime.Sub(now)))
}

func (m *Machine) scheduleRound() {
	if m.isRoundScheduled {
		return
	}
	m.isRoundScheduled = true
	m.Environment.After(max(0, m.nextRoundTime.Sub(m.Environment.Now())), m.runRound)
}

func (m *Machine) runRound() {
	m.isRoundScheduled = false
	minInterval := max(m.Limits.BatchInterval, m.forwardInterval/2)
	m.nextRoundTime = policy.ComputeNextRoundTime(m.Environment.Now(), m.nextRoundTime, minInterval, m.stepDuration-m.distance)
	for _, s := range m.shards {
		if t := s.term; t != nil && t.committer.isBatchDue(idleInterval/2) {
			t.committer.mayCutBatch = true
			s.advance()
			t.committer.mayCutBatch = false
		}
	}
}

// cutBatchInRound cuts a batch if a round is running, and otherwise asks for one if needed.
// An idle shard joins a round early, which saves it one of its own. A full batch waits for none,
// so the length of the rounds does not limit the throughput.
func (c *committer) cutBatchInRound() {
	for c.err == nil && (c.mayCutBatch || c.queueBytes >= c.machine.Limits.BatchBytes) && c.isBatchDue(idleInterval/2) && c.advanceGapCheck(c.head) {
		c.mayCutBatch = false
		c.cutBatch()
	}
	if !c.machine.isRoundScheduled && c.isBatchDue(idleInterval) {
		c.machine.scheduleRound()
	}
}

func (c *committer) isBatchDue(maxIdleDuration time.Duration) bool {
	if c.window == nil || c.isFlushing || c.unpublishedBytes > c.machine.Limits.UnpublishedBytes {
		return false
	}
	if c.hasDueRequest() {
		oldest := len(c.batches) - c.machine.Limits.PipelineDepth
		return oldest < c.publishedCount || c.replicator.isDurable(c.batches[oldest].head)
	}
	if c.publishedCount < len(c.batches) {
		return false
	}
	idleDuration := c.env.Now().Sub(c.lastBatchTime)
	isIdleBatchDue := idleDuration >= maxIdleDuration && (!c.mode.NeedsPut() || idleDuration >= protocol.SynchronousIdleInterval || c.hasUnrecordedChange())
	return isIdleBatchDue || c.renewal != nil || c.isMembershipChangeDue() || c.isModeTransient()
}

// hasUnrecordedChange reports whether an empty batch would change more than timestamps. The mode must need a PUT.
func (c *committer) hasUnrecordedChange() bool {
	return c.head.CommittedLifecycle != c.head.Lifecycle || c.selectSettings() != c.head.Settings || c.ring.writer.IsCompletionUnrecorded() ||
		c.lifecycle == protocol.Active && c.clock.isAgreed && c.isPastFreezeTime(ct.NewTimestamp(c.clock.agreedTime)) ||
		!slices.Equal(c.listJoiningMembers(c.head.Membership), c.head.JoiningMembers)
}

// recordStepDuration follows a batch's publication. It bounds each sample, so that a single stall changes the mean little.
func (m *Machine) recordStepDuration(times BatchTimes) {
	const window = 16
	slowest := max(times.Durable.Sub(times.Dequeued), times.Committed.Sub(times.Mirrored), m.Environment.Now().Sub(times.Committed))
	m.stepDuration += (min(slowest, 2*m.stepDuration+pollInterval) - m.stepDuration) / window
}
