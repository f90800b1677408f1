package machine

import (
	"errors"
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
)

// takeover is the part of a term that precedes its service. It is a coroutine, which
// resumes after every event. Only its methods may wait.
type takeover struct {
	*term
	ringTakeover
	resumeTakeover func() (struct{}, bool)
	stopTakeover   func()
	yield          func(struct{}) bool
	// hasTakenOver implies that committer.window and published exist.
	hasTakenOver bool
	// onTakeover receives the result. It may be nil.
	onTakeover func(error)
	// imported is set only for the cutover of an import.
	imported *ImportedTree
	// recovery is set only for RecoverFromMirror.
	recovery *MirrorRecovery
	// requiresQuorum is Recovery.RequiresQuorum.
	requiresQuorum bool

	// probedMembers are polled in addition to the write set, during probePeers.
	probedMembers protocol.WriteSet
	// needsOutsideEvidence is set once the takeover has turned out to start or complete a cold start.
	needsOutsideEvidence bool
	// minTailSize is observedCommitSize from before the fences. A later value may be that of a later epoch.
	minTailSize ct.TreeSize

	// hasLockAnswered is set during an early fence, which reads the answer only after the ring's claim.
	hasLockAnswered bool

	hasPrefetchedWindow bool
	// inheritedWindow is that of a renewed term, and is valid only for the tree inheritedHead.
	inheritedWindow *window
	inheritedHead   ct.TreeHead
}

// takeOver makes this node the sequencer. It is safe at any time, also while
// another sequencer is alive. What it reads does not depend on the tree size.
func (t *takeover) takeOver() error {
	if t.recovery != nil {
		return t.recoverFromMirror()
	}
	if t.epoch.Counter != 0 {
		return t.enterEpoch() // A renewal has learned the boot IDs and claimed the epoch.
	}
	if t.cause == CauseMissingHeartbeat && !t.record.Exists() && t.isEarlyFenceDue() {
		return t.takeOverWithEarlyFence()
	}
	if err := t.readRecord(); err != nil {
		return err
	}
	// Boot IDs are learned before the epoch exists, so no earlier boot of a
	// follower can have acknowledged anything in it.
	if err := t.learnBootIDs(); err != nil {
		return err
	}
	if t.imported != nil && t.imported.isDryRun {
		return t.finishDryRun()
	}
	if err := t.searchForSuccessor(); err != nil {
		return err
	}
	if err := t.prepareRing(); err != nil {
		return err
	}
	// From here on the previous sequencer cannot commit.
	if err := t.claimEpoch(); err != nil {
		return err
	}
	return t.enterEpoch()
}

// enterEpoch is the part of a takeover that follows the claim.
func (t *takeover) enterEpoch() error {
	// From here on the previous sequencer cannot reach a majority, even if the lock rolls back.
	reports, err := t.fenceTwice()
	if err != nil {
		return err
	}
	// The latest tail is adopted, committed or not: the lock may have been rolled back.
	adopted := reports.FindLatestHead(t.record.Head)
	if adopted.Lifecycle == protocol.Importing {
		if adopted, err = t.adoptImportedTree(adopted); err != nil {
			return err
		}
	}
	if adopted, err = t.selectHead(reports, adopted); err != nil {
		return err
	}
	if err := t.adoptTail(reports, adopted); err != nil {
		return err
	}
	t.cutFirstBatch()
	if !t.record.Head.IsCreated() && t.head.CommittedSize == 0 {
		if err := t.confirmImportedHead(); err != nil {
			return err
		}
	}
	return t.awaitService()
}

// readRecord sets t.record. Without one, it proceeds only for an operator's command or on a restored lock.
func (t *takeover) readRecord() error {
	if t.record.Exists() {
		return nil // It is inherited, and claimEpoch finds any change.
	}
	if t.cause == CauseMissingHeartbeat && t.isHintCurrent() {
		t.record = t.hint
		return nil
	}
	knownEpoch, knownHead := t.latestEpoch, t.latestHead
	encoded, err := awaitResult(t, t.readLock)
	if err != nil {
		return fmt.Errorf("waiting for the lock: %w", err)
	}
	if t.cause == CauseMissingHeartbeat {
		if t.waitUntil(lockRecoveryTimeout, func() bool { return !t.canSequencerResume() || !t.isSequencerMissing() }); t.err != nil {
			return t.err
		}
	}
	if t.record, err = t.observeRecord(encoded); err != nil {
		return err
	}
	switch {
	case !t.record.Exists():
		return t.substituteRecord()
	case t.cause == CauseCreation:
		return t.resumeImport()
	case t.cause == CauseOperatorRecovery:
		t.probeStorageNodes() // Any node may know of a successor that the absent members could name.
	case t.record.Epoch.Counter > knownEpoch.Counter, t.cause == CauseMissingHeartbeat && !t.isSequencerMissing():
		return fmt.Errorf("%w: the lock holds epoch %v", errSuperseded, t.record.Epoch)
	default:
		t.detectLockRollback(knownHead)
	}
	return nil
}

