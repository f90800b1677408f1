package machine

import (
	"errors"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/sequencer/policy"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
)

const (
	// A member counts the sequencer as missing at a heartbeat age of one poll more than silenceTimeout. That is one poll less if the
	// sequencer's node has not answered the standby's own poll for silenceTimeout, and crashTimeout once those polls
	// fail, as they do at once after a crash. Stronger evidence of a failure permits a shorter
	// timeout; lower values would replace working sequencers on busy nodes.
	// See journal/failure-detection.md.
	silenceTimeout = 400 * time.Millisecond
	crashTimeout   = 250 * time.Millisecond
	// heartbeatTimeout is the time by which every standby has noticed a silence, or the end of one.
	heartbeatTimeout = 700 * time.Millisecond
	// standbyStagger separates the attempts of consecutive standbys.
	standbyStagger = 150 * time.Millisecond
	// While the lock does not answer, a sequencer sends heartbeats for lockStallFactor times the latency of its last swap, within these bounds.
	minLockStallTimeout, maxLockStallTimeout = 150 * time.Millisecond, 800 * time.Millisecond
	lockStallFactor                          = 3
	// lockRecoveryTimeout is how long it has to resume them after a stall that the standby has seen too.
	lockRecoveryTimeout = 400 * time.Millisecond
)

// isLeading reports whether this node has fenced a quorum and can reach the lock.
func (s *shard) isLeading() bool {
	return s.term != nil && s.term.replicator.bindings != nil && !s.term.committer.isLockStalled()
}

// isLockStalled is false for a slow lock that keeps answering.
func (c *committer) isLockStalled() bool {
	if len(c.swaps) == 0 {
		return c.predecessor != nil && c.predecessor.committer.isLockStalled()
	}
	now := c.env.Now()
	timeout := min(max(minLockStallTimeout, lockStallFactor*c.machine.swapDuration), maxLockStallTimeout)
	return min(now.Sub(c.swaps[0].startTime), now.Sub(c.swapTime)) > c.machine.extendTimeout(timeout)
}

// isIsolated reports whether this node has a term that no majority of the members answers.
func (s *shard) isIsolated() bool {
	return s.term != nil && s.latestHead.Exists() && !s.latestHead.Membership.HasMajority(func(member topology.NodeName) bool { return !s.machine.isSilent(member, silenceTimeout) })
}

// encodeHeartbeat returns the term's epoch, or nil unless isLeading. After an early fence,
// heartbeats wait for the lock's answer, because another standby may reach the lock.
func (s *shard) encodeHeartbeat() *protocolpb.Epoch {
	if !s.isLeading() || !s.term.record.Exists() && s.term.takeover.recovery == nil && !s.term.takeover.hasLockAnswered {
		return nil
	}
	return s.term.epoch.Encode()
}

// encodeSuspicion returns the latest epoch if its owner does not answer this node, or
// nil. A sequencer that accepts no connections can still send heartbeats.
func (s *shard) encodeSuspicion() *protocolpb.Epoch {
	if s.getOwnerSilence() <= s.machine.extendTimeout(heartbeatTimeout) {
		return nil
	}
	return s.latestEpoch.Encode()
}

// getOwnerSilence returns for how long the latest epoch's owner has not answered this node.
func (s *shard) getOwnerSilence() time.Duration {
	if p := s.machine.peers[s.latestEpoch.Owner]; p != nil && s.isOwnerPolled() {
		return p.silenceDuration
	}
	return s.machine.statuses[s.latestEpoch.Owner].silenceDuration
}

func (s *shard) isOwnerPolled() bool {
	return slices.Contains(s.latestHead.Membership.Current, s.latestEpoch.Owner)
}

// countRequiredSuspicions returns a majority of the nodes that can run the shard. Of two, the standby
// suffices. The fault may then be in their link, so it waits before it replaces an owner that it has never reached.
func (s *shard) countRequiredSuspicions() int {
	if s.encodeSuspicion() == nil {
		return len(s.plan.standbys)/2 + 1 // The suspicions may be those of down nodes that are returning.
	}
	nodes := protocol.WriteSet{s.machine.Name}.Union(protocol.WriteSet{s.latestEpoch.Owner}).Union(s.plan.standbys[:s.plan.healthyStandbyCount])
	nodeCount, epochAge := len(nodes)-nodes.Count(s.isMissingOn), s.env.Now().Sub(s.epochTime)
	if nodeCount == 2 && epochAge > min(s.getOwnerSilence(), policy.BrokenLinkTimeout) {
		return 1
	}
	return nodeCount/2 + 1
}

func (s *shard) isStandby() bool {
	return !s.machine.isResigning && slices.Contains(s.plan.standbys, s.machine.Name)
}

