package machine

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
)

// ringTakeover is what a takeover knows of the ring. The rules are those of journal/mirror-commits.md.
type ringTakeover struct {
	// awaitSearch yields the search that has started, or is nil. Every search follows learnBootIDs (T1).
	awaitSearch func() (ring.State, error)
	// hasSearched is never cleared: a takeover that has asked the ring obeys it.
	hasSearched bool
	// ringState is nil until a search has ended. With a writer, it is what the claim has continued.
	ringState *ring.State
	// distantCommits are what a cold start has learned from the standbys and the outside evidence.
	distantCommits []verdict.CommittedTree
	// lastMirrorReads has each follower's last read of the bucket.
	lastMirrorReads map[*follower]*protocolpb.ReadTail
	// isEnteringMode asks for a claim that an asynchronous tail would not need.
	isEnteringMode bool
	// isDetaching is set only for the operator's command that continues without the bucket.
	isDetaching bool
}

// mayUseRing is false for a shard that signs nothing.
func (t *takeover) mayUseRing(head protocol.Head) bool {
	isReadOnlyImport := t.imported != nil && t.imported.IsPinned
	isReservation := t.imported == nil && head.Lifecycle == protocol.Importing
	return t.mirror.Ring != nil && !t.isDetaching && !head.IsPinned() && !isReadOnlyImport && !isReservation
}

// needsRing is true for every cold start, because the disks may be from before the shard entered the mode.
func (t *takeover) needsRing(head protocol.Head, isColdStart bool) bool {
	return t.mayUseRing(head) && (head.Mirror.Mode.NeedsPut() || isColdStart || t.isEnteringMode || t.hasSearched)
}

func (t *takeover) startRingSearch() {
	if t.awaitSearch == nil && t.ringState == nil {
		t.awaitSearch, t.hasSearched = startOperation(t, t.findRing), true
	}
}

// readRingState sets t.ringState, unless it is set.
func (t *takeover) readRingState() error {
	if t.startRingSearch(); t.ringState != nil {
		return nil
	}
	state, err := t.awaitSearch()
	if t.awaitSearch = nil; err != nil {
		return err
	}
	t.ringState = &state
	if t.cause != CauseCreation { // A refused creation must leave no trace of a shard.
		t.observe(state.Epoch, state.Head)
	}
	return t.checkForFork()
}

// prepareRing precedes the claim in the lock. A failover only starts the search, which then overlaps
// that claim and the first fence. Any other takeover first learns whether the ring lets it succeed.
func (t *takeover) prepareRing() error {
	head := t.latestHead
	if t.cause == CauseCreation {
		head = t.record.Head
	}
	t.isEnteringMode = head.Epoch.Counter == 0 && t.checkEntryAllowed() == nil // A new shard issues no receipt without the ring.
	if err := t.checkRingConfigured(head); err != nil && !t.isDetaching {
		return err
	}
	isColdStart := !head.Membership.HasMajority(t.isRecovered)
	if !t.needsRing(head, isColdStart) {
		return nil
	}
	if t.startRingSearch(); !isColdStart && t.mirror.lastError == nil {
		return nil
	}
	err := t.readRingState()
	if err == nil && t.cause == CauseCreation {
		return t.checkRingAllowsCreation()
	}
	if err == nil && isColdStart && verdict.IsOpen(*t.ringState) {
		t.distantCommits = t.listDistantCommits(t.ringState.Head)
		// The ring's head may have other members. If they do not answer, neither can their heartbeats be known.
		if err := t.learnBootIDs(); err != nil {
			return t.checkColdStartPossible(cmp.Or(verdict.CheckMembersFollowRebuild(*t.ringState, t.listPolledReports(head.Membership.Members())), err))
		}
	}
	if t.cause == CauseMissingHeartbeat && !t.isSequencerMissing() {
		return fmt.Errorf("%w: its heartbeats have begun during the search of the ring", errSuperseded)
	}
	return t.checkColdStartPossible(err)
}

