package machine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// An import is a creation whose first head is another log's tree:
//
//  1. ReserveImport puts a genesis head with protocol.Importing in the lock. It
//     makes Create fail, and no takeover commits on top of it.
//  2. Import stages the unsealed entries on the write set, without a head.
//  3. Once they give the final root, every member stores the first head, which is then committed.
//
// A failure before step 3 leaves nothing that a takeover could adopt.

const (
	// Genesis heads are never signed, so their timestamps only order them. The
	// write set of a reservation is replaced; that of a cutover may hold a head.
	reservationTimestamp, cutoverTimestamp, replacementTimestamp ct.Timestamp = 0, 1, 2
	// stagingTimeout is for one chunk. It exceeds callTimeout, because a failure discards all earlier chunks.
	stagingTimeout = 20 * time.Second
	// maxSourceClockLead is how far an import may move the log into the future.
	maxSourceClockLead = time.Second
)

var (
	// ErrInvalidImport refuses an import that a retry cannot complete.
	ErrInvalidImport = errors.New("invalid import")

	errReserved = fmt.Errorf("%w as an import, which only `tilelog import cutover` completes", ErrAlreadyExists)
	// errDryRunPassed ends the term of a successful CheckImport.
	errDryRunPassed = errors.New("the dry run passed")
)

// ImportedTree is the final tree of a log that signs nothing any more.
type ImportedTree struct {
	// Head has the latest timestamp of any entry or checkpoint.
	Head ct.TreeHead
	// SignedNote is a checkpoint of Head or of a prefix that covers the base.
	SignedNote []byte
	IsFrozen   bool
	// IsPinned makes SignedNote, which must be of Head, the shard's only checkpoint. It implies IsFrozen.
	IsPinned bool
	// ReadChunk calls back with the next chunk, or with nil after the last. The
	// first ones have the pages of the base, whose segments must be durable, and together they carry
	// every issuer of the tree.
	ReadChunk func(callback func(*protocolpb.Chunk, error))

	isDryRun bool
}

// ReserveImport keeps a shard from being created in any way but Import.
func (m *Machine) ReserveImport(name ct.ShardName, done func(error)) {
	m.Import(name, nil, func(err error) {
		if errors.Is(err, errReserved) {
			err = nil
		}
		done(err)
	})
}

// CheckImport verifies that the lock, the storage nodes, the clocks and the outside
// evidence would admit an Import of the checkpoint signedNote. It writes neither to
// the lock nor to storage.
func (m *Machine) CheckImport(name ct.ShardName, signedNote []byte, lastEntryTimestamp ct.Timestamp, isPinned bool, done func(error)) {
	m.Import(name, &ImportedTree{Head: ct.TreeHead{Timestamp: lastEntryTimestamp}, SignedNote: signedNote, IsPinned: isPinned, isDryRun: true}, func(err error) {
		if errors.Is(err, errDryRunPassed) {
			err = nil
		}
		done(err)
	})
}

// finishDryRun makes those checks of a cutover that follow claimEpoch and need no entries.
func (t *takeover) finishDryRun() error {
	signed, err := t.signer.VerifyCheckpoint(t.imported.SignedNote)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidImport, err)
	}
	if err := t.checkSourceClock(signed.Timestamp, t.record.Head.Membership.Current); err != nil {
		return err
	}
	if err := t.checkSourceClock(t.imported.Head.Timestamp, t.record.Head.Membership.Current); err != nil {
		return fmt.Errorf("%w: an entry is newer than the checkpoint: %w", ErrInvalidImport, err)
	}
	if t.imported.IsPinned {
		return cmp.Or(t.checkPinnedTree(signed), errDryRunPassed)
	}
	return cmp.Or(t.checkCreation(signed.TreeHead), errDryRunPassed)
}