// watchSequencer starts a takeover once a majority of the write set misses the
// heartbeats and the standbys ahead of this one have had their turn.
func (s *shard) watchSequencer() {
	if !s.isStandby() || s.latestHead.Lifecycle == protocol.Importing {
		s.setProblem(nil)
		return
	}
	now := s.env.Now()
	if !s.isSequencerMissing() {
		s.presenceTime = now
		if s.problem != "" && s.hasWorkingSequencer() && (!s.hasFailedClaim || s.hint.Head.Epoch == s.latestEpoch) {
			s.setProblem(nil)
		}
		return
	}
	if err := s.checkQuorumAvailable(s.latestHead.Membership); err != nil {
		s.setProblem(err)
		// After a cold start, each shard goes to its first standby.
		s.nextAttemptTime = now.Add(time.Duration(slices.Index(s.plan.standbys, s.machine.Name)) * standbyStagger)
	} else if !now.Before(s.nextAttemptTime) && !s.isHaltRetryDelayed() && s.hasStaggerElapsed() {
		s.startTerm(CauseMissingHeartbeat, nil)
	}
}

// hasStaggerElapsed also needs a report from after the stagger, because an earlier one may miss another standby's fence.
func (s *shard) hasStaggerElapsed() bool {
	stagger := s.computeStagger()
	return stagger == 0 || slices.ContainsFunc(s.latestHead.Membership.Members(), func(member topology.NodeName) bool {
		return s.machine.isReachable(member) && s.machine.peers[member].answerTime.Sub(s.presenceTime) >= stagger
	})
}

// computeStagger leaves standbyStagger to each standby ahead of this one that may still take over.
func (s *shard) computeStagger() (stagger time.Duration) {
	for _, name := range s.listPrecedingStandbys() {
		if name != s.latestEpoch.Owner && !s.machine.isSilent(name, standbyStagger) {
			stagger += s.machine.extendTimeout(standbyStagger)
		}
	}
	return stagger
}

func (s *shard) isSequencerMissing() bool {
	isOwnerSilent := s.machine.isSilent(s.latestEpoch.Owner, silenceTimeout)
	// The reports may predate the fence of an epoch that has just appeared.
	if age := s.env.Now().Sub(s.epochTime); age < pollInterval || age < s.machine.extendTimeout(crashTimeout) && !isOwnerSilent {
		return false
	}
	// When a partition heals, this side's reports and suspicions still describe the partition.
	// A sequencer that serves the other side gets the usual time to reach this one.
	if slices.ContainsFunc(s.latestHead.Membership.Members(), func(member topology.NodeName) bool {
		return s.isFollowingSequencer(member) && s.env.Now().Sub(s.machine.peers[member].returnTime) < heartbeatTimeout
	}) {
		return false
	}
	timeout := silenceTimeout + pollInterval
	if _, isFailing := s.machine.getFailureDuration(s.latestEpoch.Owner); isFailing || s.latestEpoch.Owner == s.machine.Name {
		timeout = crashTimeout
	} else if isOwnerSilent {
		// A report is up to one poll old, and a node that only sends delivers one more heartbeat.
		timeout = silenceTimeout - pollInterval
	}
	return s.latestHead.Membership.HasMajority(func(member topology.NodeName) bool {
		report, isKnown := s.getReport(member)
		return isKnown && (report.HeartbeatAge > s.machine.extendTimeout(timeout) || report.SuspicionCount > 0 && report.SuspicionCount >= s.countRequiredSuspicions())
	})
}

// canSequencerResume reports whether a stall of the whole lock, such as an election,
// may be the only cause of the missing heartbeats.
func (s *shard) canSequencerResume() bool {
	owner := s.latestEpoch.Owner
	isWorking := owner != s.machine.Name && !s.machine.isSilent(owner, silenceTimeout) && !s.machine.statuses[owner].IsIsolated
	return isWorking && s.env.Now().Sub(s.slowReadTime) < s.machine.extendTimeout(lockRecoveryTimeout)
}

// readLock reads the shard's record, and notes when a stall of the lock ends.
func (s *shard) readLock(callback func([]byte, error)) {
	if s.readStartTime.IsZero() {
		s.readStartTime = s.env.Now()
	}
	s.env.GetRecord(s.signer.ID, callTimeout, func(encoded []byte, err error) {
		if now := s.env.Now(); !s.readStartTime.IsZero() && now.Sub(s.readStartTime) > pollInterval {
			s.slowReadTime = now
		}
		if err == nil {
			s.readStartTime = time.Time{}
		}
		callback(encoded, err)
	})
}

func (s *shard) hasWorkingSequencer() bool {
	return s.latestHead.Membership.HasMajority(s.isFollowingSequencer)
}