// checkColdStartPossible predicts the verdict from the polls, so that a hopeless takeover claims nothing (T3).
func (t *takeover) checkColdStartPossible(searchErr error) error {
	membership := t.latestHead.Membership
	if t.cause == CauseOperatorRecovery || t.cause == CauseCreation || membership.HasTakeoverQuorum(t.isRecovered, t.hasReport) {
		return searchErr
	}
	var reports protocol.Reports
	for _, member := range membership.Members() {
		if report, isKnown := t.getReport(member); isKnown {
			reports = append(reports, report)
		}
	}
	err := verdict.NewQuorumRefusal(membership, t.hasReport).AsError()
	switch {
	case searchErr != nil && t.latestHead.Mirror.Mode.NeedsPut():
		err = searchErr
	case searchErr != nil || !verdict.IsOpen(*t.ringState):
	case t.newRingFacts(reports).IsResumable():
		return nil
	default:
		err = fmt.Errorf("the bucket may have been restored, because %s; %w", t.newRingFacts(reports).FindRestoreEvidence(), err)
	}
	t.mirror.refusal, t.mirror.refusalExpiry = err, t.env.Now().Add(ringRetryInterval)
	return err
}

// checkRingAllowsCreation refuses a first tree that lacks the ring's head.
func (t *takeover) checkRingAllowsCreation() error {
	last := t.ringState.Head
	if !last.Exists() || t.imported != nil && (protocol.Head{TreeHead: t.imported.Head}).Covers(last.TreeHead) {
		t.observe(t.ringState.Epoch, protocol.Head{})
		return nil
	}
	return verdict.NewHalt(verdict.ReasonMembersEmpty, "the bucket has this shard at tree size %d; run `tilelog recover --from-mirror`", last.Size)
}

// listDistantCommits asks the standbys and the outside evidence. A silent one is no obstacle.
func (t *takeover) listDistantCommits(head protocol.Head) (trees []verdict.CommittedTree) {
	awaitEvidence := startOperation(t, func(callback func(verdict.Evidence, error)) {
		t.env.FetchEvidence(t.signer.Name, callTimeout, callback)
	})
	sizes := t.surveyStandbys(head, false).ObservedCommitSizes
	for _, node := range slices.Sorted(maps.Keys(sizes)) {
		trees = append(trees, verdict.CommittedTree{Source: "node " + string(node), TreeHead: ct.TreeHead{Size: sizes[node]}})
	}
	evidence, _ := awaitEvidence()
	return append(trees, verdict.CommittedTree{Source: "the outside evidence", TreeHead: evidence.Head, IsSizeUnsigned: evidence.Head.Root == ct.Hash{}})
}

func (t *takeover) newRingFacts(reports protocol.Reports) verdict.RingFacts {
	committed := append(slices.Clip(t.distantCommits),
		verdict.CommittedTree{Source: "the lock", TreeHead: t.record.Head.TreeHead},
		verdict.CommittedTree{Source: "node " + string(t.machine.Name), TreeHead: ct.TreeHead{Size: t.minTailSize}},
		verdict.CommittedTree{Source: "an operator or outside evidence", TreeHead: t.restriction.RequiredHead})
	for _, report := range reports {
		if report.Checkpoint.Note == nil || t.ringState.Head.Covers(report.Checkpoint.TreeHead) {
			continue
		}
		if checkpoint, err := t.signer.VerifyCheckpoint(report.Checkpoint.Note); err == nil {
			committed = append(committed, verdict.CommittedTree{Source: "member " + string(report.Member), TreeHead: checkpoint.TreeHead})
		}
	}
	return verdict.RingFacts{Ring: *t.ringState, Reports: reports, LatestHead: t.latestHead, Committed: committed}
}

// hasRingQuorum reports whether round suffices to resume from the ring, and whether that question applies (T4).
// A cold start gives every follower pollTimeout in each round, because any of them may reveal a restored bucket.
func (t *takeover) hasRingQuorum(round *fenceRound) (hasQuorum, isResumable bool) {
	if t.ringState == nil || t.cause == CauseCreation {
		return false, false
	}
	facts := t.newRingFacts(round.reports)
	if !facts.IsResumable() {
		return false, false
	}
	membership := facts.SelectResumedHead().Membership
	return membership.HasMajority(round.reports.IsTrusted) || !t.isAwaitingFollowers(round) && membership.HasMajority(round.reports.Contains), true
}

func (t *takeover) isAwaitingFollowers(round *fenceRound) bool {
	return t.ringState != nil && verdict.IsOpen(*t.ringState) && len(round.reports) < round.followerCount && t.env.Now().Sub(round.startTime) < pollTimeout
}

