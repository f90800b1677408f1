package operator

import (
	"fmt"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/operator/diagnosis"
)

// problemList collects the messages of the conditions that hold.
type problemList []string

func (p *problemList) addIf(condition bool, format string, arguments ...any) {
	if condition {
		*p = append(*p, fmt.Sprintf(format, arguments...))
	}
}

func (node NodeStatus) listWaits() (problems problemList) {
	problems.addIf(node.State == topology.StateDown, "node %s does not answer at %s", node.Name, node.Address)
	for _, reason := range node.Waiting {
		problems = append(problems, fmt.Sprintf("node %s is waiting: %s", node.Name, reason))
	}
	return problems
}

func (c *Connection) newCluster(nodes []NodeStatus, shards []ShardStatus, now time.Time) diagnosis.Cluster {
	cluster := diagnosis.Cluster{Time: now, WriteSetSize: c.Config.WriteSetSize}
	for _, node := range nodes {
		cluster.Nodes = append(cluster.Nodes, diagnosis.Node{Node: node.Node, NodeDescription: node.NodeDescription, Error: node.Error})
	}
	for _, shard := range shards {
		cluster.Shards = append(cluster.Shards, diagnosis.Shard{
			Name: shard.Name, LogID: shard.LogID, IsNotCreated: shard.State == ShardNotCreated, CheckpointTime: shard.CheckpointTime,
			IsSuspended: shard.State == ShardSuspended, MirrorMode: shard.MirrorMode,
			WriteSet: shard.WriteSet, Segments: shard.Segments, Partitions: shard.Partitions, HasSegmentCounts: shard.hasSegmentCounts,
		})
	}
	return cluster
}

func (c *Connection) listNodeProblems(node NodeStatus) []string {
	return diagnosis.ListProblems(c.newCluster([]NodeStatus{node}, c.listConfiguredShards(), time.Now()).DiagnoseNodes())
}

func (c *Connection) listShardProblems(shard ShardStatus, now time.Time) []string {
	var nodes []NodeStatus
	for _, node := range c.Table.Nodes() {
		nodes = append(nodes, NodeStatus{Node: node})
	}
	return diagnosis.ListProblems(c.newCluster(nodes, []ShardStatus{shard}, now).DiagnoseRedundancy())
}

func (c *Connection) listConfiguredShards() (shards []ShardStatus) {
	for i, log := range c.Logs {
		shards = append(shards, newShardStatus(c.Config.Shards[i], log))
	}
	return shards
}
