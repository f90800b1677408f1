package node

import (
	"context"
	"slices"
	"sync"

	"navarretrust.example/tilelog/internal/base/version"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator/admin"
	"navarretrust.example/tilelog/internal/storage/placement"
)

func (n *node) openActivityService(c *components) error {
	admin.RegisterActivityServer(c.peerServer, func() admin.Activity { return n.readActivity(c) })
	return nil
}

func (n *node) readActivity(c *components) admin.Activity {
	activity := admin.Activity{
		Node: n.config.Name, BootID: string(c.registry.BootID()), Version: version.Get(),
		LockLeader: c.isLockLeader(), Traffic: admin.ReadTraffic(n.metrics),
	}
	_, activity.Waiting = c.refreshState()
	if c.sequencer == nil {
		return activity
	}
	for _, shard := range c.sequencer.Status() {
		for _, takeover := range shard.Takeovers {
			if takeover.Cause != machine.CauseCreation && takeover.Cause != machine.CauseNewMemberBoot {
				activity.Takeovers = append(activity.Takeovers, admin.Takeover{
					Time: takeover.Time, Shard: shard.Name, Epoch: uint64(takeover.Epoch.Counter), From: takeover.Predecessor, To: takeover.Epoch.Owner,
					Cause: string(takeover.Cause), Seconds: takeover.Duration.Seconds(), CommitGapSeconds: takeover.CommitGap.Seconds(),
				})
			}
		}
	}
	return activity
}

func (n *node) readOverview(ctx context.Context) (overview admin.Overview) {
	overview.Time = ct.NewTimestamp(n.options.Now())
	c := n.components.Load()
	if c == nil {
		overview.Status = n.readStatus(ctx)
		overview.Activity = []admin.Activity{{Node: n.config.Name, Version: version.Get(), Waiting: overview.Waiting}}
		return overview
	}
	var group sync.WaitGroup
	group.Go(func() { overview.Activity = n.collectActivity(ctx, c) })
	group.Go(func() { overview.Redundancy = n.readStorageRedundancy(ctx, c) })
	overview.Status = n.readStatus(ctx)
	group.Wait()
	overview.Redundancy = append(overview.Redundancy, n.computeWriteSetRedundancy(overview.Status)...)
	return overview
}

// collectActivity asks at most maxProbedNodeCount other nodes, first those whose
// roles have leadership, takeovers or submissions to report.
func (n *node) collectActivity(ctx context.Context, c *components) []admin.Activity {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	others := slices.DeleteFunc(slices.Clone(c.registry.Nodes()), func(member topology.Node) bool {
		return member.Name == n.config.Name || member.State == topology.StateDown
	})
	getRank := func(member topology.Node) int {
		return slices.IndexFunc([]topology.Role{topology.RoleLock, topology.RoleSequencer, topology.RoleSubmit, topology.RoleRead, topology.RoleStorage}, member.HasRole)
	}
	slices.SortStableFunc(others, func(a, b topology.Node) int { return getRank(a) - getRank(b) })
	probedCount := min(len(others), maxProbedNodeCount)
	activities := make([]admin.Activity, probedCount+1)
	var group sync.WaitGroup
	for i := range probedCount {
		// Status reports a node that does not answer.
		group.Go(func() { activities[i], _ = admin.FetchActivity(ctx, c.pool.Conn(others[i].Name, peer.Read)) })
	}
	activities[probedCount] = n.readActivity(c)
	group.Wait()
	return slices.DeleteFunc(activities, func(activity admin.Activity) bool { return activity.Node == "" })
}

func (n *node) computeWriteSetRedundancy(status admin.Status) (redundancy []admin.Redundancy) {
	for _, shard := range status.Shards {
		item := admin.Redundancy{Shard: shard.Name, Data: admin.WriteSetData, ExpectedCopies: n.config.WriteSetSize}
		for _, member := range status.Nodes {
			if member.State.IsServing() && slices.Contains(shard.WriteSet, member.Name) {
				item.Copies++
			}
		}
		if len(shard.WriteSet) > 0 {
			redundancy = append(redundancy, item)
		}
	}
	return redundancy
}

// readStorageRedundancy omits the segments of a shard that has none, or whose
// repair coordinator does not answer.
func (n *node) readStorageRedundancy(ctx context.Context, c *components) (redundancy []admin.Redundancy) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	partitions := make([]topology.Redundancy, len(n.config.Shards))
	var group sync.WaitGroup
	for i, shard := range n.config.Shards {
		group.Go(func() { partitions[i], _ = c.index.ReadRedundancy(ctx, shard.Name) }) // It fails only for an unknown shard.
	}
	segmentsByShard, _ := c.segments.ReadRedundancy(ctx)
	group.Wait()
	for i, shard := range n.config.Shards {
		segments := segmentsByShard[shard.Name]
		for data, copies := range map[admin.DataKind]int{admin.SegmentData: segments.FindFewestCopies(), admin.IndexData: partitions[i].FindFewestCopies()} {
			if copies >= 0 {
				redundancy = append(redundancy, admin.Redundancy{
					Shard: shard.Name, Data: data, Copies: copies, ExpectedCopies: min(n.config.WriteSetSize, placement.CopyCount),
				})
			}
		}
	}
	return redundancy
}