// isRingClaimDue reports whether the reports of a fence count only if a claim has preceded it (T2).
// A ring without a head needs none, unless this term will write one.
func (t *takeover) isRingClaimDue(reports protocol.Reports) bool {
	head := reports.FindLatestHead(t.record.Head)
	return t.ring.writer == nil && t.needsRing(head, !head.Membership.HasMajority(reports.IsTrusted)) &&
		(t.ringState == nil || t.ringState.Head.Exists() || head.Mirror.Mode.NeedsPut() || t.isEnteringMode)
}

// claimRing sets t.ring.writer if a claim is due. reports must form a quorum.
func (t *takeover) claimRing(reports protocol.Reports) error {
	// Each PUT that the predecessor has in flight may defeat one attempt, and the creation of keys takes one.
	const maxAttemptCount = 6
	for attempt := 0; t.isRingClaimDue(reports); attempt++ {
		if attempt == maxAttemptCount {
			return fmt.Errorf("%w: the ring keeps changing", errSuperseded)
		}
		if err := t.attemptRingClaim(reports); err != nil {
			return err
		}
	}
	return nil
}

// attemptRingClaim returns nil after a step that may be followed by another.
func (t *takeover) attemptRingClaim(reports protocol.Reports) error {
	if err := t.checkRingConfigured(reports.FindLatestHead(t.record.Head)); err != nil {
		return err
	}
	if t.ringState == nil {
		return t.readRingState()
	}
	state := *t.ringState
	if state.Epoch.Counter >= t.epoch.Counter && state.Epoch != t.epoch {
		return fmt.Errorf("%w: the ring holds epoch %v", errSuperseded, state.Epoch)
	}
	if err := verdict.CheckMembersFollowRebuild(state, reports); err != nil {
		return err
	}
	if state.HasMissingKeys {
		t.ringState = nil
		_, err := awaitResult(t, func(callback func(struct{}, error)) {
			t.mirror.CreateKeys(state, func(err error) { callback(struct{}{}, t.recordRingError(err)) })
		})
		return err
	}
	claim := ring.Claim{Epoch: t.epoch, Restriction: t.restriction}
	if verdict.IsOpen(state) && t.cause != CauseCreation {
		claim.BehindReason = t.newRingFacts(reports).FindAuthenticRestoreEvidence()
	}
	err := t.awaitRingClaim(state, claim)
	if errors.Is(err, ring.ErrSuperseded) && t.err == nil {
		t.ringState = nil
		return nil
	}
	// The member that has supplied the evidence may be absent from the second fence.
	t.ringState.RestoreEvidence = cmp.Or(claim.BehindReason, state.RestoreEvidence)
	return err
}

// awaitRingClaim makes one attempt to set t.ring.writer.
func (t *takeover) awaitRingClaim(state ring.State, claim ring.Claim) error {
	_, err := awaitResult(t, func(callback func(struct{}, error)) {
		t.mirror.Claim(state, claim, func(writer *ring.Writer, err error) {
			if err == nil {
				t.ring.attachWriter(writer, state.ID)
			}
			callback(struct{}{}, t.recordRingError(err))
		})
	})
	return err
}

// selectHead returns the head that the term continues. diskHead is the choice of a disk quorum.
func (t *takeover) selectHead(reports protocol.Reports, diskHead protocol.Head) (protocol.Head, error) {
	if t.isDetaching {
		return diskHead, t.checkDetachment(reports, diskHead)
	}
	isBeforeRing := t.ring.writer != nil && diskHead.Epoch.Counter < t.ringState.Head.Epoch.Counter
	if diskHead.Mirror.Mode == protocol.Detaching && !isBeforeRing {
		return diskHead, verdict.NewHalt(verdict.ReasonDetachmentInterrupted, "`tilelog mirror detach` was interrupted; repeat it")
	}
	if err := t.checkRingConfigured(diskHead); err != nil {
		return diskHead, err
	}
	if t.ring.writer == nil {
		return diskHead, t.checkDiskHead(reports, diskHead)
	}
	if t.cause == CauseCreation {
		t.ring.suffix = ring.Commit{Start: diskHead.Size, IsDiscontinuous: true}
		return diskHead, errors.Join(t.checkRingAllowsCreation(), t.checkForRollback(reports, diskHead))
	}
	for _, report := range reports {
		t.observeRestriction(report)
	}
	facts := t.newRingFacts(reports)
	suffix, isDivergent, err := t.readSuffix(reports)
	if facts.HasDivergentTail = isDivergent; err != nil || t.checkForFork() != nil {
		return diskHead, errors.Join(err, t.checkForFork())
	}
	if facts.IsResumable() {
		return t.resumeFromRing(facts, suffix)
	}
	if verdict.IsOpen(facts.Ring) {
		t.logger.Error("the bucket may have been restored; continuing only from the disks", "evidence", facts.FindRestoreEvidence())
	}
	// The quorum may have been that of a ring which then seemed resumable.
	if !t.hasDiskQuorum(reports) && t.cause != CauseOperatorRecovery {
		return diskHead, verdict.NewQuorumRefusal(diskHead.Membership, reports.Contains)
	}
	if err := facts.CheckDiskHead(diskHead); err != nil {
		return diskHead, err
	}
	t.ring.suffix = ring.Commit{Start: diskHead.Size, IsDiscontinuous: true}
	return diskHead, t.checkDiskHead(reports, diskHead)
}

