package verdict

import (
	"errors"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/ring"
)

// The reasons for which the bucket alone cannot continue a shard.
const (
	ReasonRingClosed     Reason = "ring_closed"
	ReasonRingBehind     Reason = "ring_behind"
	ReasonRingIncomplete Reason = "ring_incomplete"
)

// ReasonRebuiltElsewhere means that the members' disks predate a rebuild from the bucket.
const ReasonRebuiltElsewhere Reason = "rebuilt_elsewhere"

// ErrNotInMirror means that neither the bucket nor any other source knows the shard.
var ErrNotInMirror = errors.New("the bucket has no trace of the shard")

const readOnlyRemedy = "The bucket may lack receipts, and their number is unknown, so the shard must not sign again from it. " +
	"Bring back the members' data directories, or see \"Rebuild a shard read-only\" in the runbook"

// JudgeRebuild returns nil if new members may continue the ring (O1 in journal/mirror-commits.md). outside
// must have been read before the ring. isCopyTrusted waives the evidence that a faithful copy of the bucket has too.
func JudgeRebuild(f RingFacts, outside Evidence, isCopyTrusted bool) error {
	head := f.Ring.Head
	f.Committed = append([]CommittedTree{{Source: "a witness or the bucket's checkpoint", TreeHead: outside.Head}}, f.Committed...)
	hasGeneration := outside.Mirror != nil && outside.Mirror.Generation != protocol.Generation{}
	restoreEvidence := f.Ring.RestoreEvidence
	if f.Ring.IsOverridable {
		f.Ring.RestoreEvidence = ""
	}
	switch {
	case !head.Exists() && !hasGeneration && !f.LatestHead.IsCreated() && f.FindRestoreEvidence() == "":
		return ErrNotInMirror
	case !IsOpen(f.Ring):
		return NewHalt(ReasonRingClosed, "the bucket does not show that the shard's commits waited for it. %s", readOnlyRemedy)
	case f.FindRestoreEvidence() != "":
		return NewHalt(ReasonRingBehind, "the bucket may have been restored, because %s. %s", f.FindRestoreEvidence(), readOnlyRemedy)
	case outside.CheckGeneration(head) != nil:
		return NewHalt(ReasonRingBehind, "the shard has continued without the ring: %v. %s", outside.CheckGeneration(head), readOnlyRemedy)
	case !f.Ring.IsComplete():
		return NewHalt(ReasonRingIncomplete, "the bucket lacks the entries from %d to %d, which its tiles had not reached. %s", f.Ring.CoveredSize, f.Ring.FirstEntry, readOnlyRemedy)
	case restoreEvidence != "" && !isCopyTrusted:
		return NewHalt(ReasonRingBehind, "the bucket was copied or restored: %s. If it is a complete copy, taken after the last node had stopped, add --trust-copy; "+
			"an earlier one forks the log. Otherwise see \"Rebuild a shard read-only\" in the runbook", restoreEvidence)
	}
	return nil
}

// CheckMembersFollowRebuild must precede a claim. It keeps lost machines that return from deposing their replacements, which may have the same names.
func CheckMembersFollowRebuild(state ring.State, reports protocol.Reports) error {
	tail, counter := reports.FindLatestTail(protocol.Head{}), state.Head.Mirror.RebuildCounter
	if !tail.Exists() || tail.Epoch.Counter >= counter {
		return nil
	}
	return NewHalt(ReasonRebuiltElsewhere, "the shard was rebuilt from the bucket in epoch %d, and the members that answer are from epoch %d", counter, tail.Epoch.Counter)
}
