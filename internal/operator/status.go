package operator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/traffic"
	"navarretrust.example/tilelog/internal/operator/admin"
	"navarretrust.example/tilelog/internal/operator/diagnosis"
	"navarretrust.example/tilelog/internal/operator/operatorpb"
)

const maxConcurrentCalls = 128

// NodeStatus is a row of the membership table, with the State that the node itself
// reports. A node that does not answer is down, and has no description.
type NodeStatus struct {
	topology.Node
	operatorpb.NodeDescription
	Error string `json:"error,omitempty"`
}

func (node NodeStatus) hasLog(log *ct.Log) bool {
	return slices.ContainsFunc(node.LogIDs, func(id []byte) bool { return bytes.Equal(id, log.ID[:]) })
}

// ShardState is a shard's stage in its lifecycle.
type ShardState string

// The shard states.
const (
	ShardNotCreated ShardState = "not-created"
	ShardActive     ShardState = "active"
	ShardSuspended  ShardState = "suspended"
	ShardFrozen     ShardState = "frozen"
	ShardRetired    ShardState = "retired"
	// ShardUnavailable means that no majority of the write set answers.
	ShardUnavailable ShardState = "unavailable"
)

// ShardStatus is a shard's identity, and its state according to its write set.
type ShardStatus struct {
	Name          ct.ShardName `json:"name"`
	Origin        string       `json:"origin"`
	LogID         []byte       `json:"log_id"`
	NotAfterStart time.Time    `json:"not_after_start"`
	NotAfterLimit time.Time    `json:"not_after_limit"`

	State          ShardState        `json:"state"`
	Error          string            `json:"error,omitempty"`
	Sequencer      topology.NodeName `json:"sequencer,omitempty"`
	WriteSet       protocol.WriteSet `json:"write_set,omitempty"`
	TreeSize       ct.TreeSize       `json:"tree_size"`
	CheckpointTime time.Time         `json:"checkpoint_time,omitzero"`
	// MirrorMode is the mode in force, if CheckpointTime is set. A shard without a mirror is asynchronous.
	MirrorMode protocol.MirrorMode `json:"mirror_mode"`
	// Only ReadStatus sets MirrorStatus.
	operatorpb.MirrorStatus
	// Element i of Segments and of Partitions counts those with i copies. Only ReadStatus sets them.
	Segments   topology.Redundancy `json:"segments_by_copy_count,omitzero"`
	Partitions topology.Redundancy `json:"index_partitions_by_copy_count,omitzero"`
	// hasSegmentCounts is false if the repair coordinator did not answer.
	hasSegmentCounts bool
}

// Status describes the whole cluster.
type Status struct {
	Nodes  []NodeStatus  `json:"nodes"`
	Shards []ShardStatus `json:"shards"`
	diagnosis.Report
	Submissions traffic.Report `json:"submissions"`
	Reads       traffic.Report `json:"reads"`
	// Problems is empty exactly when the cluster is healthy, apart from advisory findings.
	Problems []string `json:"problems"`
}

func (c *Connection) describeNode(ctx context.Context, node topology.Node) NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	// Among hundreds of new connections, a first attempt that times out does not show that a node is down.
	retriesConnection := node.State != topology.StateDown && len(c.Table.Nodes()) > maxConcurrentCalls
	document, err := connectNode(c.Pool, node.Name).DescribeNode(ctx, &operatorpb.Empty{}, grpc.WaitForReady(retriesConnection))
	status := NodeStatus{Node: node}
	switch status.NodeDescription, err = decodeDocument[operatorpb.NodeDescription](node.Name, document, err); {
	case err != nil:
		status.State, status.Error = topology.StateDown, err.Error()
	case len(status.Waiting) > 0:
		status.State = topology.StateRecovering
	case len(status.Unverified) > 0:
		status.State = topology.StateServing
	default:
		status.State = topology.StateReady
	}
	if err == nil {
		status.Fault = "" // The row may describe the previous boot.
	}
	return status
}

func (c *Connection) describeNodes(ctx context.Context) []NodeStatus {
	return parallel.Map(maxConcurrentCalls, c.Table.Nodes(), func(_ int, node topology.Node) NodeStatus { return c.describeNode(ctx, node) })
}

func newShardStatus(shard config.Shard, log *ct.Log) ShardStatus {
	return ShardStatus{Name: shard.Name, Origin: shard.Origin, LogID: log.ID[:], NotAfterStart: shard.NotAfterStart, NotAfterLimit: shard.NotAfterLimit}
}