// isFollowingSequencer reports whether member has accepted a head from the
// epoch that it follows, and still receives heartbeats.
func (s *shard) isFollowingSequencer(member topology.NodeName) bool {
	report, _ := s.getReport(member)
	return report.Recovered && report.Head.Epoch == report.Promised && report.HeartbeatAge < crashTimeout
}

// checkQuorumAvailable predicts from the polls whether a fence can succeed, so
// that a takeover without a quorum does not supersede one with a quorum.
func (s *shard) checkQuorumAvailable(membership protocol.Membership) error {
	if membership.HasTakeoverQuorum(s.isRecovered, s.hasReport) {
		return nil
	}
	return s.checkRingMayResume(membership)
}

func (s *shard) isRecovered(member topology.NodeName) bool {
	report, _ := s.getReport(member)
	return report.Recovered
}

// recordFailure delays the next takeover after t has failed. A fence counts as a
// heartbeat, so the delay after one leaves the other standbys time to try.
func (s *shard) recordFailure(t *term) {
	delay := crashTimeout
	if t.epoch.Counter != 0 {
		delay = heartbeatTimeout + standbyStagger
	} else if errors.Is(t.err, errSuperseded) {
		delay = retryDelay // isSequencerMissing leaves the other epoch its time.
	}
	s.nextAttemptTime = s.env.Now().Add(delay + time.Duration(s.env.Random()%uint64(delay/2)))
	if verdict.GetReason(t.err) == verdict.ReasonHistoryUnverified && s.wasSuspendedAt(s.latestHead) {
		// Two suspended standbys would otherwise alternate, and exclude one that has kept running.
		s.nextAttemptTime = s.nextAttemptTime.Add(time.Duration(max(0, len(s.plan.standbys)-2)) * (callTimeout + delay))
	} else if count := s.plan.healthyStandbyCount; t.takeover.needsOutsideEvidence && !t.published.Exists() && !errors.Is(t.err, errSuperseded) {
		// So would two whose file or connection to the mirror is at fault.
		turnDuration := min(s.env.Now().Sub(t.startTime), claimTimeout) + delay + time.Duration(count)*standbyStagger
		s.nextAttemptTime = s.nextAttemptTime.Add(time.Duration(max(0, count-2)) * turnDuration)
	}
	if errors.Is(t.err, errSuperseded) {
		s.logger.Info("standing by", "reason", t.err)
	} else if t.cause != CauseCreation && !errors.Is(t.err, errDryRunPassed) && s.latestHead.IsCreated() {
		s.setProblem(t.err)
	}
}

// refreshHint reads the lock while no majority of the last known write set has a
// sequencer, because the write set may have moved, one poll before the sequencer's node counts
// as silent, and after a missed heartbeat, to learn whether the lock is the cause. After a fork, it keeps the reason in the lock.
func (s *shard) refreshHint() {
	const hintInterval = 500 * time.Millisecond
	isOwnerSuspected := s.machine.isSilent(s.latestEpoch.Owner, silenceTimeout-pollInterval) || s.hasMissedHeartbeat()
	isNeeded := s.restriction.ForkReason != "" || s.term == nil && s.isStandby() && (isOwnerSuspected || s.hasFailedClaim || !s.hasWorkingSequencer())
	if !isNeeded && s.term == nil {
		s.readStartTime = time.Time{} // A read that has failed is not repeated.
	}
	if !isNeeded || s.env.Now().Before(s.nextHintTime) {
		return
	}
	s.nextHintTime = s.env.Now().Add(hintInterval)
	s.readLock(s.handleHint)
}

func (s *shard) hasMissedHeartbeat() bool {
	return slices.ContainsFunc(s.latestHead.Membership.Current, func(member topology.NodeName) bool {
		report, _ := s.getReport(member)
		return report.Recovered && report.HeartbeatAge > pollInterval*3/2
	})
}

// isHintCurrent reports whether a takeover can skip its read of the lock.
// Its claim finds any later change.
func (s *shard) isHintCurrent() bool {
	return s.hint.Exists() && s.env.Now().Sub(s.hintTime) < silenceTimeout && s.hint.Epoch == s.latestEpoch &&
		s.hint.Head.Size >= s.latestHead.CommittedSize && s.latestEpoch.Owner != s.machine.Name && !s.canSequencerResume()
}

func (s *shard) handleHint(encoded []byte, _ error) {
	record, err := s.observeRecord(encoded)
	if err != nil {
		s.setProblem(err)
	} else {
		s.hint, s.hintTime = record, s.env.Now()
	}
	// This swap also fails the next commit of a sequencer that knows of no fork.
	if record.Exists() && record.ForkReason == "" && s.restriction.ForkReason != "" {
		record.Restriction = s.restriction
		s.env.SwapRecord(s.signer.ID, [][]byte{encoded}, record.Authenticate(s.signer).Encoded, callTimeout, s.handleHint)
	}
}
