package machine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
	"navarretrust.example/tilelog/internal/format/ct"
)

// A recovery from the mirror is a takeover whose first head continues the ring on a new write set (O1 in
// journal/mirror-commits.md). The ring's claim makes its epoch unique, so a lock without a record gets none before the
// first commit. Until a member has accepted that head, a failure leaves nothing that prevents a read-only import.

// MirrorRecovery has the arguments of RecoverFromMirror.
type MirrorRecovery struct {
	// SignedNote is an optional checkpoint that the ring must cover.
	SignedNote []byte
	// IsCopyTrusted is that of verdict.JudgeRebuild.
	IsCopyTrusted bool
	// IsDryRun ends the recovery before it writes anything.
	IsDryRun bool
}

// RecoverFromMirror continues a synchronous shard from the bucket, on the storage nodes that
// answer. It does nothing for a shard that has a working sequencer.
func (m *Machine) RecoverFromMirror(name ct.ShardName, recovery MirrorRecovery, done func(error)) {
	m.startRecovery(name, Recovery{SignedNote: recovery.SignedNote}, &recovery, func(err error) {
		if errors.Is(err, errDryRunPassed) {
			err = nil
		}
		done(err)
	})
}

func (t *takeover) recoverFromMirror() error {
	writeSet, err := t.selectRecoveryWriteSet()
	if err != nil {
		return err
	}
	outside, err := t.inspectMirror()
	if err != nil {
		return err
	}
	if t.recovery.IsDryRun {
		return errDryRunPassed
	}
	t.probedMembers = writeSet // No head names them yet, and they must stay reachable.
	if err := t.claimRecoveryEpoch(); err != nil {
		return err
	}
	reports, err := t.fenceAllTwice()
	if err != nil {
		return err
	}
	facts := t.newRingFacts(reports)
	suffix, isDivergent, err := t.readSuffix(reports)
	facts.HasDivergentTail = isDivergent
	if err := cmp.Or(err, t.checkForFork(), verdict.JudgeRebuild(facts, outside, t.recovery.IsCopyTrusted)); err != nil {
		return err
	}
	adopted := facts.SelectResumedHead()
	if t.ring.suffix = suffix; !adopted.IsAfter(facts.Ring.Head) {
		err = t.adoptRingHead()
	}
	adopted.Membership, adopted.JoiningMembers = protocol.Membership{Current: writeSet}, writeSet
	adopted.Mirror.RebuildCounter = t.epoch.Counter
	if err := cmp.Or(err, t.adoptTail(reports, adopted)); err != nil {
		return err
	}
	storedHead := t.latestHead
	t.cutFirstBatch()
	if err = t.awaitService(); err != nil && !t.published.Exists() {
		t.latestHead = storedHead // The next poll reports the first head if a member has it.
	}
	t.probedMembers = nil
	return err
}

// selectRecoveryWriteSet sets t.record and the followers. It keeps the former members that answer, because one may have a later tail.
func (t *takeover) selectRecoveryWriteSet() (protocol.WriteSet, error) {
	encoded, err := awaitResult(t, t.readLock)
	if err != nil {
		return nil, fmt.Errorf("waiting for the lock: %w", err)
	}
	if t.record, err = t.observeRecord(encoded); err != nil {
		return nil, err
	}
	t.probeStorageNodes()
	survivors := slices.DeleteFunc(t.latestHead.Membership.Members(), func(member topology.NodeName) bool {
		report, _ := t.getReport(member)
		return !report.Head.Exists()
	})
	t.probePeers(t.selectWriteSet(survivors), func() bool { return t.err != nil })
	writeSet := t.selectWriteSet(survivors)
	// A running majority would not learn of another write set, and would keep serving its last checkpoint.
	if membership := t.latestHead.Membership; membership.HasMajority(t.isRecovered) {
		writeSet = slices.Clone(membership.Current)
	}
	writeSet = slices.DeleteFunc(writeSet, func(member topology.NodeName) bool { return !t.hasReport(member) })
	if size := t.machine.Settings[t.signer.Name].WriteSetSize; len(writeSet) < size {
		return nil, cmp.Or(t.err, fmt.Errorf("waiting for storage nodes on %d hosts, as write_set_size requires; %v answer", size, writeSet))
	}
	t.replicator.followers = t.machine.newFollowers(writeSet)
	return writeSet, t.err
}

// inspectMirror sets t.ringState, and refuses it on the polled reports. It does not observe the ring's
// head, after which this node would take the shard for created.
func (t *takeover) inspectMirror() (verdict.Evidence, error) {
	if t.mirror.Ring == nil {
		return verdict.Evidence{}, verdict.NewHalt(verdict.ReasonRingNotConfigured, "the file of node %s has no outside_evidence.mirror", t.machine.Name)
	}
	reports := t.listPolledReports(topology.ListNames(t.env.Nodes()))
	t.minTailSize = t.observedCommitSize
	outside, outsideErr := t.fetchEvidence()
	state, err := awaitResult(t, t.findRing)
	if err := cmp.Or(err, t.checkForFork()); err != nil {
		return outside, err
	}
	t.ringState = &state
	err = verdict.JudgeRebuild(t.newRingFacts(reports), outside, t.recovery.IsCopyTrusted)
	if outsideErr != nil && !errors.Is(err, ErrHalted) {
		err = fmt.Errorf("waiting for every witness and the mirror, which may show that the bucket was restored; remove a witness that is permanently lost from the cluster file: %w", outsideErr)
	}
	return outside, err
}

// claimRecoveryEpoch fences the lost cluster. It fails if the ring has changed since t.ringState.
func (t *takeover) claimRecoveryEpoch() error {
	if t.observe(t.ringState.Epoch, protocol.Head{}); !t.record.Exists() {
		t.epoch = t.newEpoch()
	} else if err := t.claimEpoch(); err != nil {
		return err
	}
	err := t.awaitRingClaim(*t.ringState, ring.Claim{Epoch: t.epoch, Restriction: t.restriction})
	if errors.Is(err, ring.ErrSuperseded) {
		return fmt.Errorf("waiting for another cluster to stop writing to the bucket: %w", err)
	}
	return err
}

// fenceAllTwice is fenceTwice for a write set that no head names, so that every member must answer.
func (t *takeover) fenceAllTwice() (reports protocol.Reports, _ error) {
	followers := t.replicator.followers
	for roundIndex := range 2 {
		round := t.replicator.startFenceRound(followers)
		if t.waitUntil(2*callTimeout, func() bool { return round.pendingCount == 0 }); t.err != nil || len(round.reports) < len(followers) {
			return nil, cmp.Or(t.err, errors.New("waiting for every member of the new write set to accept the fence"))
		}
		if reports = round.reports; roundIndex == 0 {
			if err := t.bindFollowers(reports); err != nil {
				return nil, err
			}
		}
	}
	for _, report := range reports {
		t.observeRestriction(report)
	}
	return reports, nil
}