// checkPinnedTree refuses a source that has fewer entries than the mirror could supply.
// Evidence without entries does not block it, because the shard will sign no checkpoint.
func (t *takeover) checkPinnedTree(signed ct.Checkpoint) error {
	if err := t.checkOwnEvidenceSources(t.record.Head); err != nil {
		return err
	}
	evidence, err := t.fetchEvidence()
	if mirror := cmp.Or(evidence.Mirror, evidence.PartialMirror); mirror == nil && evidence.HasMirror {
		return fmt.Errorf("the mirror must answer, because it may have more entries than the source; if it is permanently lost, remove it from the cluster file: %w", err)
	} else if mirror != nil && mirror.Complete.Size > signed.Size {
		return fmt.Errorf("%w: the mirror has %d entries, but the source only %d", ErrInvalidImport, mirror.Complete.Size, signed.Size)
	}
	if evidence.Head.Size > signed.Size {
		t.logger.Warn("the imported tree lacks entries that the log has signed", "tree_size", signed.Size, "evidence_size", evidence.Head.Size)
	}
	return t.err
}

func (t *takeover) checkSourceClock(timestamp ct.Timestamp, writeSet protocol.WriteSet) error {
	if lead := timestamp.Time().Sub(t.refreshClock(writeSet).Time()); lead > maxSourceClockLead {
		return fmt.Errorf("the source's last timestamp is %v ahead of the cluster's clocks", lead)
	}
	return nil
}

// Import creates a shard that continues imported. After any error other than
// ErrInvalidImport, a standby may still complete the creation.
func (m *Machine) Import(name ct.ShardName, imported *ImportedTree, done func(error)) {
	m.runCommand(name, done, func(s *shard) error {
		if s.latestHead.IsCreated() {
			return ErrAlreadyExists
		}
		s.startTerm(CauseCreation, done)
		s.term.committer.lifecycle, s.term.takeover.imported = protocol.Importing, imported
		return nil
	})
}

// resumeImport continues a creation that found a lock record, if both are imports.
func (t *takeover) resumeImport() error {
	switch {
	case t.record.Head.IsCreated():
		return ErrAlreadyExists
	case t.imported == nil:
		return errReserved
	case t.record.Head.Timestamp == reservationTimestamp:
		return t.substituteRecord()
	default:
		return t.replaceLostMembers()
	}
}

// replaceLostMembers gives t.record.Head a write set without the silent members of an earlier cutover.
//
// It keeps a majority of that set. A first head is committed only after every member has stored it, and a
// set without a head is fenced on every member, so a takeover of either set finds what the other has
// committed, despite f rollbacks. A second replacement would not keep that intersection.
func (t *takeover) replaceLostMembers() error {
	members := t.record.Head.Membership.Current
	isSilent := func(member topology.NodeName) bool {
		_, isKnown := t.getReport(member)
		return !isKnown || !t.machine.isReachable(member)
	}
	if t.probePeers(members, func() bool { return members.Count(isSilent) == 0 }); members.Count(isSilent) == 0 {
		return t.err
	}
	silentHostCount := topology.CountHosts(t.probeStorageNodes())
	survivors := slices.DeleteFunc(slices.Clone(members), isSilent)
	if t.err != nil || len(survivors) == len(members) {
		return t.err
	}
	writeSet := t.selectWriteSet(survivors)
	keptCount := writeSet.Count(func(member topology.NodeName) bool { return slices.Contains(survivors, member) })
	if t.latestHead.IsCreated() || t.record.Head.Timestamp == replacementTimestamp || silentHostCount >= members.Majority() ||
		keptCount < members.Majority() || len(writeSet) != len(members) || writeSet.Count(isSilent) > 0 {
		return fmt.Errorf("waiting for %v, which an earlier cutover has chosen for the write set; if one is permanently lost, "+
			"start a node with its name and an empty data directory", slices.DeleteFunc(slices.Clone(members), func(member topology.NodeName) bool { return !isSilent(member) }))
	}
	t.record.Head = protocol.Head{
		TreeHead: ct.TreeHead{Root: t.record.Head.Root, Timestamp: replacementTimestamp}, Membership: protocol.Membership{Current: writeSet}, Lifecycle: protocol.Importing,
	}.Authenticate(t.signer)
	return nil
}