// detectLockRollback compares t.record with a head that was known before its read. A promise proves
// nothing, because a fence may precede the claim.
func (t *takeover) detectLockRollback(known protocol.Head) {
	if t.record.Epoch.Counter < known.Epoch.Counter || t.record.Head.Size < known.CommittedSize {
		t.logLockRollback(known.Epoch, known.CommittedSize)
	}
}

func (t *takeover) logLockRollback(knownEpoch protocol.Epoch, committedSize ct.TreeSize) {
	t.logger.Error("the lock was rolled back; rolling it forward", "lock_epoch", t.record.Epoch, "storage_epoch", knownEpoch,
		"lock_size", t.record.Head.Size, "committed_size", committedSize)
}

// substituteRecord sets t.record.Head for a lock without a record, after asking
// every storage node whether it knows the shard.
func (t *takeover) substituteRecord() error {
	if t.cause != CauseCreation && t.cause != CauseOperatorRecovery && !t.isLockRestored() {
		return errors.New("storage holds the shard but the lock has no record of it, so the lock was wiped or is the wrong one; " +
			"check the lock's configuration, then run `tilelog recover`")
	}
	silent := t.probeStorageNodes()
	switch {
	case t.err != nil:
		return t.err
	case t.cause == CauseCreation:
		return t.prepareGenesisRecord(silent)
	case t.latestHead.IsCreated() && t.latestHead.Epoch.Counter == 0:
		t.record.Head = t.latestHead // The creation was interrupted, so no member need have a tail.
	case t.latestHead.IsCreated():
		// The latest head may be uncommitted, so only its membership is kept.
		pointer := protocol.Head{Epoch: protocol.Epoch{Counter: 1}, TreeHead: ct.TreeHead{Root: t.committer.frontier.Root()}, Membership: t.latestHead.Membership}
		t.record.Head = pointer.Authenticate(t.signer)
	default:
		return errors.New("neither the lock nor any storage node that answers knows the shard")
	}
	return nil
}

// learnBootIDs sets t.followers to the reachable members of the write set and of
// its planned successor.
func (t *takeover) learnBootIDs() error {
	membership := t.latestHead.Membership
	if t.cause == CauseCreation {
		membership = t.record.Head.Membership
	}
	members := membership.Members().Union(t.plan.writeSet).Union(t.requiredMembers)
	t.probePeers(members, func() bool {
		// A node that was not polling waits briefly for all: a member that answers later costs another epoch.
		wasPolling := t.isStandby() && t.requiredMembers == nil
		isSettled := wasPolling || t.env.Now().Sub(t.startTime) > pollInterval || members.Count(t.machine.isReachable) == len(members)
		return isSettled && t.cause != CauseOperatorRecovery && t.checkQuorumAvailable(membership) == nil
	})
	t.replicator.followers = t.machine.newFollowers(members)
	if t.err != nil || t.cause == CauseOperatorRecovery {
		return t.err
	}
	return t.checkQuorumAvailable(membership)
}

// newEpoch returns an epoch above all that this node has seen.
func (s *shard) newEpoch() protocol.Epoch {
	return protocol.Epoch{Counter: s.latestEpoch.Counter + 1, Nonce: s.env.Random(), Owner: s.machine.Name}
}

// claimEpoch swaps the record to a new epoch.
func (t *takeover) claimEpoch() error {
	const maxConflictCount = 3
	epoch := t.newEpoch()
	for previous, conflictCount := t.record.Epoch, 0; t.record.Epoch != epoch; conflictCount++ {
		// Repeated conflicts mean that the previous sequencer still commits, and may
		// always be faster. A fence stops it, and is safe without a claim, as after a rollback of the lock.
		if conflictCount > maxConflictCount {
			t.epoch = epoch
			t.replicator.startFenceRound(t.replicator.followers)
		}
		if err := t.swapEpoch(epoch); err != nil {
			return err
		}
		// Within the previous epoch, its sequencer has merely committed again.
		if !t.record.Exists() || t.record.Epoch != epoch && t.record.Epoch != previous {
			return fmt.Errorf("%w: the lock holds epoch %v", errSuperseded, t.record.Epoch)
		}
	}
	t.epoch = epoch
	return nil
}

