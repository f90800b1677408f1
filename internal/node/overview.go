package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"navarretrust.example/tilelog/internal/base/version"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator/admin"
	"navarretrust.example/tilelog/internal/operator/diagnosis"
	"navarretrust.example/tilelog/internal/storage/placement"
)

func (n *node) openActivityService(c *components) error {
	admin.RegisterActivityServer(c.peerServer, func() admin.Activity { return n.readActivity(c) })
	return nil
}

func (n *node) readActivity(c *components) admin.Activity {
	activity := admin.Activity{
		Node: n.config.Name, BootID: string(c.registry.BootID()), NodeDescription: n.describeNode(c), Observations: n.readObservations(c),
		LockLeader: c.isLockLeader(), Traffic: admin.ReadTraffic(n.metrics),
	}
	activity.Version = version.Get()
	if c.sequencer == nil {
		return activity
	}
	for _, shard := range c.sequencer.Status() {
		for _, takeover := range shard.Takeovers {
			if takeover.Cause != machine.CauseCreation && takeover.Cause != machine.CauseNewMemberBoot {
				activity.Takeovers = append(activity.Takeovers, admin.Takeover{
					Time: takeover.Time, Shard: shard.Name, Epoch: uint64(takeover.Epoch.Counter), From: takeover.Predecessor, To: takeover.Epoch.Owner,
					Cause: string(takeover.Cause), Seconds: takeover.Duration.Seconds(), CommitGapSeconds: takeover.CommitGap.Seconds(),
					IsPlanned: takeover.Cause == machine.CauseHandover,
				})
			}
		}
	}
	return activity
}

func (n *node) readOverview(ctx context.Context) (overview admin.Overview) {
	now := n.options.Now()
	overview.Time = ct.NewTimestamp(now)
	c := n.components.Load()
	if c == nil {
		overview.Status = n.readStatus(ctx)
		overview.Activity = []admin.Activity{}
		overview.Report = diagnosis.NewStartupReport(n.config.Name, overview.Waiting)
		return overview
	}
	var group sync.WaitGroup
	var shards []diagnosis.Shard
	file := n.getFile()
	var lockErr error
	var lockAlarms []*etcdserverpb.AlarmMember
	group.Go(func() { overview.Activity = n.collectActivity(ctx, c) })
	group.Go(func() { shards = n.readStorageRedundancy(ctx, c, file) })
	group.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		_, lockErr = c.lock.Get(ctx, file.Logs[0].ID)
	})
	if len(n.config.ExternalLock.Endpoints) > 0 { // The embedded lock clears its own alarms.
		group.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, statusTimeout)
			defer cancel()
			lockAlarms, _ = c.lock.ListAlarms(ctx) // lockErr reports a lock that does not answer.
		})
	}
	overview.Status = n.readFileStatus(ctx, file)
	group.Wait()
	cluster := file.newCluster(now, overview.Status, overview.Activity, shards)
	cluster.LockError, cluster.LockAlarms = lockErr, lockAlarms
	overview.Report, overview.Redundancy = cluster.BuildReport(), n.listRedundancy(overview.Status, shards)
	for i, shard := range overview.Shards {
		overview.Shards[i].MirrorStatus = cluster.FindMirrorStatus(shard.Name)
	}
	overview.Submissions, overview.Reads = cluster.MergeTraffic()
	return overview
}

// newCluster completes shards, which is in the order of status.Shards and f.Shards.
func (f *loadedFile) newCluster(now time.Time, status admin.Status, activities []admin.Activity, shards []diagnosis.Shard) diagnosis.Cluster {
	cluster := diagnosis.Cluster{Time: now, WriteSetSize: f.WriteSetSize, Shards: shards}
	byName := map[topology.NodeName]admin.Activity{}
	for _, activity := range activities {
		byName[activity.Node] = activity
	}
	for _, member := range status.Nodes {
		cluster.Nodes = append(cluster.Nodes, diagnosis.Node{Node: member, NodeDescription: byName[member.Name].NodeDescription, Observations: byName[member.Name].Observations})
	}
	for i, queried := range status.Shards {
		shard := &shards[i]
		shard.Name, shard.LogID, shard.IsNotCreated, shard.WriteSet = queried.Name, f.Logs[i].ID[:], queried.NotCreated, queried.WriteSet
		if queried.Error == "" {
			shard.CheckpointTime, shard.MirrorMode, shard.IsSuspended = queried.Timestamp.Time(), queried.MirrorMode, queried.Suspended
		}
	}
	return cluster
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

// listRedundancy omits the segments of a shard that has none, or whose repair coordinator does not answer.
func (n *node) listRedundancy(status admin.Status, shards []diagnosis.Shard) (redundancy []admin.Redundancy) {
	for i, shard := range status.Shards {
		addItem := func(data admin.DataKind, copies, expectedCopies int) {
			if copies >= 0 && !shard.NotCreated {
				redundancy = append(redundancy, admin.Redundancy{Shard: shard.Name, Data: data, Copies: copies, ExpectedCopies: expectedCopies})
			}
		}
		if len(shard.WriteSet) > 0 {
			addItem(admin.WriteSetData, protocol.WriteSet(shard.WriteSet).Count(func(name topology.NodeName) bool {
				member, _ := topology.Find(status.Nodes, name)
				return member.State.IsServing()
			}), n.config.WriteSetSize)
		}
		copyCount := min(n.config.WriteSetSize, placement.CopyCount)
		addItem(admin.SegmentData, shards[i].Segments.FindFewestCopies(), copyCount)
		addItem(admin.IndexData, shards[i].Partitions.FindFewestCopies(), copyCount)
	}
	return redundancy
}

// readStorageRedundancy sets only the counts of segments and partitions, for each configured shard.
func (n *node) readStorageRedundancy(ctx context.Context, c *components, file *loadedFile) []diagnosis.Shard {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	shards := make([]diagnosis.Shard, len(file.Shards))
	var group sync.WaitGroup
	for i, shard := range file.Shards {
		group.Go(func() { shards[i].Partitions, _ = c.index.ReadRedundancy(ctx, shard.Name) }) // It fails only for an unknown shard.
	}
	segmentsByShard, _ := c.segments.ReadRedundancy(ctx) // After an error, it lacks some shards.
	group.Wait()
	for i, shard := range file.Shards {
		shards[i].Segments, shards[i].HasSegmentCounts = segmentsByShard[shard.Name]
	}
	return shards
}
