package operator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator/diagnosis"
)

// maxServingHeartbeatAge is well above the interval of a working sequencer's heartbeats.
const maxServingHeartbeatAge = time.Second

// RecoveryForecast is the expected result of RecoverShard. It authorizes nothing: the sequencer fences the members, and judges again.
type RecoveryForecast struct {
	Summary string
	// ForkRisks lists the conditions, which no node can check, under which the recovery forks the log.
	ForkRisks []string
	// OmitsMember means that ForkRisks were listed while a member that an automatic takeover awaits did not answer.
	OmitsMember bool
	// IsLost means that only the mirror has the shard, so that RecoverShard does not apply.
	IsLost bool
}

func (f RecoveryForecast) String() string {
	text := "Verdict: " + replaceControls(f.Summary)
	if len(f.ForkRisks) > 0 {
		text += "\nThis FORKS the log if:" + formatList(f.ForkRisks)
	}
	return text
}

// ForecastRecovery applies the sequencer's rules to s. known are checkpoints from outside the cluster.
func (s RecoveryState) ForecastRecovery(known []ct.Checkpoint) RecoveryForecast {
	facts := s.newFacts(known)
	forecast := s.judgeFacts(facts)
	forecast.OmitsMember = len(forecast.ForkRisks) > 0 && !facts.Adopted.Membership.HasTakeoverQuorum(s.reports.IsTrusted, s.reports.Contains)
	return forecast
}

func (s RecoveryState) judgeFacts(facts verdict.Facts) RecoveryForecast {
	if refusal := verdict.CheckRestriction(facts.Restriction); refusal != nil {
		return RecoveryForecast{Summary: describeRefusal(refusal)}
	}
	switch lost := s.sources.FindMirroredShard(); {
	case s.lockErr == nil && !facts.Adopted.Exists() && lost != nil:
		return RecoveryForecast{Summary: "only the mirror has the shard. " + diagnosis.DescribeRebuild(*lost), IsLost: true}
	case s.lockErr == nil && !facts.Adopted.IsCreated():
		return RecoveryForecast{Summary: "neither the lock nor a node that answers shows that the shard was created."}
	case !facts.Adopted.IsCreated():
		return RecoveryForecast{Summary: "unknown until the lock answers.", ForkRisks: []string{"any node's volume was rolled back, or the hosts are copies"}}
	case s.isServing():
		return RecoveryForecast{Summary: "the shard has a working sequencer, so there is nothing to resume."}
	}
	if s.sources.RingError != "" && facts.Adopted.Mirror.Mode.NeedsPut() {
		refusal := verdict.NewRefusal(verdict.ReasonMirrorUnavailable, "the shard is synchronous, and waits for the bucket; see \"The mirror is down or lost\" in the runbook")
		return RecoveryForecast{Summary: describeRefusal(refusal), ForkRisks: s.listForkRisks(facts)}
	}
	ringFacts := s.newRingFacts(facts)
	// A standby that awaits an absent member may have found evidence of a restored bucket that s lacks.
	isAwaitingMember := slices.Contains(s.takeoverReasons, verdict.ReasonNoQuorum) && facts.Adopted.Membership.HasMajority(s.reports.Contains) &&
		!facts.Adopted.Membership.HasTakeoverQuorum(s.reports.IsTrusted, s.reports.Contains)
	if ringFacts.IsResumable() && !isAwaitingMember {
		return s.forecastResumptionFromRing(ringFacts)
	}
	if refusal, isRefusal := errors.AsType[*verdict.Refusal](ringFacts.CheckDiskHead(facts.Adopted)); isRefusal {
		return RecoveryForecast{Summary: describeRefusal(refusal)}
	}
	return s.forecastResumptionFromDisks(facts)
}

// forecastResumptionFromRing describes a takeover that the standbys make by themselves, if the lock has its record.
func (s RecoveryState) forecastResumptionFromRing(facts verdict.RingFacts) RecoveryForecast {
	head := facts.SelectResumedHead()
	if !head.Membership.HasMajority(s.reports.Contains) {
		return RecoveryForecast{Summary: describeRefusal(verdict.NewQuorumRefusal(head.Membership, s.reports.Contains))}
	}
	if refusal, isRefusal := errors.AsType[*verdict.Refusal](facts.CheckMembersHaveHead()); isRefusal {
		return RecoveryForecast{Summary: describeRefusal(refusal)}
	}
	forecast := RecoveryForecast{Summary: fmt.Sprintf("the shard can resume with %d entries, because the mirror's ring has every receipt.", head.Size)}
	if !s.sources.Ring.IsComplete {
		forecast.Summary = fmt.Sprintf("the shard can resume with %d entries only if a member has the entries that the bucket lacks; otherwise, bring back the latest data directories.", head.Size)
	}
	if !s.record.Exists() && !head.Membership.HasMajority(s.reports.IsTrusted) {
		forecast.ForkRisks = []string{"the bucket was rolled back together with a disk, which the lock's record might have shown"}
	}
	return forecast
}

