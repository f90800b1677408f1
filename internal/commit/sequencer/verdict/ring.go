package verdict

import (
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/format/ct"
)

// The reasons of the synchronous mode.
const (
	// ReasonAwaitingMembers ends by itself within seconds.
	ReasonAwaitingMembers Reason = "awaiting_members"
	// ReasonRingNotConfigured means that this node's file names no mirror, or another one than the shard's.
	ReasonRingNotConfigured Reason = "ring_not_configured"
	// ReasonRingAhead means that the disks lack a head of the ring, and the ring alone is no basis for resuming.
	ReasonRingAhead Reason = "ring_ahead"
	// ReasonMembersEmpty means that only the bucket has the shard.
	ReasonMembersEmpty Reason = "members_empty"
	// ReasonDetachmentInterrupted means that the operator must repeat the command.
	ReasonDetachmentInterrupted Reason = "detachment_interrupted"
)

// CommittedTree is a tree that Source knows to be committed. Its root is zero if only the size is known.
type CommittedTree struct {
	Source string
	ct.TreeHead
	// IsSizeUnsigned marks a witness's size, which may be false.
	IsSizeUnsigned bool
}

// RingFacts is what a takeover compares with the ring, by rules T4 to T8 of journal/mirror-commits.md.
type RingFacts struct {
	Ring    ring.State
	Reports protocol.Reports
	// LatestHead is the latest that the node has seen anywhere.
	LatestHead protocol.Head
	// Committed has what the lock, checkpoints, standbys and outside evidence show.
	Committed []CommittedTree
	// HasDivergentTail means that the latest tail's entries do not continue the ring's tree.
	HasDivergentTail bool
}

// IsOpen reports whether nothing is signed without the ring.
func IsOpen(state ring.State) bool { return state.Head.Mirror.Mode == protocol.Synchronous }

func (f RingFacts) extendsRing(head protocol.Head) bool {
	last := f.Ring.Head
	return head.Covers(last.TreeHead) && !f.HasDivergentTail && head.Lifecycle >= last.Lifecycle && head.Settings.Revision >= last.Settings.Revision
}

// IsOutsideRing reports whether head is after the ring's, and could be committed without that ring.
func IsOutsideRing(state ring.State, head protocol.Head) bool {
	return head.IsAfter(state.Head) && (!head.Mirror.Mode.NeedsPut() || head.Mirror.RingID != state.ID)
}

// FindRestoreEvidence says why the ring may lack a signed head, or returns "" (T5).
func (f RingFacts) FindRestoreEvidence() string {
	last, tail := f.Ring.Head, f.Reports.FindLatestTail(protocol.Head{})
	for _, committed := range f.listCommittedTrees() {
		if committed.Root == (ct.Hash{}) {
			committed.Root = last.Root
		}
		if !last.Covers(committed.TreeHead) {
			return fmt.Sprintf("%s knows a committed tree of size %d, which the ring's head of size %d does not cover", committed.Source, committed.Size, last.Size)
		}
	}
	for _, head := range []protocol.Head{tail, f.LatestHead} {
		if IsOutsideRing(f.Ring, head) {
			return fmt.Sprintf("epoch %v has continued without this ring", head.Epoch)
		}
	}
	if tail.Epoch.Counter > last.Epoch.Counter && !f.extendsRing(tail) {
		return fmt.Sprintf("the tail of epoch %v does not extend the ring's head of epoch %v", tail.Epoch, last.Epoch)
	}
	return f.Ring.RestoreEvidence
}

// FindAuthenticRestoreEvidence is FindRestoreEvidence for a claim's record, which outlasts its source.
// A witness's size must not keep stale disks from the ring permanently.
func (f RingFacts) FindAuthenticRestoreEvidence() string {
	f.Committed = slices.Clone(f.Committed)
	for i := range f.Committed {
		if f.Committed[i].IsSizeUnsigned {
			f.Committed[i].Size = 0
		}
	}
	return f.FindRestoreEvidence()
}

func (f RingFacts) listCommittedTrees() []CommittedTree {
	trees := append([]CommittedTree(nil), f.Committed...)
	for _, report := range f.Reports {
		source := "member " + string(report.Member)
		trees = append(trees, CommittedTree{Source: source, TreeHead: report.CommittedHead.TreeHead},
			CommittedTree{Source: source, TreeHead: ct.TreeHead{Size: report.CommittedSize}})
	}
	return trees
}

// IsResumable reports whether the ring has every signed head, so that any disks may continue it.
func (f RingFacts) IsResumable() bool { return IsOpen(f.Ring) && f.FindRestoreEvidence() == "" }

// SelectResumedHead returns the head that continues a resumable ring (T6). The tail has
// priority, because it may have been signed if the bucket was restored without a trace.
func (f RingFacts) SelectResumedHead() protocol.Head {
	if tail := f.Reports.FindLatestTail(protocol.Head{}); tail.IsAfter(f.Ring.Head) && f.extendsRing(tail) {
		return tail
	}
	return f.Ring.Head
}

// CheckMembersHaveHead refuses to resume from the bucket alone, which may have been restored (T8).
func (f RingFacts) CheckMembersHaveHead() error {
	if f.Reports.FindLatestTail(protocol.Head{}).Exists() {
		return nil
	}
	return NewHalt(ReasonMembersEmpty, "the bucket has the shard at tree size %d, but no member that answers does; "+
		"start a member with its data directory, or run `tilelog recover --from-mirror`", f.Ring.Head.Size)
}

// CheckDiskHead refuses the head of a disk quorum if the ring has a later one (T7). Only a higher epoch
// waives the comparison: evidence of a restore may be false, and equal trees imply no common history.
func (f RingFacts) CheckDiskHead(head protocol.Head) error {
	last := f.Ring.Head
	if !last.Exists() || head.Epoch.Counter > last.Epoch.Counter || head.Epoch == last.Epoch && f.extendsRing(head) {
		return nil
	}
	const restoreAdvice = "Bring back the members' latest data directories"
	var explanation string
	switch {
	case f.IsResumable():
		explanation = "the bucket answers, so keep it. If the shard does not resume from it, run `tilelog recover --from-mirror`"
	case IsOpen(f.Ring):
		explanation = "the ring cannot replace the tail, because the bucket may have been restored: " + f.FindRestoreEvidence() + ". " + restoreAdvice
	default:
		explanation = "the ring cannot replace the tail, because the shard has left the synchronous mode. " + restoreAdvice
	}
	return NewHalt(ReasonRingAhead, "the ring's head has tree size %d from epoch %d, and the latest tail only %d from epoch %d; %s",
		last.Size, last.Epoch.Counter, head.Size, head.Epoch.Counter, explanation)
}
