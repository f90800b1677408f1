package machine

import (
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
)

// selectMembership returns the membership of the next batch. A write set changes
// in three steps, while commits continue:
//
//  1. The new members follow the log without counting in any quorum.
//  2. Once all of them have caught up, heads name both sets and need both majorities.
//  3. Once such a head is published, heads name only the new set.
//
// Every majority of the old set then holds a head that leads to the new one.
func (t *term) selectMembership() protocol.Membership {
	membership := t.head.Membership
	switch {
	case !t.isMembershipChangeDue():
		return membership
	case membership.Next == nil:
		return protocol.Membership{Current: membership.Current, Next: t.plan.writeSet}
	default:
		t.logger.Info("changing the write set", "from", membership.Current, "to", membership.Next)
		return protocol.Membership{Current: membership.Next}
	}
}

func (t *term) isMembershipChangeDue() bool {
	// maxLagMilliseconds bounds the delay that a new member adds to the first joint commit.
	const maxLagMilliseconds = 200
	membership, published := t.head.Membership, t.published.Membership
	if !slices.Equal(membership.Current, published.Current) || !slices.Equal(membership.Next, published.Next) {
		return false
	}
	if membership.Next != nil {
		return true
	}
	next := t.plan.writeSet
	if !slices.Equal(t.plan.origin, membership.Current) || slices.Equal(next, membership.Current) {
		return false
	}
	hasCaughtUp := func(member topology.NodeName) bool {
		f := t.findFollower(member)
		return f != nil && f.acceptedTimestamp+maxLagMilliseconds >= t.published.Timestamp && t.machine.isReachable(member)
	}
	// A change that adds working members does not wait for a failed one that stays.
	addedCount := next.Count(hasCaughtUp) - membership.Current.Count(hasCaughtUp)
	// A replacement does not wait for a working one that stays, and is only slow.
	isReplacement := addedCount == 0 && len(next) == len(membership.Current)
	return next.Count(func(member topology.NodeName) bool {
		isExempt := addedCount > 0 || isReplacement && t.machine.isReachable(member) && !t.isStalled(member)
		return hasCaughtUp(member) || isExempt && slices.Contains(membership.Current, member)
	}) == len(next)
}

// dropFormerMembers stops replicating to the followers that no batch needs, once
// they know that they have left or are unreachable.
func (t *term) dropFormerMembers() {
	if !t.hasTakenOver || t.published.Membership.Next != nil || t.head.Membership.Next != nil {
		return
	}
	t.followers = slices.DeleteFunc(t.followers, func(f *follower) bool {
		return !slices.Contains(t.head.Membership.Current, f.name) && !slices.Contains(t.plan.writeSet, f.name) &&
			(t.hasAccepted(t.published)(f.name) || !t.machine.isReachable(f.name))
	})
}
