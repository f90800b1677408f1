package machine

import (
	"cmp"
	"fmt"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
)

// gapCheck asks the mirror before the first batch after protocol.MaxCommitGap. The running majority may have
// been restored with its memory meanwhile, and would then sign without a cold start.
type gapCheck struct {
	// clockReading is that of the last batch or check.
	clockReading protocol.ClockReading
	isPending    bool
	// conflict is the mirror's answer. It proves a fork once fences shows that no later epoch of this cluster exists.
	conflict error
	fences   *fenceRound
}

func (c *committer) resetCommitGap() {
	c.gap.clockReading = c.machine.readClocks()
}

// advanceGapCheck reports whether a batch may follow head. A silent or lagging mirror prevents
// that only after a suspension, because an outage of the mirror must not stop a running cluster.
func (c *committer) advanceGapCheck(head protocol.Head) bool {
	switch gap := &c.gap; {
	case !c.machine.HasMirror || head.IsPinned():
		return true
	case head.Mirror.Mode != protocol.Asynchronous || c.mode != protocol.Asynchronous:
		c.resetCommitGap() // Each PUT is such a check, and an operator has waived it for a detaching head.
		return true
	case c.claim.proposed != (protocol.Generation{}) && !c.claim.isGranted:
		return true // Nothing is signed before the claim, which changes the generation that a check would compare.
	case gap.isPending:
	case gap.conflict != nil && head.Membership.HasMajority(gap.fences.reports.IsTrusted):
		c.haltPermanently(fmt.Sprintf("mirror: %v: %v", tree.ErrFork, gap.conflict))
		c.fail(c.checkForFork())
	case gap.conflict != nil:
		if gap.fences.pendingCount == 0 {
			c.fail(fmt.Errorf("%w: %w", errSuperseded, gap.conflict))
		}
	case !c.machine.readClocks().HasGapAfter(gap.clockReading):
		c.resetCommitGap()
		return true
	default:
		c.resetCommitGap()
		gap.isPending = true
		c.env.FetchMirrorEvidence(c.signer.Name, callTimeout, func(mirror MirrorEvidence, err error) { c.finishGapCheck(head, mirror, err) })
	}
	return false
}

func (c *committer) finishGapCheck(head protocol.Head, mirror MirrorEvidence, err error) {
	c.gap.isPending = false
	evidence := Evidence{Head: mirror.Signed, Mirror: &mirror}
	switch conflict := cmp.Or(evidence.CheckGeneration(head), evidence.CheckCoveredBy(head)); {
	case c.err != nil:
	case conflict != nil && err == nil:
		c.gap.conflict, c.gap.fences = conflict, c.replicator.startFenceRound(c.replicator.followers)
	case !c.wasSuspendedAt(head) || c.isRecoveringByOperator():
	case err != nil:
		c.fail(verdict.NewUnverifiedHistoryRefusal("node %s or the write set was suspended, and the mirror gives no answer: %v", c.machine.Name, err))
	default:
		c.fail(mirror.CheckCurrent(head).AsError())
	}
	c.shard.advance()
}

// awaitGapCheck is the check for a takeover from a running majority.
func (t *takeover) awaitGapCheck(adopted protocol.Head) error {
	if !t.machine.HasMirror {
		return nil
	}
	if now := cmp.Or(t.refreshClock(adopted.Membership.Current), ct.NewTimestamp(t.env.WallClock())); now.Time().Sub(adopted.Timestamp.Time()) <= protocol.MaxCommitGap {
		return nil
	}
	if !t.waitUntil(3*callTimeout, func() bool { return t.committer.advanceGapCheck(adopted) }) {
		return cmp.Or(t.err, fmt.Errorf("%w: the check of the mirror was delayed", errSuperseded))
	}
	return nil
}
