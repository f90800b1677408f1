package verdict

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// MaxContactInterval bounds the time in which a serving sequencer updates a mirror that
// answers, also if its previous request timed out.
const MaxContactInterval = 4 * time.Second

// JudgeTakeover refuses a tail that may lack something acknowledged. Within the
// fault model every check passes; none can make a takeover skip a step.
func JudgeTakeover(f Facts) Verdict {
	if verdict := f.judgeCommittedState(); verdict.Refusal != nil {
		return verdict
	}
	if !f.Adopted.Membership.HasMajority(f.Reports.IsTrusted) {
		if refusal := f.checkDisks(); refusal != nil {
			return Verdict{Refusal: refusal}
		}
		return f.judgeOutsideEvidence()
	}
	if refusal := f.checkObservedCommit(f.Node, f.ObservedCommitSize); refusal != nil {
		return Verdict{Refusal: refusal}
	}
	if f.Adopted.Generation != f.Record.Head.Generation || f.Adopted.IsGenerationInterrupted {
		return f.judgeOutsideEvidence() // This takeover completes a cold start.
	}
	return Verdict{IsFailover: true} // The lock holds only granted generations, so an ordinary failover does not wait for the mirror.
}

// CheckRestriction refuses a shard that has forked.
func CheckRestriction(restriction protocol.Restriction) *Refusal {
	if restriction.ForkReason == "" {
		return nil
	}
	return NewHalt(ReasonFork, "%s", restriction.ForkReason)
}

// isNew reports whether nothing was ever committed, as while the lock holds the genesis head.
func (f Facts) isNew() bool {
	committed := f.Reports.FindLatestCommittedHead(f.Record.Head)
	return committed.Epoch.Counter == 0 && (f.Adopted.Size == 0 || !committed.IsCreated() && f.Adopted.CommittedSize == 0)
}

// judgeCommittedState compares the tails with the lock, the members' checkpoints and the restriction.
func (f Facts) judgeCommittedState() Verdict {
	if refusal := CheckRestriction(f.Restriction); refusal != nil {
		return Verdict{Refusal: refusal}
	}
	committed, stored := f.Reports.FindLatestCommittedHead(f.Record.Head), f.Reports.FindLatestTail(protocol.Head{})
	if !f.isNew() && (committed.IsAfter(stored) || !stored.Covers(committed.TreeHead)) {
		return Verdict{Refusal: f.newRollbackHalt(ReasonLockAhead, "no member's tail extends the lock's tree of size %d", committed.Size)}
	}
	for _, report := range f.Reports {
		if report.Checkpoint.Note == nil || f.Adopted.Covers(report.Checkpoint.TreeHead) {
			continue
		}
		if checkpoint, err := f.Log.VerifyCheckpoint(report.Checkpoint.Note); err == nil && !f.Adopted.Covers(checkpoint.TreeHead) {
			refusal := f.newRollbackHalt(ReasonCheckpointAhead, "%s holds a checkpoint of size %d that is ahead of every tail", report.Member, checkpoint.Size)
			return Verdict{Refusal: refusal, RequiredHead: &checkpoint.TreeHead}
		}
	}
	required := f.Restriction.RequiredHead
	if f.Adopted.Covers(required) || f.Adopted.IsPinned() {
		return Verdict{}
	}
	verdict := Verdict{Refusal: f.newRollbackHalt(ReasonRequiredHeadAhead,
		"an operator or outside evidence has a checkpoint of size %d or more, with timestamp %d, that is ahead of every tail", required.Size, required.Timestamp)}
	if f.Record.RequiredHead != required { // The claim of a renewal carries no restriction.
		verdict.RequiredHead = &required
	}
	return verdict
}

// checkDisks applies when no running majority remembers the log, so that the disks are the only source.
func (f Facts) checkDisks() *Refusal {
	membership, isNew := f.Adopted.Membership, f.isNew()
	isIntact := func(member topology.NodeName) bool {
		report := f.Reports.Get(member)
		hasLostTail := (!report.Head.Exists() || f.Reports.IsRolledBack(member)) && !slices.Contains(f.Adopted.JoiningMembers, member)
		// The lock may have been restored to the creation, so only an operator starts a new shard on copied disks.
		isExempt := isNew && (!report.Suspect || f.IsCreation || f.IsOperatorRecovery)
		return f.Reports.Contains(member) && (isExempt || !report.Suspect && !hasLostTail)
	}
	if !membership.IntersectsEveryMajority(isIntact) {
		return f.newRollbackHalt(ReasonStaleMajority, "a majority of the write set has a copied, damaged, rolled back, empty or missing data directory")
	}
	// Only a majority may commit, also for an operator: the absent members would not know of a successor.
	if !membership.HasMajority(f.Reports.Contains) {
		return NewHalt(ReasonNoQuorum, "%v", NewQuorumRefusal(membership, f.Reports.Contains))
	}
	// A node that asks whether the shard exists relies on every first member's promise.
	if members := membership.Members(); f.Adopted.Epoch.Counter == 0 && members.Count(f.Reports.Contains) < len(members) {
		return NewHalt(ReasonCreationInterrupted, "its creation was interrupted, and needs all of %v; start the missing ones, with an empty data directory if necessary", members)
	}
	return nil
}

