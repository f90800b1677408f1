package machine

import (
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
)

// successorSampleSize bounds the storage nodes that an ordinary cold start probes.
const successorSampleSize = 64

// searchForSuccessor precedes the claim of a cold start. A former write set that is smaller than
// its successor tolerates fewer than f stale disks, so only another node may know of that successor.
func (t *takeover) searchForSuccessor() error {
	membership := t.latestHead.Membership
	// The operator's commands have probed every storage node.
	if t.cause == CauseCreation || t.cause == CauseOperatorRecovery || membership.HasMajority(t.isRecovered) {
		return nil
	}
	storageNodes := topology.SelectByRole(t.env.Nodes(), topology.RoleStorage)
	if size, _ := t.getRaisedWriteSetSize(); size == 0 {
		sample := storageNodes[:min(len(storageNodes), successorSampleSize)]
		t.probePeers(topology.ListNames(sample), func() bool { return !slices.ContainsFunc(sample, t.isReportPending) })
	} else {
		silent := t.probeStorageNodes()
		// One file may be wrong, so it alone does not prove that further hosts exist.
		if size, hasMajority := t.getRaisedWriteSetSize(); size > 0 && (len(silent) > 0 || hasMajority && topology.CountHosts(storageNodes) < size) {
			return fmt.Errorf("a member's file has write_set_size %d, but the disks only %d, so the disks may have been restored; waiting for every storage node "+
				"(silent: %v; known hosts: %d); if no disk was restored, run `tilelog recover`",
				size, t.latestHead.Settings.WriteSetSize, topology.ListNames(silent), topology.CountHosts(storageNodes))
		}
	}
	return t.learnBootIDs()
}

func (t *takeover) isReportPending(node topology.Node) bool {
	_, isKnown := t.getReport(node.Name)
	_, isFailing := t.machine.getFailureDuration(node.Name)
	return !isKnown && !isFailing && node.State != topology.StateDown
}

// getRaisedWriteSetSize returns the size that a majority of the members proposes, or else one member with a later
// revision. It is 0 unless it exceeds that of latestHead.
func (t *takeover) getRaisedWriteSetSize() (size int, hasMajority bool) {
	head := t.latestHead
	var reports protocol.Reports
	for _, member := range head.Membership.Current {
		report, _ := t.getReport(member)
		reports = append(reports, report)
	}
	if !head.Settings.Exists() {
		return 0, false
	}
	if size := protocol.SelectSettings(head.Settings, head.Membership.Current, reports).WriteSetSize; size > head.Settings.WriteSetSize {
		return size, true
	}
	for _, report := range reports {
		if proposed := report.ProposedSettings; proposed.Revision > head.Settings.Revision && proposed.WriteSetSize > head.Settings.WriteSetSize {
			return proposed.WriteSetSize, false
		}
	}
	return 0, false
}
