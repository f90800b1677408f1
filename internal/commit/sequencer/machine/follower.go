package machine

import (
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// follower is one boot of a member, to which a term replicates. Within a term,
// timestamps identify and order the heads.
type follower struct {
	name   topology.NodeName
	bootID protocol.BootID
	// acceptsBlocks is false for a member that runs a release with WAL format 2.
	acceptsBlocks bool
	// hasRestarted means that a call was answered with another boot ID.
	hasRestarted bool
	// isBound means that it has promised the epoch and holds the term's bindings.
	isBound bool
	// frontier and fencedHead are those of the tail that it reported to a fence.
	frontier   []byte
	fencedHead protocol.Head

	// verifiedSize is the prefix of the term's log that it is known to hold, and
	// nextSize the end of what it has staged beyond that.
	verifiedSize, nextSize ct.TreeSize
	// stagedSize is the end of what it reported to have staged, until a copy resumes there.
	stagedSize ct.TreeSize
	// source supplies the entries that it lacks, and the issuers after issuerCursor.
	source       *follower
	issuerCursor *protocolpb.IssuerCursor
	// hasHadSource lasts until it accepts a head.
	hasHadSource bool
	// hasCopiedMirror lasts as long as the term.
	hasCopiedMirror bool
	// copyStepCount counts its successful pulls.
	copyStepCount int
	// pendingPull is unanswered, or nil. No two in a row are abandoned,
	// because on a slow link each read may delay its source's polls.
	pendingPull      *protocolpb.Pull
	hasAbandonedPull bool

	acceptedTimestamp, checkpointTimestamp, sentCheckpointTimestamp ct.Timestamp
	// epochTimestamp is the ring's last confirmed head before a query that has found it in the term's epoch.
	epochTimestamp, sentEpochTimestamp ct.Timestamp
	// pendingTime is when the first call since its last durable write was sent, or zero.
	pendingTime time.Time
	// mismatchCount counts the appends that it has refused since it last accepted a head.
	mismatchCount int
	// These count the calls in flight. Both are bounded, so a slow follower receives
	// larger appends and never builds a queue.
	replicationCount, publicationCount, epochQueryCount int
	// sentTimestamp is that of the last head sent, or zero if no append may be pipelined after it.
	sentTimestamp ct.Timestamp
}

// newFollowers returns the current boot of each reachable member.
func (m *Machine) newFollowers(members protocol.WriteSet) (followers []*follower) {
	for _, member := range members {
		if m.isReachable(member) {
			followers = append(followers, &follower{name: member, bootID: m.peers[member].bootID, acceptsBlocks: m.peers[member].acceptsBlocks})
		}
	}
	return followers
}

// findFollower returns the named follower, or nil.
func (r *replicator) findFollower(name topology.NodeName) *follower {
	for _, f := range r.followers {
		if f.name == name {
			return f
		}
	}
	return nil
}

func (r *replicator) filterFollowers(predicate func(topology.NodeName) bool) []*follower {
	return slices.DeleteFunc(slices.Clone(r.followers), func(f *follower) bool { return !predicate(f.name) })
}

func (r *replicator) hasAccepted(head protocol.Head) func(topology.NodeName) bool {
	return func(name topology.NodeName) bool {
		f := r.findFollower(name)
		return f != nil && f.acceptedTimestamp >= head.Timestamp
	}
}

func (r *replicator) holdsCheckpoint(head protocol.Head) func(topology.NodeName) bool {
	return func(name topology.NodeName) bool {
		f := r.findFollower(name)
		return f != nil && f.checkpointTimestamp >= head.Timestamp
	}
}

func (r *replicator) isDurable(head protocol.Head) bool {
	return head.Membership.HasMajority(r.hasAccepted(head))
}

// isAcceptedByAll ignores unreachable followers, which later copy from the others.
func (r *replicator) isAcceptedByAll(head protocol.Head) bool {
	return !slices.ContainsFunc(r.followers, func(f *follower) bool {
		return f.acceptedTimestamp < head.Timestamp && r.machine.isReachable(f.name)
	})
}

func (r *replicator) keepsRefusing(name topology.NodeName) bool {
	const maxMismatchCount = 3
	f := r.findFollower(name)
	return f == nil || f.mismatchCount >= maxMismatchCount || !r.machine.isReachable(name)
}
