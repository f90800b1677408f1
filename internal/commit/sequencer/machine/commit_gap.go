package machine

import (
	"cmp"
	"fmt"
	"navarretrust.example/tilelog/internal/commit/protocol"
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

func (t *term) resetCommitGap() {
	t.gap.clockReading = t.machine.readClocks()
}

// advanceGapCheck reports whether a batch may follow head. A silent or lagging mirror prevents
// that only after a suspension, because an outage of the mirror must not stop a running cluster.
func (t *term) advanceGapCheck(head protocol.Head) bool {
	switch gap := &t.gap; {
	case !t.machine.HasMirror || head.IsPinned():
		return true
	case t.claim.proposed != (protocol.Generation{}) && !t.claim.isGranted:
		return true // Nothing is signed before the claim, which changes the generation that a check would compare.
	case gap.isPending:
	case gap.conflict != nil && head.Membership.HasMajority(gap.fences.reports.IsTrusted):
		t.haltPermanently(fmt.Sprintf("mirror: %v: %v", tree.ErrFork, gap.conflict))
		t.fail(t.checkForFork())
	case gap.conflict != nil:
		if gap.fences.pendingCount == 0 {
			t.fail(fmt.Errorf("%w: %w", errSuperseded, gap.conflict))
		}
	case !t.machine.readClocks().HasGapAfter(gap.clockReading):
		t.resetCommitGap()
		return true
	default:
		t.resetCommitGap()
		gap.isPending = true
		t.env.FetchMirrorEvidence(t.signer.Name, callTimeout, func(mirror MirrorEvidence, err error) { t.finishGapCheck(head, mirror, err) })
	}
	return false
}

func (t *term) finishGapCheck(head protocol.Head, mirror MirrorEvidence, err error) {
	t.gap.isPending = false
	evidence := Evidence{Head: mirror.Signed, Mirror: &mirror}
	switch conflict := cmp.Or(evidence.checkGeneration(head), evidence.checkCoveredBy(head)); {
	case t.err != nil:
	case conflict != nil && err == nil:
		t.gap.conflict, t.gap.fences = conflict, t.startFenceRound(t.followers)
	case !t.wasSuspendedAt(head) || t.isRecoveringByOperator():
	case err != nil:
		t.fail(newUnverifiedHistoryError(fmt.Errorf("node %s or the write set was suspended, and the mirror gives no answer: %w", t.machine.Name, err)))
	default:
		t.fail(mirror.checkCurrent(head))
	}
	t.shard.advance()
}

// awaitGapCheck is the check for a takeover from a running majority.
func (t *term) awaitGapCheck(adopted protocol.Head) error {
	if !t.machine.HasMirror {
		return nil
	}
	if now := cmp.Or(t.refreshClock(adopted.Membership.Current), ct.NewTimestamp(t.env.WallClock())); now.Time().Sub(adopted.Timestamp.Time()) <= protocol.MaxCommitGap {
		return nil
	}
	if !t.waitUntil(3*callTimeout, func() bool { return t.advanceGapCheck(adopted) }) {
		return cmp.Or(t.err, fmt.Errorf("%w: the check of the mirror was delayed", errSuperseded))
	}
	return nil
}