func (t *takeover) newGenesisHead(writeSet protocol.WriteSet) protocol.Head {
	genesis := protocol.Head{TreeHead: ct.TreeHead{Root: t.committer.frontier.Root()}, Membership: protocol.Membership{Current: writeSet}, Lifecycle: t.committer.lifecycle}
	if t.imported != nil {
		genesis.Timestamp = cutoverTimestamp
	}
	return genesis.Authenticate(t.signer)
}

// adoptImportedTree stages t.imported on every follower, and returns the head
// that the takeover adopts instead of genesis.
func (t *takeover) adoptImportedTree(genesis protocol.Head) (protocol.Head, error) {
	if t.imported == nil {
		t.latestHead = genesis // Any later head was lost with a disk before its commit.
		return genesis, errReserved
	}
	adopted := protocol.Head{TreeHead: t.imported.Head, Membership: genesis.Membership}
	if t.imported.IsFrozen {
		adopted.Lifecycle = protocol.Frozen
	}
	signed, err := t.signer.VerifyCheckpoint(t.imported.SignedNote)
	if err != nil {
		return genesis, fmt.Errorf("%w: %w", ErrInvalidImport, err)
	}
	if err := t.checkSourceClock(adopted.Timestamp, genesis.Membership.Current); err != nil {
		return genesis, err
	}
	if t.imported.IsPinned {
		if signed.Size != adopted.Size {
			return genesis, fmt.Errorf("%w: the checkpoint to pin has size %d, expected %d", ErrInvalidImport, signed.Size, adopted.Size)
		}
		if err := t.checkPinnedTree(signed); err != nil {
			return genesis, err
		}
		adopted.Lifecycle, adopted.PinnedCheckpoint = protocol.Frozen, t.signer.RemoveOtherSignatures(signed)
	}
	containsSigned := false
	for {
		chunk, err := awaitResult(t, t.imported.ReadChunk)
		if err != nil {
			return genesis, fmt.Errorf("receive the imported entries: %w", err)
		}
		if chunk == nil {
			break
		}
		err = t.extendFrontier(chunk, func() {
			containsSigned = containsSigned || t.committer.frontier.Size() == signed.Size && t.committer.frontier.Root() == signed.Root
		})
		if err != nil {
			return genesis, fmt.Errorf("%w: %w", ErrInvalidImport, err)
		}
		adopted.Checksum = adopted.Checksum.Extend(chunk.Entries)
		if err := t.stageChunk(chunk); err != nil {
			return genesis, err
		}
	}
	if !containsSigned || !adopted.Covers(signed.TreeHead) || t.committer.frontier.Size() != adopted.Size || t.committer.frontier.Root() != adopted.Root {
		return genesis, fmt.Errorf("%w: %d entries do not give both the signed root at size %d and the final root at size %d",
			ErrInvalidImport, t.committer.frontier.Size(), signed.Size, adopted.Size)
	}
	for _, f := range t.replicator.followers {
		f.nextSize = adopted.Size
	}
	return adopted.Authenticate(t.signer), nil
}

// confirmImportedHead withholds the first commit until every member, or every member of a replacement, has held t.head at one time. A member
// without a head tells others that the shard does not exist, and an emptied one becomes ready on that answer.
func (t *takeover) confirmImportedHead() error {
	t.committer.isCommitWithheld = true
	if next := t.selectImportReplacement(); next != nil {
		t.head.Membership.Next = next
		t.committer.cutBatch()
	}
	head, members := t.head, t.head.Membership.Current
	if head.Membership.Next != nil {
		members = head.Membership.Next
	}
	errIncomplete := fmt.Errorf("waiting for all of %v to store the imported tree; start the missing ones, with an empty data directory if necessary", members)
	if t.waitWhileCopying(func() bool { return members.Count(t.replicator.hasAccepted(head)) == len(members) }) != nil {
		return errIncomplete
	}
	// Only the boot that has accepted head answers the fence.
	round := t.replicator.startFenceRound(t.replicator.followers)
	if t.waitUntil(2*callTimeout, func() bool { return round.pendingCount == 0 }); members.Count(round.reports.Contains) < len(members) {
		return errIncomplete
	}
	t.committer.isCommitWithheld = false
	return nil
}

