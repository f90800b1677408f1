package machine

import (
	"errors"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
	"navarretrust.example/tilelog/internal/format/ct"
)

// checkForRollback carries out the verdict of verdict.JudgeTakeover on adopted.
func (t *takeover) checkForRollback(reports protocol.Reports, adopted protocol.Head) error {
	for _, report := range reports {
		t.observeRestriction(report)
	}
	result, err := t.awaitVerdict(verdict.JudgeTakeover, t.newFacts(reports, adopted))
	switch {
	case err != nil:
		return err
	case result.RequiredHead != nil:
		return errors.Join(result.Refusal, t.storeRequiredHead(*result.RequiredHead))
	case result.IsFailover:
		return t.awaitGapCheck(adopted)
	case result.Proposal != nil:
		return t.proposeGeneration(*result.Proposal)
	}
	return result.Refusal.AsError()
}

// newFacts returns the facts that take no I/O.
func (t *takeover) newFacts(reports protocol.Reports, adopted protocol.Head) verdict.Facts {
	return verdict.Facts{
		Log: t.signer.Log, Node: t.machine.Name, HasMirror: t.machine.HasMirror,
		ProposesAsynchronous: !t.machine.Settings[t.signer.Name].WaitsForMirror, SynchronousProposerCount: adopted.Membership.Current.Count(t.proposesSynchronous),
		IsCreation: t.cause == CauseCreation, IsOperatorRecovery: t.isRecoveringByOperator(),
		Reports: reports, Adopted: adopted, Record: t.record, Restriction: t.restriction, ObservedCommitSize: t.minTailSize,
		IsRingOpen: t.isRingOpen() && t.cause != CauseCreation || t.isDetaching,
	}
}

// awaitVerdict adds to facts what judge asks for, until it decides. It fails only if the term ends.
func (t *takeover) awaitVerdict(judge func(verdict.Facts) verdict.Verdict, facts verdict.Facts) (verdict.Verdict, error) {
	for t.err == nil {
		switch result := judge(facts); result.MissingFact {
		case verdict.NoFact:
			return result, nil
		case verdict.SurveyFact:
			// The check of a creation precedes the claim, and is no cold start yet.
			t.needsOutsideEvidence = t.epoch.Counter != 0
			facts.Survey = t.surveyStandbys(facts.Adopted, t.needsOutsideEvidence && facts.HasRunningMember(t.wasSuspendedAt(facts.Adopted)))
		case verdict.OutsideFact:
			evidence, err := t.fetchEvidence()
			if t.isDetaching {
				evidence, err = t.waiveSilentMirror(evidence, err)
			}
			facts.Outside = &verdict.OutsideAnswer{Evidence: evidence, Err: err, WasSuspended: t.wasSuspendedAt(facts.Adopted)}
		}
	}
	return verdict.Verdict{}, t.err
}

// storeRequiredHead stores signed, with a new epoch, so that its source need not answer again.
func (t *takeover) storeRequiredHead(signed ct.TreeHead) error {
	t.restriction = t.restriction.Merge(protocol.Restriction{RequiredHead: signed})
	t.replicateRestriction()
	return t.claimEpoch()
}

func (t *term) isRecoveringByOperator() bool {
	return t.cause == CauseOperatorRecovery && !t.head.Exists()
}
