package verdict

import "navarretrust.example/tilelog/internal/commit/protocol"

// JudgeCreation makes the checks of a cold start on the tree of f.Adopted before anything is written, so that
// a refusal leaves no lock record or promise that could block a later creation. f.Reports are those of the polls.
func JudgeCreation(f Facts) Verdict {
	head := protocol.Head{TreeHead: f.Adopted.TreeHead}
	if required := f.Restriction.RequiredHead; !head.Covers(required) {
		return Verdict{Refusal: NewHalt(ReasonRequiredHeadAhead, "the key has signed a later checkpoint, of size %d", required.Size)}
	}
	if refusal := f.checkFirstMode(); refusal != nil {
		return Verdict{Refusal: refusal}
	}
	if f.Survey == nil {
		return Verdict{MissingFact: SurveyFact}
	}
	if refusal := f.CheckSurvey(false); refusal != nil {
		return Verdict{Refusal: refusal}
	}
	if f.Outside == nil {
		return Verdict{MissingFact: OutsideFact}
	}
	if conflict := f.Outside.checkDirectories(f.Reports); conflict != nil {
		return Verdict{Refusal: NewHalt(ReasonCopiedDirectories, "%v", conflict)}
	}
	if conflict := f.Outside.CheckCoveredBy(head); conflict != nil {
		return Verdict{Refusal: NewHalt(ReasonEvidenceAhead, "it cannot start at tree size %d: %v; if every data directory is lost, run `tilelog recover --from-mirror`", head.Size, conflict)}
	}
	if conflict := f.Outside.CheckGeneration(head); conflict != nil {
		return Verdict{Refusal: NewHalt(ReasonGenerationSuperseded, "it cannot start at tree size %d: %v", head.Size, conflict)}
	}
	if f.Outside.Err == nil {
		return Verdict{}
	}
	reason := ReasonWitnessUnavailable
	if f.Outside.isMirrorSilent() {
		reason = ReasonMirrorUnavailable
	}
	return Verdict{Refusal: NewRefusal(reason, "every witness and the mirror must answer: %v", f.Outside.Err)}
}

// checkFirstMode keeps the file of f.Node from starting a shard whose receipts do not wait for the mirror. No head has settings yet.
func (f Facts) checkFirstMode() *Refusal {
	writeSet := f.Adopted.Membership.Current
	if f.Adopted.Epoch.Counter != 0 || !f.ProposesAsynchronous || f.SynchronousProposerCount < writeSet.Majority() {
		return nil
	}
	return NewRefusal(ReasonModeDeviates, "node %s cannot start the shard, because its file has no synchronous mirror, unlike those of %d of the %d members; run `tilelog apply`",
		f.Node, f.SynchronousProposerCount, len(writeSet))
}