// judgeOutsideEvidence refuses a cold start on a tail that a standby, a witness or the mirror is ahead
// of. With a mirror, it proposes the next generation.
func (f Facts) judgeOutsideEvidence() Verdict {
	if f.Adopted.IsPinned() {
		return Verdict{} // The shard signs no checkpoint, so it cannot fork.
	}
	if refusal := f.checkFirstMode(); refusal != nil {
		return Verdict{Refusal: refusal}
	}
	if f.Survey == nil {
		return Verdict{MissingFact: SurveyFact}
	}
	if refusal := f.CheckSurvey(f.HasRunningMember(f.Survey.WasSuspended)); refusal != nil {
		return Verdict{Refusal: refusal}
	}
	if f.Outside == nil {
		return Verdict{MissingFact: OutsideFact}
	}
	if conflict := f.Outside.CheckCoveredBy(f.Adopted); conflict != nil {
		signed := f.Outside.Head
		if signed.Root == (ct.Hash{}) {
			signed.Size = 0 // A witness's size is unsigned, so it must not restrict the shard permanently.
		}
		return Verdict{Refusal: f.newRollbackHalt(ReasonEvidenceAhead, "%v", conflict), RequiredHead: &signed}
	}
	if conflict := f.Outside.CheckGeneration(f.Adopted); conflict != nil {
		return Verdict{Refusal: f.newRollbackHalt(ReasonGenerationSuperseded, "%v", conflict)}
	}
	if conflict := f.Outside.checkDirectories(f.Reports); conflict != nil {
		return Verdict{Refusal: f.newRollbackHalt(ReasonCopiedDirectories, "%v", conflict)}
	}
	for _, node := range slices.Sorted(maps.Keys(f.Survey.ObservedCommitSizes)) {
		if refusal := f.checkObservedCommit(node, f.Survey.ObservedCommitSizes[node]); refusal != nil {
			return Verdict{Refusal: refusal}
		}
	}
	if refusal := f.Outside.checkAnswered(f.Adopted.TreeHead); refusal != nil || f.Outside.Mirror == nil {
		return Verdict{Refusal: refusal}
	}
	if refusal := f.Outside.Mirror.CheckCurrent(f.Adopted); refusal != nil && !f.HasRunningMember(f.Outside.WasSuspended) && !f.IsOperatorRecovery {
		return Verdict{Refusal: refusal}
	}
	if f.IsRingOpen {
		return Verdict{}
	}
	return Verdict{Proposal: f.proposeGeneration(*f.Outside.Mirror)}
}

func (f Facts) proposeGeneration(mirror MirrorEvidence) *Proposal {
	adopted := f.Adopted
	number := max(mirror.Generation.Number, adopted.Generation.Number) + 1
	proposal := &Proposal{Generation: protocol.Generation{Number: number, ParentTimestamp: adopted.Timestamp}}
	if adopted.Generation.Number > mirror.Generation.Number && adopted.Generation != f.Record.Head.Generation {
		proposal.Interrupted = adopted.Generation
	}
	// These disks are from an outage of the mirror. If they are a copy, the original
	// must get the time to update the mirror, which then refuses the claim.
	if mirror.Signed.Timestamp != 0 && adopted.Timestamp.Time().Sub(mirror.Signed.Timestamp.Time()) > MaxContactInterval {
		proposal.Delay = MaxContactInterval
	}
	return proposal
}

// checkObservedCommit refuses a tail that lacks entries which observer has seen committed. Its memory
// outlasts a rollback of the members and the lock. A pinned shard may be a rebuilt one, and signs nothing.
func (f Facts) checkObservedCommit(observer topology.NodeName, committedSize ct.TreeSize) *Refusal {
	if f.Adopted.Size >= committedSize || f.Adopted.IsPinned() {
		return nil
	}
	return f.newRollbackHalt(ReasonObservedCommitAhead, "node %s has seen a commit of size %d that is ahead of every tail", observer, committedSize)
}

func (f Facts) newRollbackHalt(reason Reason, format string, arguments ...any) *Refusal {
	var descriptions []string
	for _, member := range f.Adopted.Membership.Members() {
		descriptions = append(descriptions, f.Reports.DescribeMember(member))
	}
	return NewHalt(reason, "%s. Members: %s. Bring back the members' latest data directories, then run `tilelog recover`",
		fmt.Sprintf(format, arguments...), strings.Join(descriptions, "; "))
}

// NewQuorumRefusal names the members whose answer a takeover of membership awaits.
func NewQuorumRefusal(membership protocol.Membership, hasAnswered func(topology.NodeName) bool) *Refusal {
	advice := "run `tilelog recover`"
	if !membership.HasMajority(hasAnswered) {
		advice = "start a node with its name and an empty data directory"
	}
	return NewRefusal(ReasonNoQuorum, "waiting for %v: no majority of the write set %v has kept running, so every member must answer; "+
		"if one is permanently lost, %s", slices.DeleteFunc(membership.Members(), hasAnswered), membership.Members(), advice)
}
