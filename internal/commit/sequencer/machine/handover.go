package machine

import (
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/sequencer/policy"
)

// reviewTerm ends or renews the term according to the polls.
func (s *shard) reviewTerm() {
	t := s.term
	t.committer.isFlushing = false
	switch {
	case t.err != nil:
	case t.epoch.Counter != 0 && s.latestEpoch.Counter > t.epoch.Counter:
		t.fail(fmt.Errorf("%w: a member has promised epoch %v", errSuperseded, s.latestEpoch))
	case t.takeover.hasLostAdoptedTail():
		s.succeedTerm(t, t.cause) // Adopting another tail needs a new epoch.
	case !s.isServing():
	case t.handover != nil:
		s.advanceHandover()
	case t.renewal != nil:
		s.advanceRenewal()
	default:
		if t.unboundTime = updateStartTime(t.unboundTime, s.env.Now(), t.hasUnboundMember() || t.isModeChangeDue()); !t.unboundTime.IsZero() {
			s.advanceRenewal()
		} else {
			s.setProblem(nil)
		}
	}
}

// reviewPlacement carries out the policy's handovers. All shards see the same snapshot
// of this node, so they move together.
func (m *Machine) reviewPlacement() {
	status := m.ReportNodeStatus()
	for _, s := range m.shards {
		if !s.canHandOver() {
			continue
		}
		own := policy.Sequencer{
			Name: m.Name, ShardCount: max(1, status.ShardCount), IsPinned: s.term.isPinned, IsLeaving: m.isResigning || s.plan.isDraining,
			HasBrokenLink: s.term.hasBrokenLink(), IsSlow: status.IsSlow, HasWrongClock: status.HasWrongClock && m.isKnownAsImpaired(m.Name),
			HasSilentWriteLinks: s.term.hasSilentWriteLinks(), TermAge: m.Environment.Now().Sub(s.term.startTime),
		}
		if handover := policy.SelectHandover(own, s.rankStandbys()); handover.Successor != "" {
			s.handOver(handover, false)
		}
	}
}

// hasBrokenLink reports whether a member has failed this term's polls for longer
// than the table takes to mark a node as down. Failures while it was down do not count:
// the table may learn of its return before this node reconnects.
func (t *term) hasBrokenLink() bool {
	return slices.ContainsFunc(t.plan.suspects, func(name topology.NodeName) bool {
		duration, _ := t.machine.getFailureDuration(name)
		duration = min(duration, t.env.Now().Sub(t.startTime), t.env.Now().Sub(t.machine.peers[name].downTime))
		return duration > policy.BrokenLinkTimeout && slices.Contains(t.head.Membership.Current, name)
	})
}

// rankStandbys returns the standbys in the order in which they succeed the sequencer.
func (s *shard) rankStandbys() []policy.Standby {
	m, standbys := s.machine, make([]policy.Standby, len(s.plan.standbys))
	for i, name := range s.plan.standbys {
		report, _ := s.getReport(name)
		status := m.statuses[name]
		if name == m.Name {
			status.MajorityDistance = m.majorityDistance
		}
		standbys[i] = policy.Standby{
			Name: name, ShardCount: status.ShardCount, IsImpaired: m.isKnownAsImpaired(name), MajorityDistance: status.MajorityDistance,
			IsAvailable:   i < s.plan.healthyStandbyCount && !s.isMissingOn(name) && !m.isSilent(name, standbyStagger) && (m.isReachable(name) || !status.isFailing),
			HasBrokenLink: slices.ContainsFunc(status.UnreachableMembers, func(member topology.NodeName) bool { return slices.Contains(s.plan.suspects, member) }),
			HoldsTail:     report.Recovered && slices.Contains(s.latestHead.Membership.Current, name),
			// A node that has just started has not compared its clock yet.
			HasReported: status.queryTime.After(s.epochTime) && status.Uptime > pollTimeout,
		}
	}
	policy.RankStandbys(standbys)
	return standbys
}

// listPrecedingStandbys returns the standbys whose takeover this one waits for. No standby waits
// for the former sequencer, so its own position need not be the agreed one.
func (s *shard) listPrecedingStandbys() []topology.NodeName {
	order := s.plan.standbys
	if s.latestEpoch.Owner != s.machine.Name {
		order = nil
		for _, standby := range s.rankStandbys() {
			order = append(order, standby.Name)
		}
	}
	return order[:slices.Index(order, s.machine.Name)]
}

// pendingHandover waits until no PUT of the term is in flight. One that landed later would end the successor's term.
type pendingHandover struct {
	policy.Handover
	isPinned bool
	deadline time.Time
}

func (s *shard) handOver(h policy.Handover, isPinned bool) {
	s.term.handover = &pendingHandover{h, isPinned, s.env.Now().Add(silenceTimeout)}
	s.advanceHandover()
}

func (s *shard) advanceHandover() {
	t := s.term
	if t.committer.isFlushing = true; t.ring.isIdle() || s.env.Now().After(t.handover.deadline) {
		s.requestTakeover(t.handover.Handover, t.handover.isPinned)
	}
}

// requestTakeover stops committing at once, so that the successor's compare-and-swap does
// not compete with this node's. If the request is lost, the heartbeats have
// stopped and a standby takes over.
func (s *shard) requestTakeover(h policy.Handover, isPinned bool) {
	s.logger.Info("handing the shard over", "successor", h.Successor, "reason", h.Reason)
	s.successor, s.nextAttemptTime = h.Successor, s.env.Now().Add(heartbeatTimeout)
	s.env.RequestTakeover(h.Successor, s.signer.Name, s.latestEpoch, isPinned, heartbeatTimeout, func(err error) {
		s.successor = ""
		if err != nil {
			s.logger.Warn("handover is not confirmed", "successor", h.Successor, "error", err)
		}
	})
	s.endTerm(ErrNotSequencer)
}
