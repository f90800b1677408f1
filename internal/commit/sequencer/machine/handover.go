package machine

import (
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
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
		s.succeedTerm(t, t.cause) // Adopting another tail needs a new epoch.
	case !s.isServing():
	case t.renewal != nil:
		s.advanceRenewal()
	default:
		t.unboundTime = updateStartTime(t.unboundTime, s.env.Now(), t.hasUnboundMember())
		if successor, reason := s.selectHandover(); successor != "" {
			s.handOver(handover{successor: successor, reason: reason})
		} else if !t.unboundTime.IsZero() {
			s.advanceRenewal()
		}
	}
}

// selectHandover returns the successor and the reason if the node must give the shard up, or an empty name.
func (s *shard) selectHandover() (successor topology.NodeName, reason string) {
	switch {
	case s.machine.isResigning || s.plan.isDraining:
		return s.findSuccessor(), "node is stopping or draining"
	case s.term.hasBrokenLink():
		return s.findSuccessor(), "a member that is up is unreachable from this node"
	case s.machine.hasPropagated(s.machine.wrongClockTime):
		return s.findSuccessorWithCorrectClock(), "node's clock is wrong"
	default:
		return "", ""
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

type handover struct {
	successor topology.NodeName
	reason    string
	isPinned  bool
	// failureDelay suspends rebalancing if the successor does not confirm.
	failureDelay time.Duration
}

// handOver stops committing at once, so that the successor's compare-and-swap does
// not compete with this node's. If the request is lost, the heartbeats have
// stopped and a standby takes over.
func (s *shard) handOver(h handover) {
	s.logger.Info("handing the shard over", "successor", h.successor, "reason", h.reason)
	s.successor, s.nextAttemptTime = h.successor, s.env.Now().Add(heartbeatTimeout)
	s.env.RequestTakeover(h.successor, s.signer.Name, s.latestEpoch, h.isPinned, heartbeatTimeout, func(err error) {
		s.successor = ""
		if err != nil {
			s.logger.Warn("handover is not confirmed", "successor", h.successor, "error", err)
			if h.failureDelay > 0 {
				s.machine.nextMoveTime = s.env.Now().Add(h.failureDelay)
			}
		}
	})
	s.endTerm(ErrNotSequencer)
}
