package verdict

import (
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
)

// FindRaisedWriteSetSize returns the size that a majority of head's members proposes in reports, or else one
// member with a later revision. It is 0 unless it exceeds that of head.
func FindRaisedWriteSetSize(head protocol.Head, reports protocol.Reports) (size int, hasMajority bool) {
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

// CheckSuccessorSearch refuses a cold start on head while a storage node that was not heard may know of a
// larger write set. silent is the subset of storageNodes that did not answer.
func CheckSuccessorSearch(head protocol.Head, reports protocol.Reports, storageNodes, silent []topology.Node) *Refusal {
	size, hasMajority := FindRaisedWriteSetSize(head, reports)
	// One file may be wrong, so it alone does not prove that further hosts exist.
	lacksHosts := hasMajority && topology.CountHosts(storageNodes) < size
	if size == 0 || len(silent) == 0 && !lacksHosts {
		return nil
	}
	return NewRefusal(ReasonSuccessorUnknown, "a member's file has write_set_size %d, but the disks only %d, so the disks may have been restored; waiting for every storage node "+
		"(silent: %v; known hosts: %d); if no disk was restored, run `tilelog recover`",
		size, head.Settings.WriteSetSize, topology.ListNames(silent), topology.CountHosts(storageNodes))
}
