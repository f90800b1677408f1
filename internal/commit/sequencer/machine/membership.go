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
func (c *committer) selectMembership() protocol.Membership {
	membership := c.head.Membership
	switch {
	case !c.isMembershipChangeDue():
		return membership
	case membership.Next == nil:
		return protocol.Membership{Current: membership.Current, Next: c.plan.writeSet}
	default:
		c.logger.Info("changing the write set", "from", membership.Current, "to", membership.Next)
		return protocol.Membership{Current: membership.Next}
	}
}

func (c *committer) isMembershipChangeDue() bool {
	// maxLagMilliseconds bounds the delay that a new member adds to the first joint commit.
	const maxLagMilliseconds = 200
	membership, published := c.head.Membership, c.published.Membership
	if !slices.Equal(membership.Current, published.Current) || !slices.Equal(membership.Next, published.Next) {
		return false
	}
	if membership.Next != nil {
		return true
	}
	next := c.plan.writeSet
	if !slices.Equal(c.plan.origin, membership.Current) || slices.Equal(next, membership.Current) {
		return false
	}
	hasCaughtUp := func(member topology.NodeName) bool {
		f := c.replicator.findFollower(member)
		return f != nil && f.acceptedTimestamp+maxLagMilliseconds >= c.published.Timestamp && c.machine.isReachable(member)
	}
	// A change that adds working members does not wait for a failed one that stays.
	addedCount := next.Count(hasCaughtUp) - membership.Current.Count(hasCaughtUp)
	// A replacement does not wait for a working one that stays, and is only slow.
	isReplacement := addedCount == 0 && len(next) == len(membership.Current)
	return next.Count(func(member topology.NodeName) bool {
		isExempt := addedCount > 0 || isReplacement && c.machine.isReachable(member) && !c.isStalled(member)
		return hasCaughtUp(member) || isExempt && slices.Contains(membership.Current, member)
	}) == len(next)
}

// dropFormerMembers stops replicating to the followers that no batch needs, once
// they know that they have left or are unreachable.
func (r *replicator) dropFormerMembers() {
	if !r.takeover.hasTakenOver || r.published.Membership.Next != nil || r.head.Membership.Next != nil {
		return
	}
	r.followers = slices.DeleteFunc(r.followers, func(f *follower) bool {
		return !slices.Contains(r.head.Membership.Current, f.name) && !slices.Contains(r.plan.writeSet, f.name) &&
			(r.hasAccepted(r.published)(f.name) || !r.machine.isReachable(f.name))
	})
}
