package machine

import (
	"cmp"
	"fmt"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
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

// checkCreation returns the refusal of verdict.JudgeCreation for a shard that starts with tree.
func (t *takeover) checkCreation(tree ct.TreeHead) error {
	head := t.record.Head
	head.TreeHead = tree
	result, err := t.awaitVerdict(verdict.JudgeCreation, t.newFacts(t.listPolledReports(head.Membership.Current), head))
	if refusal := result.Refusal; refusal != nil && refusal.Reason == verdict.ReasonCopiedDirectories && t.imported != nil {
		return fmt.Errorf("%w: %s", ErrInvalidImport, refusal.Message)
	}
	return cmp.Or(err, result.Refusal.AsError())
}

// checkOwnEvidenceSources checks the survey of the standbys for a shard that no member has yet.
func (t *takeover) checkOwnEvidenceSources(head protocol.Head) error {
	facts := t.newFacts(nil, head)
	facts.Survey = t.surveyStandbys(head, false)
	return cmp.Or(facts.CheckSurvey(false).AsError(), t.err)
}

// listPolledReports has the zero Report for a member that does not answer.
func (s *shard) listPolledReports(members protocol.WriteSet) (reports protocol.Reports) {
	for _, member := range members {
		report, _ := s.getReport(member)
		reports = append(reports, report)
	}
	return reports
}
