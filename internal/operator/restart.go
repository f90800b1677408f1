package operator

import (
	"context"
	"fmt"
	"io"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
)

// DescribeMembers asks every member for its state.
func (c *Connection) DescribeMembers(ctx context.Context) []NodeStatus { return c.describeNodes(ctx) }

// HasValidCheckpoint reports whether the shard's checkpoint has the origin and key in the operator directory.
func (c *Connection) HasValidCheckpoint(ctx context.Context, shard ct.ShardName) bool {
	log, findErr := c.FindLog(shard)
	if findErr != nil {
		return false
	}
	description, err := c.WriteSets.Describe(ctx, shard)
	if err == nil {
		_, err = log.VerifyCheckpoint(description.Checkpoint.Note)
	}
	return err == nil
}

// CheckRestart returns an error if more than f hosts would be down during a restart of the
// named node, and otherwise the recoveries that must end first. A node that is not serving
// waits for none, because all may be waiting for their restart.
func CheckRestart(nodes []NodeStatus, name topology.NodeName) (pending []string, _ error) {
	restarted, _ := splitNodes(nodes, name)
	var down, unavailable []topology.Node
	for _, node := range nodes {
		isVoter := node.HasRole(topology.RoleLock) || node.HasRole(topology.RoleStorage)
		switch {
		case node.Host == restarted.Host || node.Draining || !isVoter:
		case node.State == topology.StateDown:
			down, unavailable = append(down, node.Node), append(unavailable, node.Node)
		case !node.State.IsServing() && restarted.State.IsServing():
			unavailable, pending = append(unavailable, node.Node), append(pending, node.listWaits()...)
		}
	}
	toleratedCount := restarted.WriteSetSize / 2
	if len(down) > 0 && topology.CountHosts(down) >= toleratedCount {
		return nil, fmt.Errorf("a restart of node %s could interrupt the log, because node %s is down; start, replace or remove that node, or add --allow-outage", name, down[0].Name)
	}
	if topology.CountHosts(unavailable) < toleratedCount {
		return nil, nil
	}
	return pending, nil
}

// WaitUntilRestartIsSafe polls CheckRestart.
func (c *Connection) WaitUntilRestartIsSafe(ctx context.Context, progress io.Writer, name topology.NodeName) error {
	return waitUntilDone(ctx, progress, func() ([]string, error) { return CheckRestart(c.describeNodes(ctx), name) })
}