// swapEpoch makes one attempt to write epoch to the lock, and sets t.record to the record afterwards.
func (t *takeover) swapEpoch(epoch protocol.Epoch) error {
	previous := t.record
	next := protocol.LockRecord{Epoch: epoch, Head: previous.Head, Restriction: t.restriction}.Authenticate(t.signer)
	encoded, err := awaitResult(t, func(callback func([]byte, error)) {
		t.env.SwapRecord(t.signer.ID, [][]byte{previous.Encoded}, next.Encoded, callTimeout, callback)
	})
	if err != nil {
		return fmt.Errorf("waiting for the lock: %w", err)
	}
	if t.record, err = t.observeRecord(encoded); t.record.Exists() && t.record.Epoch == previous.Epoch && previous.Head.IsAfter(t.record.Head) {
		t.logLockRollback(previous.Epoch, previous.Head.Size)
	}
	return err
}

// fenceTwice returns the reports of a takeover quorum of the latest head's membership.
// A member could promise and then roll back while the others are still being asked,
// so a second round shows that the whole quorum held the promise at once.
func (t *takeover) fenceTwice() (protocol.Reports, error) {
	t.minTailSize = t.observedCommitSize
	first := t.replicator.startFenceRound(t.replicator.followers)
	for {
		reports, err := t.awaitQuorum(first)
		if err != nil {
			return nil, err
		}
		if err := t.bindFollowers(reports); err != nil {
			return nil, err
		}
		// From here on the previous sequencer cannot sign, even if every disk and the lock roll back.
		if err := t.claimRing(reports); err != nil {
			return nil, err
		}
		second := t.replicator.startFenceRound(t.replicator.filterFollowers(reports.Contains))
		// The others count in no quorum. Binding them now saves a round trip if a member of the quorum lacks the tail.
		for _, f := range t.replicator.followers {
			if !reports.Contains(f.name) && f.replicationCount == 0 {
				t.replicator.bindFollower(f)
			}
		}
		// If a member fails between the rounds, the second is repeated with those that answered the first one late.
		isRepeatDue := func() bool {
			return !t.hasQuorum(second) && len(first.reports) > len(reports) && (second.pendingCount == 0 || t.env.Now().Sub(second.startTime) >= pollInterval)
		}
		t.waitUntil(callTimeout, func() bool {
			return t.hasQuorum(second) || isRepeatDue() || first.pendingCount+second.pendingCount == 0
		})
		if isRepeatDue() {
			continue
		}
		if reports, err = t.awaitQuorum(second); err != nil || !t.isRingClaimDue(reports) {
			return reports, err
		}
		if err := t.claimRing(reports); err != nil {
			return nil, err
		}
	}
}

func (t *takeover) hasQuorum(round *fenceRound) bool {
	if hasQuorum, isResumable := t.hasRingQuorum(round); isResumable {
		return hasQuorum
	}
	return t.hasDiskQuorum(round.reports)
}

func (t *takeover) hasDiskQuorum(reports protocol.Reports) bool {
	latest := reports.FindLatestHead(t.record.Head)
	// A former write set that is smaller than its successor may be wholly stale, so its cold start must not outrun a later head.
	hasUnfencedLaterHead := func(f *follower) bool {
		polled, _ := t.getReport(f.name)
		return !reports.Contains(f.name) && polled.GetLatestHead().IsAfter(latest) && polled.GetLatestHead().IsAuthentic(t.signer)
	}
	return latest.Membership.HasTakeoverQuorum(reports.IsTrusted, reports.Contains) &&
		(latest.Membership.HasMajority(reports.IsTrusted) || !slices.ContainsFunc(t.replicator.followers, hasUnfencedLaterHead))
}

// awaitQuorum returns the round's reports so far, once they form a takeover quorum.
func (t *takeover) awaitQuorum(round *fenceRound) (protocol.Reports, error) {
	t.waitUntil(2*callTimeout, func() bool { return t.hasQuorum(round) || round.pendingCount == 0 && !t.isAwaitingFollowers(round) })
	// An operator's recovery is judged by checkForRollback alone.
	if t.err == nil && !t.hasQuorum(round) && t.cause != CauseOperatorRecovery {
		// The head that selected the followers may be lost, or survive only on a
		// node that it no longer names.
		if latest := round.reports.FindLatestHead(t.record.Head); latest.Exists() {
			t.latestHead = latest
		}
		t.requiredMembers = t.latestHead.Membership.Members()
		return nil, verdict.NewQuorumRefusal(t.latestHead.Membership, round.reports.Contains)
	}
	return slices.Clip(round.reports), t.err
}

