package machine

import (
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/topology"
)

// reviewTerm ends, hands over or renews the term according to the polls.
func (s *shard) reviewTerm() {
	t := s.term
	t.isFlushing = false
	switch {
	case t.err != nil:
	case t.epoch.Counter != 0 && s.latestEpoch.Counter > t.epoch.Counter:
		t.fail(fmt.Errorf("%w: a member has promised epoch %v", errSuperseded, s.latestEpoch))
	case t.hasLostAdoptedTail():
		s.restartTakeover()
	case !s.isServing():
	case (s.machine.isResigning || s.plan.isDraining) && s.findSuccessor() != "":
		s.handOver(s.findSuccessor(), "node is stopping or draining")
	case t.hasBrokenLink() && s.findSuccessor() != "":
		s.handOver(s.findSuccessor(), "a member that is up is unreachable from this node")
	case s.machine.hasPropagated(s.machine.wrongClockTime) && s.findSuccessorWithCorrectClock() != "":
		s.handOver(s.findSuccessorWithCorrectClock(), "node's clock is wrong")
	case t.hasUnboundMember():
		// A new boot can be written to only in a new epoch.
		if err := s.checkQuorumAvailable(t.head.Membership); err != nil {
			s.setProblem(err.Error())
		} else {
			s.renewTerm()
		}
	}
}

// renewTerm first publishes the batches in flight, so that no request is refused. The
// next term inherits what it would otherwise read from the lock and the members.
func (s *shard) renewTerm() {
	const flushTimeout = 300 * time.Millisecond
	t := s.term
	canCommit := t.head.Membership.HasMajority(func(member topology.NodeName) bool { return s.machine.isReachable(member) && !t.isUnbound(member) })
	t.isFlushing = t.publishedCount < len(t.batches) && canCommit && s.env.Now().Sub(t.lastBatchTime) < flushTimeout
	if !t.isFlushing {
		s.startTerm(CauseNewMemberBoot, nil)
		s.term.record, s.term.inheritedHead, s.term.inheritedWindow = t.record, t.head.TreeHead, t.window
		s.term.isPinned = t.isPinned
	}
}

// hasBrokenLink reports whether a member has failed this term's polls for longer
// than the table takes to mark a node as down. Failures while it was down do not count:
// the table may learn of its return before this node reconnects.
func (t *term) hasBrokenLink() bool {
	return slices.ContainsFunc(t.plan.suspects, func(name topology.NodeName) bool {
		duration, _ := t.machine.getFailureDuration(name)
		duration = min(duration, t.env.Now().Sub(t.startTime), t.env.Now().Sub(t.machine.peers[name].downTime))
		return duration > 2*outageTimeout && slices.Contains(t.head.Membership.Current, name)
	})
}

// isUnbound reports whether member answers polls with a boot ID that the term cannot write to.
func (t *term) isUnbound(member topology.NodeName) bool {
	f, p := t.findFollower(member), t.machine.peers[member]
	return p != nil && (f == nil || f.bootID != p.bootID) && t.machine.isReachable(member)
}

func (t *term) hasUnboundMember() bool {
	return slices.ContainsFunc(t.head.Membership.Current, t.isUnbound) || slices.ContainsFunc(t.head.Membership.Next, t.isUnbound) ||
		slices.ContainsFunc(t.plan.writeSet, t.isUnbound)
}

// findSuccessor returns the first other standby that seems to work, or "".
func (s *shard) findSuccessor() topology.NodeName {
	return s.findMatchingSuccessor(func(topology.NodeName) bool { return true })
}

// findSuccessorWithCorrectClock also skips slow standbys, which would hand the shard back.
func (s *shard) findSuccessorWithCorrectClock() topology.NodeName {
	return s.findMatchingSuccessor(func(name topology.NodeName) bool {
		status, _ := s.machine.getNodeStatus(name)
		// A node that has just started has not compared its clock yet.
		return status.Uptime > pollTimeout && !s.machine.isKnownAsImpaired(name)
	})
}

func (s *shard) findMatchingSuccessor(matches func(topology.NodeName) bool) topology.NodeName {
	for _, name := range s.rankStandbys() {
		isHealthy := slices.Contains(s.plan.standbys[:s.plan.healthyStandbyCount], name)
		if isHealthy && name != s.machine.Name && !s.machine.isSilent(name, silenceTimeout) && matches(name) {
			return name
		}
	}
	return ""
}

func (s *shard) handOver(successor topology.NodeName, reason string) {
	s.requestTakeover(successor, reason, false)
}

// requestTakeover stops committing at once, so that the successor's compare-and-swap does
// not compete with this node's. If the request is lost, the heartbeats have
// stopped and a standby takes over.
func (s *shard) requestTakeover(successor topology.NodeName, reason string, isPinned bool) {
	s.logger.Info("handing the shard over", "successor", successor, "reason", reason)
	s.successor, s.nextAttemptTime = successor, s.env.Now().Add(heartbeatTimeout)
	s.env.RequestTakeover(successor, s.signer.Name, s.latestEpoch, isPinned, heartbeatTimeout, func(err error) {
		s.successor = ""
		if err != nil {
			s.logger.Warn("handover is not confirmed", "successor", successor, "error", err)
			if reason == rebalancingReason {
				s.machine.nextMoveTime = s.env.Now().Add(failedMoveDelay)
			}
		}
	})
	s.endTerm(ErrNotSequencer)
}
