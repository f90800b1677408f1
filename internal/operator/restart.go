package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/base/parallel"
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

// CheckRestart returns an error if, during a restart of the named node, more than f hosts
// would be down, or a role would lack its quorum. Otherwise it returns the recoveries that must
// end first. A node that is not serving waits for none, because all may be waiting for their restart.
func CheckRestart(nodes []NodeStatus, name topology.NodeName) (pending []string, _ error) {
	restarted, running := splitNodes(nodes, name)
	pending, err := checkFailureCount(nodes, restarted)
	if err != nil {
		return nil, err
	}
	for _, role := range restarted.Roles {
		requiredCount := 1
		switch {
		case role == topology.RoleLock:
			requiredCount = countLockNodes(nodes)/2 + 1
		case restarted.Draining:
			continue
		case role == topology.RoleStorage:
			requiredCount = restarted.WriteSetSize/2 + 1
		}
		runningCount, servingCount, waits := countRoleHosts(running, role)
		if runningCount < requiredCount {
			return nil, fmt.Errorf("a restart of node %s could interrupt the log, because %d other running hosts have the %s role, and %d are required; start or add a node, or add --allow-outage",
				name, runningCount, role, requiredCount)
		}
		if servingCount < requiredCount && restarted.State.IsServing() && len(pending) == 0 {
			pending = waits
		}
	}
	return pending, nil
}

// countRoleHosts takes running nodes. A draining node counts only for the lock, in which it still votes.
func countRoleHosts(nodes []NodeStatus, role topology.Role) (runningCount, servingCount int, waits []string) {
	var running, serving []topology.Node
	for _, node := range nodes {
		if !node.HasRole(role) || node.Draining && role != topology.RoleLock {
			continue
		}
		running, waits = append(running, node.Node), append(waits, node.listWaits()...)
		if node.State.IsServing() {
			serving = append(serving, node.Node)
		}
	}
	return topology.CountHosts(running), topology.CountHosts(serving), waits
}

func checkFailureCount(nodes []NodeStatus, restarted NodeStatus) (pending []string, _ error) {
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
		return nil, fmt.Errorf("a restart of node %s could interrupt the log, because node %s is down; start or replace that node, or add --allow-outage", restarted.Name, down[0].Name)
	}
	if topology.CountHosts(unavailable) < toleratedCount {
		return nil, nil
	}
	return pending, nil
}

// voterRemovalTimeout exceeds the 10 s for which a drained node that has stopped remains a voter of the lock.
const voterRemovalTimeout = 15 * time.Second

// listRestartWaits is CheckRestart, but counts the drained lock nodes that may have stopped just before Connect.
func (c *Connection) listRestartWaits(nodes []NodeStatus, name topology.NodeName) ([]string, error) {
	pending, err := CheckRestart(nodes, name)
	restarted, running := splitNodes(nodes, name)
	voters := slices.DeleteFunc(slices.Clone(nodes), func(node NodeStatus) bool { return !node.HasRole(topology.RoleLock) })
	if restarted.HasRole(topology.RoleLock) && countLockNodes(running) <= len(voters)/2 && time.Since(c.connectTime) < voterRemovalTimeout {
		pending = append(pending, "a drained node that has stopped may still be a voter of the lock")
	}
	return pending, err
}

// WaitUntilRestartIsSafe polls CheckRestart. It then waits for each write set that shrank
// while a host was down, and has no majority without the named node, to grow again.
func (c *Connection) WaitUntilRestartIsSafe(ctx context.Context, progress io.Writer, name topology.NodeName) error {
	err := waitUntilDone(ctx, progress, func() ([]string, error) { return c.listRestartWaits(c.describeNodes(ctx), name) })
	if err != nil {
		return err
	}
	return retryCommand(ctx, progress, func(ctx context.Context) error {
		return errors.Join(parallel.Map(maxConcurrentCalls, c.Logs, func(_ int, log *ct.Log) error {
			// A restart cannot interrupt a shard that is unavailable or not created.
			description, err := c.WriteSets.Describe(ctx, log.Name)
			if members := description.WriteSet; err == nil && slices.Contains(members, name) && len(members) == members.Majority() {
				return fmt.Errorf("the write set %v of shard %s has no majority without node %s; wait until it grows, or add --allow-outage", members, log.Name, name)
			}
			return nil
		})...)
	})
}