func (s RecoveryState) forecastResumptionFromDisks(facts verdict.Facts) RecoveryForecast {
	result := verdict.JudgeTakeover(facts)
	switch refusal := result.Refusal; {
	case refusal != nil && refusal.IsHalted && s.lockErr == nil && s.sources.RingError == "":
		return RecoveryForecast{Summary: describeRefusal(refusal)}
	case s.lockErr != nil || s.sourcesErr != nil || s.sources.RingError != "" && refusal == nil:
		return RecoveryForecast{Summary: "unknown, because some evidence is missing.", ForkRisks: s.listForkRisks(facts)}
	case refusal != nil: // The command retries, and the source may answer meanwhile.
		return RecoveryForecast{Summary: describeRefusal(refusal), ForkRisks: s.listForkRisks(facts)}
	}
	forecast := RecoveryForecast{Summary: fmt.Sprintf("the shard can resume with %d entries.", facts.Adopted.Size), ForkRisks: s.listForkRisks(facts)}
	if len(forecast.ForkRisks) == 0 {
		forecast.Summary += " This overrides no check."
	}
	return forecast
}

func describeRefusal(refusal *verdict.Refusal) string {
	return fmt.Sprintf("refused (%s): %s.", refusal.Reason, refusal.Message)
}

// newFacts has an empty survey, whose confirmation an operator's recovery does not await.
func (s RecoveryState) newFacts(known []ct.Checkpoint) verdict.Facts {
	facts := verdict.Facts{
		Log: s.Log, HasMirror: s.sources.Evidence.HasMirror, IsOperatorRecovery: true,
		Reports: s.reports, Adopted: s.reports.FindLatestHead(s.record.Head), Record: s.record, Restriction: s.record.Restriction,
		Survey: &verdict.Survey{}, Outside: &verdict.OutsideAnswer{Evidence: s.sources.Evidence},
	}
	for _, report := range s.reports {
		facts.Restriction = facts.Restriction.Merge(protocol.ParseRestriction(report.EncodedRestriction))
	}
	if s.sources.Ring != nil {
		facts.Restriction = facts.Restriction.Merge(s.sources.Ring.Restriction)
	}
	for _, checkpoint := range known {
		facts.Restriction = facts.Restriction.Merge(protocol.Restriction{RequiredHead: checkpoint.TreeHead})
	}
	if s.sources.IsPartial {
		facts.Outside.Err = partialEvidenceError(s.sources.Error)
	} else if s.sources.Error != "" {
		facts.Outside.Err = errors.New(s.sources.Error)
	}
	return facts
}

// newRingFacts lacks the standbys' observations, and assumes that a later tail extends the ring's tree.
func (s RecoveryState) newRingFacts(facts verdict.Facts) verdict.RingFacts {
	ringFacts := verdict.RingFacts{Reports: s.reports, Committed: []verdict.CommittedTree{
		{Source: "the lock", TreeHead: s.record.Head.TreeHead},
		{Source: "an operator or outside evidence", TreeHead: facts.Restriction.RequiredHead},
		{Source: "the outside evidence", TreeHead: s.sources.Evidence.Head},
	}}
	if described := s.sources.Ring; described != nil {
		ringFacts.Ring = ring.State{Exists: true, ID: described.ID, Head: described.GetHead(), RestoreEvidence: described.RestoreEvidence}
	}
	return ringFacts
}

// partialEvidenceError is a node's verdict.ErrPartialEvidence.
type partialEvidenceError string

func (e partialEvidenceError) Error() string { return string(e) }

func (partialEvidenceError) Unwrap() error { return verdict.ErrPartialEvidence }

// isServing reports whether a majority follows the epoch of the lock's last commit.
func (s RecoveryState) isServing() bool {
	committed := s.record.Head
	return committed.Exists() && committed.Membership.HasMajority(func(member topology.NodeName) bool {
		report := s.reports.Get(member)
		return report.Recovered && report.Promised == committed.Epoch && report.HeartbeatAge < maxServingHeartbeatAge
	})
}

// listForkRisks has one element for each check of an automatic takeover that the recovery would skip.
func (s RecoveryState) listForkRisks(facts verdict.Facts) (risks problemList) {
	if facts.Adopted.IsPinned() {
		return nil // The shard signs no checkpoint.
	}
	membership, mirror := facts.Adopted.Membership, facts.Outside.Mirror
	isColdStart := !membership.HasMajority(s.reports.IsTrusted)
	risks.addIf(!membership.HasTakeoverQuorum(s.reports.IsTrusted, s.reports.Contains),
		"a node that answers was rolled back to a snapshot, so that only %s has the last entries", joinNames(slices.DeleteFunc(membership.Members(), s.reports.Contains)))
	risks.addIf(isColdStart && !s.record.Exists(), "the nodes were restored from snapshots or are copies, which the lock's record might have shown")
	isMirrorUnknown := s.sourcesErr != nil || facts.HasMirror && mirror == nil
	isMirrorBehind := mirror != nil && mirror.CheckCurrent(facts.Adopted) != nil
	risks.addIf(isColdStart && (isMirrorUnknown || isMirrorBehind) || slices.Contains(s.takeoverReasons, verdict.ReasonHistoryUnverified),
		"all hosts were restored from snapshots or are copies, which the mirror cannot rule out")
	risks.addIf(slices.Contains(s.takeoverReasons, verdict.ReasonSuccessorUnknown), "the disks were restored from before write_set_size was raised")
	risks.addIf(slices.Contains(s.takeoverReasons, verdict.ReasonSourcesUnconfirmed),
		"the disks were restored, and only a sequencer node that does not answer has the witness or the mirror that shows it")
	return risks
}