// bindFollowers sets t.bindings, which every later fence carries: all that the
// quorum knows, and this epoch's followers.
func (t *takeover) bindFollowers(reports protocol.Reports) error {
	var bindings protocol.Bindings
	for _, report := range reports {
		bindings = append(bindings, report.Bindings...)
	}
	// A late report may follow a fence with this term's own bindings, which an earlier quorum has let pass.
	isReused := func(binding protocol.Binding) bool {
		return binding.Counter >= t.epoch.Counter && !slices.Contains(t.replicator.bindings, binding)
	}
	if slices.ContainsFunc(bindings, isReused) {
		return fmt.Errorf("%w: epoch counter %d was used before", errSuperseded, t.epoch.Counter)
	}
	t.replicator.followers = t.replicator.filterFollowers(func(member topology.NodeName) bool { return !t.replicator.findFollower(member).hasRestarted })
	for _, f := range t.replicator.followers {
		f.isBound = false
		bindings = append(bindings, protocol.Binding{Member: f.name, BootID: f.bootID, Counter: t.epoch.Counter})
	}
	t.replicator.bindings = bindings.Merge(nil)
	return nil
}

// adoptTail sets t.adopted, and notes which followers hold it. It sends nothing.
func (t *takeover) adoptTail(reports protocol.Reports, adopted protocol.Head) error {
	for _, f := range t.replicator.followers {
		frontier, err := tree.ParseFrontier(adopted.Size, f.frontier)
		if err == nil && frontier.Root() == adopted.Root && reports.Get(f.name).Head.Checksum == adopted.Checksum {
			t.committer.frontier, f.verifiedSize, f.nextSize = frontier, adopted.Size, adopted.Size
		}
	}
	if t.committer.frontier.Root() != adopted.Root {
		return fmt.Errorf("no member's edge hashes give the root at tree size %d", adopted.Size)
	}
	if t.adopted = adopted; adopted.TreeHead == t.inheritedHead {
		t.committer.window = t.inheritedWindow
	}
	t.inheritedWindow = nil
	for _, f := range t.replicator.followers {
		t.replicator.compareFencedHead(f)
	}
	return nil
}

// cutFirstBatch starts the commit path, which copies the adopted tail to the followers that lack it.
func (t *takeover) cutFirstBatch() {
	t.head, t.committer.lifecycle = t.adopted, t.adopted.Lifecycle
	t.enterFirstMode()
	t.committer.resetCommitGap()
	t.committer.cutBatch()
	t.ring.chargeSuffix()
}

// awaitService waits until the term's first batch is published and its window is loaded.
func (t *takeover) awaitService() error {
	if err := t.waitWhileCopying(func() bool { return t.published.Exists() }); err != nil || t.committer.window != nil {
		return err
	}
	return t.loadWindow()
}

// waitWhileCopying waits for condition, for as long as the followers' copies of the tail make
// progress, or a claim of a generation or a read of the mirror is pending.
func (t *takeover) waitWhileCopying(condition func() bool) error {
	for !condition() {
		progress := t.replicator.countCopySteps()
		claim := t.committer.claim
		hasProgressed := t.waitUntil(2*callTimeout, func() bool {
			return condition() || t.replicator.countCopySteps() > progress || t.committer.claim != claim
		})
		if !hasProgressed && (!claim.isPending && t.replicator.mirrorReadCount == 0 || t.err != nil) {
			return errors.New("waiting for a majority of the write set and the lock to commit the adopted tail")
		}
	}
	return nil
}

// hasLostAdoptedTail reports whether every holder of the adopted tail went silent before it
// was copied, while a majority still answers. That majority has every committed entry.
func (t *takeover) hasLostAdoptedTail() bool {
	if !t.head.Exists() || t.published.Exists() || t.isAdoptedFromRing || t.cause == CauseCreation || t.cause == CauseOperatorRecovery {
		return false
	}
	isAnswering := func(member topology.NodeName) bool {
		report, _ := t.getReport(member)
		return report.Recovered && !t.machine.isSilent(member, crashTimeout)
	}
	return t.head.Membership.HasMajority(isAnswering) && !slices.ContainsFunc(t.replicator.followers, func(f *follower) bool {
		return f.verifiedSize >= t.adopted.Size && !t.machine.isSilent(f.name, crashTimeout)
	})
}
