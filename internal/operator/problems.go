package operator

import (
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/storage/placement"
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

func (c *Connection) listNodeProblems(node NodeStatus) []string {
	problems := node.listWaits()
	if node.State == topology.StateDown {
		return problems
	}
	problems.addIf(time.Until(node.CertificateExpiry) < minCertificateLifetime,
		"the certificate of node %s expires on %s", node.Name, node.CertificateExpiry.Format(time.DateOnly))
	problems.addIf(node.WriteSetSize != c.Config.WriteSetSize,
		"node %s has write_set_size %d, expected %d; install its current bundle and restart it", node.Name, node.WriteSetSize, c.Config.WriteSetSize)
	for _, log := range c.Logs {
		problems.addIf(!node.hasLog(log), "node %s lacks shard %s; install its current bundle and restart it", node.Name, log.Name)
	}
	return problems
}

func (c *Connection) listShardProblems(shard ShardStatus, now time.Time) (problems problemList) {
	switch shard.State {
	case ShardNotCreated:
		if slices.Contains(c.Config.ImportedShards, shard.Name) {
			return problemList{fmt.Sprintf("shard %s is not created until `tilelog import cutover`", shard.Name)}
		}
		return problemList{fmt.Sprintf("shard %s is not created", shard.Name)}
	case ShardUnavailable:
		return problemList{shard.Error}
	default:
	}
	age, copyCount := now.Sub(shard.CheckpointTime), min(c.Config.WriteSetSize, placement.CopyCount)
	problems.addIf(age > maxCheckpointAge, "the checkpoint of shard %s is %s old", shard.Name, age.Round(time.Second))
	problems.addIf(len(shard.WriteSet) < c.Config.WriteSetSize,
		"the write set of shard %s has %d members, expected %d", shard.Name, len(shard.WriteSet), c.Config.WriteSetSize)
	segmentCount, partitionCount := shard.Segments.CountBelow(copyCount), shard.Partitions.CountBelow(copyCount)
	problems.addIf(segmentCount > 0, "%d segments of shard %s have fewer than %d copies", segmentCount, shard.Name, copyCount)
	problems.addIf(partitionCount > 0, "%d index partitions of shard %s have fewer than %d current copies", partitionCount, shard.Name, copyCount)
	return problems
}
