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
// That takes reports from all but f of nodeCount storage nodes, none of which knows more than the record.
func (r LockRecord) ProvesAbsence(reports Reports, nodeCount, writeSetSize int) bool {
	return len(reports) >= max(nodeCount, writeSetSize)-writeSetSize/2 && !reports.FindLatestHead(r.Head).IsCreated() &&
		!slices.ContainsFunc(reports, func(report Report) bool { return report.Promised.Counter > r.Epoch.Counter })
}
