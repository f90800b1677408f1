package machine

import (
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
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
	if size, _ := verdict.FindRaisedWriteSetSize(t.latestHead, t.listPolledReports(membership.Current)); size == 0 {
		sample := storageNodes[:min(len(storageNodes), successorSampleSize)]
		t.probePeers(topology.ListNames(sample), func() bool { return !slices.ContainsFunc(sample, t.isReportPending) })
	} else {
		silent := t.probeStorageNodes()
		if refusal := verdict.CheckSuccessorSearch(t.latestHead, t.listPolledReports(t.latestHead.Membership.Current), storageNodes, silent); refusal != nil {
			return refusal
		}
	}
	return t.learnBootIDs()
}

func (t *takeover) isReportPending(node topology.Node) bool {
	_, isKnown := t.getReport(node.Name)
	_, isFailing := t.machine.getFailureDuration(node.Name)
	return !isKnown && !isFailing && node.State != topology.StateDown
}
