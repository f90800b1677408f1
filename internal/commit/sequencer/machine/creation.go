package machine

import (
	"cmp"
	"fmt"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// prepareGenesisRecord sets t.record.Head for a shard that neither the lock nor storage knows.
func (t *takeover) prepareGenesisRecord(silent []topology.Node) error {
	if t.latestHead.IsCreated() {
		return fmt.Errorf("%w in storage but not in the lock; run `tilelog recover`", ErrAlreadyExists)
	}
	if err := t.checkOwnWriteSetSize(); err != nil {
		return err
	}
	writeSet := t.selectWriteSet(nil)
	t.probePeers(writeSet, func() bool { return writeSet.Count(t.machine.isReachable) == len(writeSet) })
	if count := writeSet.Count(t.machine.isReachable); count < t.getSettings().WriteSetSize {
		return fmt.Errorf("a new shard needs storage nodes on %d hosts, but %d answer", t.getSettings().WriteSetSize, count)
	}
	// If the lock was rolled back, only a majority of a write set need know the shard.
	if hostCount := topology.CountHosts(silent); hostCount >= writeSet.Majority() {
		return fmt.Errorf("storage nodes on %d hosts do not answer node %s or lack the shard, and the limit is %d, because they might hold a shard with this key that the lock has lost; "+
			"start or reconnect them, or, if the key has never signed, stop them and run `tilelog node remove`: %v", hostCount, t.machine.Name, writeSet.Majority()-1, topology.ListNames(silent))
	}
	if t.refreshClock(writeSet); t.clock.agreedTime.IsZero() {
		return fmt.Errorf("a new shard needs a timestamp, but no majority of the clocks of %v is within %v", writeSet, maxClockOffset)
	}
	t.record.Head = t.newGenesisHead(writeSet)
	if t.committer.lifecycle == protocol.Importing {
		return nil
	}
	return t.checkCreation(t.record.Head.TreeHead)
}

// checkOwnWriteSetSize keeps this node's file from choosing a first write set in which it overrides the others.
func (t *takeover) checkOwnWriteSetSize() error {
	ownSize, fileCount, largerCount := t.getSettings().WriteSetSize, 0, 0
	for _, node := range t.env.Nodes() {
		if report, _ := t.getReport(node.Name); report.ProposedSettings.Exists() {
			if fileCount++; report.ProposedSettings.WriteSetSize > ownSize {
				largerCount++
			}
		}
	}
	if largerCount > 0 && 2*largerCount >= fileCount {
		return fmt.Errorf("node %s has write_set_size %d, but %d of %d storage nodes have a larger one; run `tilelog apply`", t.machine.Name, ownSize, largerCount, fileCount)
	}
	return nil
}

// checkCreation makes the checks of a cold start on tree before anything is written, so
// that a refusal leaves no lock record or promise that could block a later creation.
func (t *takeover) checkCreation(tree ct.TreeHead) error {
	head := protocol.Head{TreeHead: tree}
	var reports protocol.Reports
	for _, member := range t.record.Head.Membership.Current {
		report, _ := t.getReport(member)
		reports = append(reports, report)
	}
	if required := t.restriction.RequiredHead; !head.Covers(required) {
		return fmt.Errorf("%w: the key has signed a later checkpoint, of size %d", ErrHalted, required.Size)
	}
	if err := t.checkOwnEvidenceSources(t.record.Head); err != nil {
		return err
	}
	evidence, err := t.fetchEvidence()
	if conflict := evidence.checkDirectories(reports); conflict != nil && t.imported != nil {
		return fmt.Errorf("%w: %w", ErrInvalidImport, conflict)
	} else if conflict != nil {
		return fmt.Errorf("%w: %w", ErrHalted, conflict)
	}
	if conflict := cmp.Or(evidence.checkCoveredBy(head), evidence.checkGeneration(head)); conflict != nil {
		return fmt.Errorf("%w: it cannot start at tree size %d: %w", ErrHalted, tree.Size, conflict)
	}
	if err != nil {
		return fmt.Errorf("every witness and the mirror must answer: %w", err)
	}
	return nil
}
