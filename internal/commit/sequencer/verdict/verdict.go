package verdict

import (
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Facts is what a takeover knows after its second fence.
type Facts struct {
	Log *ct.Log
	// Node runs the takeover, and HasMirror is from its file.
	Node      topology.NodeName
	HasMirror bool
	// ProposesAsynchronous means that this file does not ask for the synchronous mode. The files of SynchronousProposerCount members do.
	ProposesAsynchronous     bool
	SynchronousProposerCount int
	// IsCreation and IsOperatorRecovery identify the command that started the takeover, if any.
	IsCreation, IsOperatorRecovery bool

	Reports protocol.Reports
	// Adopted is the head that the takeover would continue.
	Adopted protocol.Head
	Record  protocol.LockRecord
	// Restriction merges those of Node, Record and Reports.
	Restriction protocol.Restriction
	// ObservedCommitSize is the greatest tree size that Node had seen committed before the fences.
	ObservedCommitSize ct.TreeSize
	// IsRingOpen means that the mirror's ring fences the copies of the cluster, so that no generation is proposed.
	IsRingOpen bool

	// Survey and Outside are nil until a Verdict has asked for them.
	Survey  *Survey
	Outside *OutsideAnswer
}

// HasRunningMember reports whether every majority has a member whose memory rules out a rollback. wasSuspended
// means that all machines may have been restored with their memory to the time of f.Adopted.
func (f Facts) HasRunningMember(wasSuspended bool) bool {
	return f.Adopted.Membership.IntersectsEveryMajority(f.Reports.IsTrusted) && !wasSuspended
}

// Fact identifies a field of Facts that takes I/O to obtain.
type Fact int

// The values of Verdict.MissingFact.
const (
	NoFact Fact = iota
	SurveyFact
	OutsideFact
)

// Verdict lets the takeover proceed unless MissingFact or Refusal is set.
type Verdict struct {
	// MissingFact must be added to the Facts before they are judged again.
	MissingFact Fact

	Refusal *Refusal
	// RequiredHead, if not nil, accompanies Refusal. It must be stored as a restriction, with a new
	// epoch, so that its source need not answer again.
	RequiredHead *ct.TreeHead

	// IsFailover means that a running majority remembers the log, so that only the check of a commit gap remains.
	IsFailover bool
	// Proposal is nil unless a generation must be claimed before anything is signed.
	Proposal *Proposal
}

// Proposal describes the claim of a generation from the mirror.
type Proposal struct {
	// Generation lacks its Nonce, which the caller draws.
	Generation protocol.Generation
	// Interrupted, if not zero, is the generation of an interrupted cold start. Its claim may
	// still arrive, so it is completed first.
	Interrupted protocol.Generation
	// Delay precedes the claim.
	Delay time.Duration
}