// checkDiskHead is checkForRollback, but omits a member only with the operator's confirmation. The
// command's forecast may have reached that member, or may have taken the ring for its substitute.
func (t *takeover) checkDiskHead(reports protocol.Reports, head protocol.Head) error {
	if t.requiresQuorum && head.Membership.HasMajority(reports.Contains) && !t.hasDiskQuorum(reports) {
		return fmt.Errorf("%w; if they are lost, repeat the command with --yes, which FORKS the log if a node that answers was rolled back to a snapshot",
			verdict.NewQuorumRefusal(head.Membership, reports.Contains))
	}
	return t.checkForRollback(reports, head)
}

// resumeFromRing accepts any majority, whatever its disks hold (T6).
func (t *takeover) resumeFromRing(facts verdict.RingFacts, suffix ring.Commit) (protocol.Head, error) {
	head := facts.SelectResumedHead()
	if !head.Membership.HasMajority(facts.Reports.Contains) {
		t.requiredMembers = head.Membership.Members()
		return head, verdict.NewQuorumRefusal(head.Membership, facts.Reports.Contains)
	}
	if err := facts.CheckMembersHaveHead(); err != nil {
		return head, err
	}
	if t.ring.suffix = suffix; head.IsAfter(facts.Ring.Head) {
		return head, nil
	}
	return head, t.adoptRingHead()
}

// adoptRingHead lets adoptTail succeed although no member may hold the ring's head.
func (t *takeover) adoptRingHead() (err error) {
	head := t.ringState.Head
	t.ring.suffix, t.isAdoptedFromRing = ring.Commit{Start: head.Size}, true
	t.committer.frontier, err = tree.ParseFrontier(head.Size, t.ringState.Frontier)
	return err
}

// checkLateReport ends the term if a member outside its quorum has a head that an operator may have committed without the ring (T10).
func (t *takeover) checkLateReport(report protocol.Report) {
	if t.head.Exists() && t.ring.writer != nil && verdict.IsOpen(*t.ringState) && verdict.IsOutsideRing(*t.ringState, report.Head) &&
		report.Head.IsAfter(t.adopted) && report.Head.Epoch != t.epoch {
		t.fail(fmt.Errorf("%w: member %s has continued without the ring in epoch %v", errSuperseded, report.Member, report.Head.Epoch))
	}
}

// checkDetachment has the checks of an operator's recovery. If the bucket does answer, the disks must not lack its head (O2).
func (t *takeover) checkDetachment(reports protocol.Reports, head protocol.Head) error {
	if t.mirror.Ring != nil {
		if state, err := awaitResult(t, t.findRing); err == nil {
			if err := (verdict.RingFacts{Ring: state, Reports: reports}).CheckDiskHead(head); err != nil {
				return err
			}
		}
	}
	return t.checkForRollback(reports, head)
}

// waiveSilentMirror turns the outside evidence into that of a file with only witnesses.
func (t *takeover) waiveSilentMirror(evidence verdict.Evidence, err error) (verdict.Evidence, error) {
	if !evidence.HasMirror || evidence.Mirror != nil {
		return evidence, err
	}
	switch evidence.HasMirror = false; {
	case len(evidence.SourceHeads) >= len(t.machine.EvidenceSources.Names)-1:
		return evidence, nil
	case len(evidence.SourceHeads) > 0:
		return evidence, fmt.Errorf("%w: %w", verdict.ErrPartialEvidence, err)
	default:
		return evidence, err
	}
}
