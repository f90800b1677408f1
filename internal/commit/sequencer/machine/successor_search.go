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
func (t *term) searchForSuccessor() error {
	membership := t.latestHead.Membership
	// The operator's commands have probed every storage node.
	if t.cause == CauseCreation || t.cause == CauseOperatorRecovery || membership.HasMajority(t.isRecovered) {
		return nil
	}
	storageNodes := topology.SelectByRole(t.env.Nodes(), topology.RoleStorage)
	if t.getRaisedWriteSetSize() == 0 {
		sample := storageNodes[:min(len(storageNodes), successorSampleSize)]
		t.probePeers(topology.ListNames(sample), func() bool { return !slices.ContainsFunc(sample, t.isReportPending) })
	} else {
		silent := t.probeStorageNodes()
		if size := t.getRaisedWriteSetSize(); size > 0 && (len(silent) > 0 || topology.CountHosts(storageNodes) < size) {
			return fmt.Errorf("the files have write_set_size %d, but the disks only %d, so the disks may have been restored; waiting for every storage node, "+
				"on at least %[1]d hosts (silent: %[3]v); if no disk was restored, run `tilelog recover`", size, t.latestHead.Settings.WriteSetSize, topology.ListNames(silent))
		}
	}
	return t.learnBootIDs()
}

func (t *term) isReportPending(node topology.Node) bool {
	_, isKnown := t.getReport(node.Name)
	_, isFailing := t.machine.getFailureDuration(node.Name)
	return !isKnown && !isFailing && node.State != topology.StateDown
}

// getRaisedWriteSetSize returns the size that a majority of the members proposes, or 0 unless it exceeds that of latestHead.
func (t *term) getRaisedWriteSetSize() int {
	head := t.latestHead
	var reports protocol.Reports
	for _, member := range head.Membership.Current {
		report, _ := t.getReport(member)
		reports = append(reports, report)
	}
	if size := protocol.SelectSettings(head.Settings, head.Membership.Current, reports).WriteSetSize; head.Settings.Exists() && size > head.Settings.WriteSetSize {
		return size
	}
	return 0
}