// selectImportReplacement returns the write set that confirms the first head instead of one that has lost a member, or nil.
//
// The conditions are those of replaceLostMembers, and for its reasons. A running majority has the head, so the
// change is a joint one, and no storage node that answers may have the head of another cutover's write set.
func (t *takeover) selectImportReplacement() protocol.WriteSet {
	current, next := t.head.Membership.Current, t.plan.writeSet
	isFollower := func(member topology.NodeName) bool { return t.replicator.findFollower(member) != nil }
	isKept := func(member topology.NodeName) bool { return slices.Contains(next, member) }
	if t.head.Membership.Next != nil || t.record.Head.Timestamp != cutoverTimestamp || !slices.Equal(t.record.Head.Membership.Current, current) ||
		current.Count(isFollower) == len(current) || current.Count(isKept) < current.Majority() || len(next) != len(current) || next.Count(isFollower) < len(next) {
		return nil
	}
	hasOtherHead := func(node topology.Node) bool {
		report, _ := t.getReport(node.Name)
		head := report.GetLatestHead()
		return head.IsCreated() && !slices.Equal(head.Membership.Current, current)
	}
	if topology.CountHosts(t.probeStorageNodes()) >= current.Majority() || t.err != nil || slices.ContainsFunc(t.env.Nodes(), hasOtherHead) {
		return nil
	}
	return next
}

// extendFrontier appends chunk to t.frontier, and calls visitSize at each size.
func (t *takeover) extendFrontier(chunk *protocolpb.Chunk, visitSize func()) error {
	roots, rootsErr := ct.ParseHashes(chunk.Base.GetSegmentRoots())
	leaves, leavesErr := ct.ParseLeaves(chunk.Entries)
	if err := errors.Join(rootsErr, leavesErr); err != nil {
		return err
	}
	if first := chunk.Base.GetFirstSegment(); len(roots) > 0 && max(first, chunk.Start) < ct.MaxTreeSize {
		// Members refuse a start that implies another segment size than theirs.
		height := 0
		for (first+uint64(len(roots)))<<height < chunk.Start {
			height++
		}
		if ct.TreeSize(first<<height) != t.committer.frontier.Size() {
			return fmt.Errorf("segment roots start at %d, expected %d", first<<height, t.committer.frontier.Size())
		}
		t.committer.frontier.Append(height, roots...)
	}
	if ct.TreeSize(chunk.Start) != t.committer.frontier.Size() {
		return fmt.Errorf("chunk starts at %d, expected %d", chunk.Start, t.committer.frontier.Size())
	}
	visitSize()
	for _, leaf := range leaves {
		t.committer.frontier.Append(0, leaf.Hash())
		visitSize()
	}
	return nil
}

// stageChunk needs every follower, as the fence of a new write set does.
func (t *takeover) stageChunk(chunk *protocolpb.Chunk) error {
	pendingCount := len(t.replicator.followers)
	for _, f := range t.replicator.followers {
		operation := &protocolpb.Request_Append{Append: &protocolpb.Append{Epoch: t.epoch.Encode(), Chunk: chunk}}
		request := &protocolpb.Request{Shard: string(t.signer.Name), BootId: uint64(f.bootID), Operation: operation}
		t.env.CallMember(f.name, request, stagingTimeout, func(response *protocolpb.Response, err error) {
			if t.err != nil {
				return
			}
			defer t.shard.advance()
			if pendingCount--; response.GetRefusal() != protocolpb.Refusal_REFUSAL_NONE {
				err = fmt.Errorf("%s answered %s", f.name, response.GetRefusal())
			}
			if err != nil {
				t.fail(fmt.Errorf("stage the imported entries from %d: %w", chunk.Start, err))
			}
		})
	}
	if !t.waitUntil(stagingTimeout+callTimeout, func() bool { return pendingCount == 0 }) {
		return errors.New("waiting for every member to stage the imported entries")
	}
	return nil
}