func (c *Connection) describeShards(ctx context.Context) []ShardStatus {
	return parallel.Map(maxConcurrentCalls, c.Logs, func(i int, log *ct.Log) ShardStatus {
		description, err := c.describeWriteSet(ctx, io.Discard, log)
		status := newShardStatus(c.Config.Shards[i], log)
		status.WriteSet = description.WriteSet.Union(description.NextWriteSet)
		switch {
		case errors.Is(err, writeset.ErrNotCreated):
			status.State = ShardNotCreated
		case err != nil:
			status.State, status.Error = ShardUnavailable, err.Error()
		default:
			status.State, status.Sequencer = ShardActive, description.Sequencer
			switch {
			case description.Retired:
				status.State = ShardRetired
			case description.Frozen:
				status.State = ShardFrozen
			case description.Head.SuspendsSubmissions:
				status.State = ShardSuspended
			}
			status.MirrorMode = description.Head.Mirror.Mode
			status.TreeSize, status.CheckpointTime = description.Checkpoint.Size, convertTimestamp(description.GetCommitTimestamp())
		}
		return status
	})
}

func convertTimestamp(timestamp ct.Timestamp) time.Time {
	return time.UnixMilli(int64(timestamp)).UTC()
}

// ReadLockRecord returns the record unauthenticated, because an operator has no log key.
func (c *Connection) ReadLockRecord(ctx context.Context, log *ct.Log) (protocol.LockRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	encoded, err := c.Lock.Get(ctx, log.ID)
	if err != nil {
		return protocol.LockRecord{}, fmt.Errorf("the lock does not answer: %w", err)
	}
	return protocol.ParseLockRecord(encoded)
}

// ReadStatus asks every node and every write set for its state.
func (c *Connection) ReadStatus(ctx context.Context) Status {
	var (
		status     Status
		segments   map[ct.ShardName]topology.Redundancy
		partitions []topology.Redundancy
		lockErr    error
		lockAlarms []*etcdserverpb.AlarmMember
		group      sync.WaitGroup
	)
	startTime := time.Now()
	group.Go(func() { status.Nodes = c.describeNodes(ctx) })
	var observations map[topology.NodeName]operatorpb.Observations
	group.Go(func() { observations = c.fetchObservations(ctx) })
	group.Go(func() { status.Shards = c.describeShards(ctx) })
	group.Go(func() { segments, _ = c.Segments.ReadRedundancy(ctx) }) // After an error, it lacks some shards.
	group.Go(func() { _, lockErr = c.ReadLockRecord(ctx, c.Logs[0]) })
	group.Go(func() { lockAlarms = c.listLockAlarms(ctx) })
	group.Go(func() {
		partitions = parallel.Map(maxConcurrentCalls, c.Logs, func(_ int, log *ct.Log) topology.Redundancy {
			redundancy, _ := c.Index.ReadRedundancy(ctx, log.Name) // It fails only for an unknown shard.
			return redundancy
		})
	})
	group.Wait()
	for i := range status.Shards {
		shard := &status.Shards[i]
		shard.Segments, shard.hasSegmentCounts = segments[shard.Name]
		shard.Partitions = partitions[i]
	}
	cluster := c.newCluster(status.Nodes, status.Shards, startTime)
	cluster.LockError, cluster.LockAlarms, cluster.UnknownShardError = lockErr, lockAlarms, c.CheckShardsAreKnown(ctx, status.Nodes)
	for i, node := range cluster.Nodes {
		cluster.Nodes[i].Observations = observations[node.Name]
	}
	for i, shard := range status.Shards {
		status.Shards[i].MirrorStatus = cluster.FindMirrorStatus(shard.Name)
	}
	status.Report = cluster.BuildReport()
	status.Submissions, status.Reads = cluster.MergeTraffic()
	status.Problems = diagnosis.ListProblems(status.Findings)
	return status
}

// fetchObservations returns the zero value for a node that does not answer.
func (c *Connection) fetchObservations(ctx context.Context) map[topology.NodeName]operatorpb.Observations {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	observations := map[topology.NodeName]operatorpb.Observations{}
	for _, activity := range parallel.Map(maxConcurrentCalls, c.Table.Nodes(), func(_ int, node topology.Node) admin.Activity {
		activity, _ := admin.FetchActivity(ctx, c.Pool.Conn(node.Name, peer.Commit)) // describeNode reports the error.
		return activity
	}) {
		observations[activity.Node] = activity.Observations
	}
	return observations
}
