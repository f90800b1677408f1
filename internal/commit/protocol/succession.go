package protocol

import (
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
)

// A write set that has a successor never signs again (I9), because a majority of it has
// accepted a head that names the successor, and every takeover quorum includes one of those
// members with a disk that is not stale. A disk therefore stays stale until it again holds
// a head as late as any that it may have lost: a member's tail, or on any other storage
// node Report.CommittedHead. See journal/write-set-succession.md.

// ProvesOutside reports whether node is in no write set, and r.Head is as late as any head by
// which it left one. latest and published are the result of a CheckpointRead that began in
// the node's current boot. The lock alone proves nothing, because it may have been rolled back.
func (r LockRecord) ProvesOutside(node topology.NodeName, latest Head, published ct.TreeHead) bool {
	return r.Head.IsCreated() && r.Head.Covers(published) &&
		!slices.Contains(r.Head.Membership.Members().Union(latest.Membership.Members()), node)
}

// ProvesAbsence reports whether the shard has yet to be created, as opposed to lost by the lock.
// That takes reports from all but f hosts of storageNodes, none of which knows more than the record. A host
// counts only if all of its nodes have reported, because any one of them may be a member.
func (r LockRecord) ProvesAbsence(reports Reports, storageNodes []topology.Node, writeSetSize int) bool {
	hasReported := map[topology.NodeName]bool{}
	for i := range reports {
		hasReported[reports[i].Member] = true
	}
	silent := slices.DeleteFunc(slices.Clone(storageNodes), func(node topology.Node) bool { return hasReported[node.Name] })
	unknownHostCount := max(0, writeSetSize-topology.CountHosts(storageNodes))
	return unknownHostCount+topology.CountHosts(silent) <= writeSetSize/2 && !r.MayBeCreated(reports)
}

// MayBeCreated reports whether the record or a report shows a creation, or a report shows
// an attempt at one that the record lacks.
func (r LockRecord) MayBeCreated(reports Reports) bool {
	return reports.FindLatestHead(r.Head).IsCreated() ||
		slices.ContainsFunc(reports, func(report Report) bool { return report.Promised.Counter > r.Epoch.Counter })
}
