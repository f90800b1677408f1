package machine

import (
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
)

const (
	// joinDelay lets members that start together share one renewal.
	joinDelay = 300 * time.Millisecond
	// appendStallTimeout is how long a renewal waits for a batch to become durable without the new boots.
	appendStallTimeout = 500 * time.Millisecond
)

// renewal is the next epoch of a serving term, which a member's new boot or another mirror mode needs.
// See journal/member-return.md.
//
//  1. The term learns the boot IDs, and its next commit also claims the epoch.
//  2. It then cuts no batch, and waits until its last one is durable.
//  3. The next term fences and continues as in any takeover. Meanwhile its predecessor
//     commits and publishes the remaining batches, which every fenced quorum reports. Those that the
//     ring has not confirmed wait for the next term's first commit.
type renewal struct {
	epoch     protocol.Epoch
	followers []*follower
}

// isUnbound reports whether member answers polls with a boot ID that the term cannot write to.
func (t *term) isUnbound(member topology.NodeName) bool {
	return t.machine.isReachable(member) && !t.machine.includesCurrentBoot(t.replicator.followers, member)
}

// includesCurrentBoot reports whether member answers polls with the boot ID that it has in followers.
func (m *Machine) includesCurrentBoot(followers []*follower, member topology.NodeName) bool {
	return m.isReachable(member) && slices.ContainsFunc(followers, func(f *follower) bool { return f.name == member && f.bootID == m.peers[member].bootID })
}

func (t *term) hasUnboundMember() bool {
	return slices.ContainsFunc(t.head.Membership.Current, t.isUnbound) || slices.ContainsFunc(t.head.Membership.Next, t.isUnbound) ||
		slices.ContainsFunc(t.plan.writeSet, t.isUnbound)
}

// canAppend reports whether a majority accepts the term's batches, and could follow its renewal.
func (t *term) canAppend() bool {
	isStalled := !t.replicator.isDurable(t.head) && t.env.Now().Sub(t.committer.lastBatchTime) >= t.machine.extendTimeout(appendStallTimeout)
	return !isStalled && t.head.Membership.HasMajority(func(member topology.NodeName) bool {
		return t.machine.includesCurrentBoot(t.replicator.followers, member) && (t.renewal == nil || t.machine.includesCurrentBoot(t.renewal.followers, member))
	})
}

// advanceRenewal takes the next step of a renewal. A term that cannot append leaves all steps to the next one.
func (s *shard) advanceRenewal() {
	t := s.term
	if err := s.checkQuorumAvailable(t.head.Membership); err != nil {
		s.setProblem(err)
		if t.renewal != nil {
			t.fail(err) // Members would ignore suspicions about an epoch that only the lock knows.
		}
		return
	}
	switch {
	case !t.canAppend():
		// The next epoch must exceed one that a pending swap may claim.
		if t.renewal == nil || len(t.committer.swaps) == 0 {
			s.succeedTerm(t, CauseNewMemberBoot)
		}
	case t.renewal == nil:
		if s.env.Now().Sub(t.unboundTime) >= t.computeRenewalDelay() {
			t.renewal = &renewal{followers: t.newRenewalFollowers(), epoch: s.newEpoch()}
		}
	case t.record.Epoch == t.renewal.epoch:
		if t.committer.isFlushing = true; t.replicator.isDurable(t.head) && t.ring.isIdle() {
			s.startRenewedTerm()
		}
	}
}

func (t *term) newRenewalFollowers() []*follower {
	return t.machine.newFollowers(t.head.Membership.Members().Union(t.plan.writeSet))
}

// startRenewedTerm keeps the present term open, as the predecessor.
func (s *shard) startRenewedTerm() {
	t, cause := s.term, CauseNewMemberBoot
	if !t.hasUnboundMember() && t.isModeChangeDue() {
		cause = CauseModeChange
	}
	s.term = nil
	s.succeedTerm(t, cause)
	s.term.predecessor, s.term.epoch, s.term.replicator.followers = t, t.renewal.epoch, t.renewal.followers
	if s.term.takeover.isEnteringMode = t.isEntryDue(); t.isEntryDue() {
		s.term.takeover.inheritEntrySearch(s.entry.search)
	}
	if t.committer.mode.NeedsPut() {
		state, _ := t.ring.writer.GetState()
		s.term.takeover.ringState, s.term.takeover.hasSearched = &state, true
	}
	t.ring.recordConfirmation()
	t.ring.closeWriter()
}

func (t *term) computeRenewalDelay() time.Duration {
	if members := t.head.Membership.Current; members.Count(t.machine.isReachable) < len(members) {
		return joinDelay
	}
	return 0
}

// advancePredecessor publishes the last batches of the renewed term, and then closes it.
func (t *term) advancePredecessor() {
	p := t.predecessor
	p.committer.finishDurableBatches()
	if p.record.Head.IsAfter(t.record.Head) {
		t.record = p.record
	}
	if p.err != nil {
		t.fail(p.err)
	} else if p.committer.publishedCount == len(p.committer.batches) || t.published.Exists() {
		// The term may publish first. Its tree then extends all batches of p, unless it has adopted another tail.
		if t.published.Exists() && t.adopted.Epoch == p.epoch && t.adopted.TreeHead == p.head.TreeHead {
			for _, b := range p.committer.batches[p.committer.publishedCount:] {
				b.answerRequests()
			}
		}
		t.predecessor = nil
		p.close(errSuperseded)
	}
}

// getClaimedEpoch returns the epoch that the term's commits write to the lock.
func (t *term) getClaimedEpoch() protocol.Epoch {
	if t.renewal != nil {
		return t.renewal.epoch
	}
	return t.epoch
}

// canHandOver is false during a renewal, because a successor yields to an epoch that only the lock knows.
func (s *shard) canHandOver() bool {
	return s.isServing() && s.term.renewal == nil && s.term.handover == nil
}
