package machine

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// checkForRollback refuses a tail that may lack something acknowledged. Within the
// fault model every check passes; none can make a takeover skip a step.
func (t *takeover) checkForRollback(reports protocol.Reports, adopted protocol.Head) error {
	for _, report := range reports {
		t.observeRestriction(report)
	}
	if err := t.checkForFork(); err != nil {
		return err
	}
	// While the lock holds the genesis head, nothing was ever committed.
	committed := reports.FindLatestCommittedHead(t.record.Head)
	isNew := committed.Epoch.Counter == 0 && (adopted.Size == 0 || !committed.IsCreated() && adopted.CommittedSize == 0)
	if stored := reports.FindLatestTail(protocol.Head{}); !isNew && (committed.IsAfter(stored) || !stored.Covers(committed.TreeHead)) {
		return newRollbackError(reports, adopted, fmt.Sprintf("no member's tail extends the lock's tree of size %d", committed.Size))
	}
	for _, report := range reports {
		if report.Checkpoint.Note == nil || adopted.Covers(report.Checkpoint.TreeHead) {
			continue
		}
		if checkpoint, err := t.signer.VerifyCheckpoint(report.Checkpoint.Note); err == nil && !adopted.Covers(checkpoint.TreeHead) {
			return t.haltUntilCovered(reports, adopted, checkpoint.TreeHead, fmt.Sprintf("%s holds a checkpoint of size %d that is ahead of every tail", report.Member, checkpoint.Size))
		}
	}
	if required := t.restriction.RequiredHead; !adopted.Covers(required) && !adopted.IsPinned() {
		evidence := fmt.Sprintf("an operator or outside evidence has a checkpoint of size %d or more, with timestamp %d, that is ahead of every tail",
			required.Size, required.Timestamp)
		if t.record.RequiredHead != required { // The claim of a renewal carries no restriction.
			return t.haltUntilCovered(reports, adopted, required, evidence)
		}
		return newRollbackError(reports, adopted, evidence)
	}
	if !adopted.Membership.HasMajority(reports.IsTrusted) {
		return t.checkColdStart(reports, adopted, isNew)
	}
	if err := checkObservedCommit(reports, adopted, t.machine.Name, t.minTailSize); err != nil {
		return err
	}
	if adopted.Generation != t.record.Head.Generation || adopted.IsGenerationInterrupted {
		return t.checkOutsideEvidence(reports, adopted) // This takeover completes a cold start.
	}
	return t.awaitGapCheck(adopted) // The lock holds only granted generations, so an ordinary failover does not wait for the mirror.
}

// checkColdStart applies when no running majority remembers the log, so that the disks are the only source.
func (t *takeover) checkColdStart(reports protocol.Reports, adopted protocol.Head, isNew bool) error {
	isIntact := func(member topology.NodeName) bool {
		report := reports.Get(member)
		hasLostTail := (!report.Head.Exists() || reports.IsRolledBack(member)) && !slices.Contains(adopted.JoiningMembers, member)
		// The lock may have been restored to the creation, so only an operator starts a new shard on copied disks.
		isExempt := isNew && (!report.Suspect || t.cause == CauseCreation || t.isRecoveringByOperator())
		return reports.Contains(member) && (isExempt || !report.Suspect && !hasLostTail)
	}
	if !adopted.Membership.IntersectsEveryMajority(isIntact) {
		return newRollbackError(reports, adopted, "a majority of the write set has a copied, damaged, rolled back, empty or missing data directory")
	}
	// Only a majority may commit, also for an operator: the absent members would not know of a successor.
	if !adopted.Membership.HasMajority(reports.Contains) {
		return fmt.Errorf("%w: %w", ErrHalted, newQuorumError(adopted.Membership, reports.Contains))
	}
	// A node that asks whether the shard exists relies on every first member's promise.
	if members := adopted.Membership.Members(); adopted.Epoch.Counter == 0 && members.Count(reports.Contains) < len(members) {
		return fmt.Errorf("%w: its creation was interrupted, and needs all of %v; start the missing ones, with an empty data directory if necessary", ErrHalted, members)
	}
	return t.checkOutsideEvidence(reports, adopted)
}

func newRollbackError(reports protocol.Reports, adopted protocol.Head, evidence string) error {
	return fmt.Errorf("%w: %s. Members: %s. Bring back the members' latest data directories, then run `tilelog recover`",
		ErrHalted, evidence, describeMembers(reports, adopted.Membership))
}

// haltUntilCovered stores signed, with a new epoch, so that its source need not answer again.
func (t *takeover) haltUntilCovered(reports protocol.Reports, adopted protocol.Head, signed ct.TreeHead, evidence string) error {
	t.restriction = t.restriction.Merge(protocol.Restriction{RequiredHead: signed})
	t.replicateRestriction()
	return errors.Join(newRollbackError(reports, adopted, evidence), t.claimEpoch())
}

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

func describeMembers(reports protocol.Reports, membership protocol.Membership) string {
	var descriptions []string
	for _, member := range membership.Members() {
		descriptions = append(descriptions, reports.DescribeMember(member))
	}
	return strings.Join(descriptions, "; ")
}
