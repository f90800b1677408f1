package machine

import (
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// listAcceptedTimestamps returns the value of Head.AcceptedTimestamps.
func (c *committer) listAcceptedTimestamps(writeSet protocol.WriteSet) []ct.Timestamp {
	timestamps := make([]ct.Timestamp, len(writeSet))
	for i, member := range writeSet {
		if f := c.replicator.findFollower(member); f != nil {
			timestamps[i] = f.acceptedTimestamp
		}
	}
	return timestamps
}

// listJoiningMembers returns the value of Head.JoiningMembers for the head after c.head.
func (c *committer) listJoiningMembers(membership protocol.Membership) protocol.WriteSet {
	if c.head.Epoch.Counter == 0 {
		return membership.Current
	}
	return slices.DeleteFunc(membership.Members(), func(member topology.NodeName) bool {
		f := c.replicator.findFollower(member)
		hasJoined := !slices.Contains(c.head.JoiningMembers, member) || f != nil && f.acceptedTimestamp > c.lastJointTimestamp
		return hasJoined && slices.Contains(c.head.Membership.Current, member)
	})
}
