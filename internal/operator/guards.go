package operator

import (
	"errors"
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

var errNotMember = errors.New("it is not a member of the cluster; `tilelog status` lists the members")

// splitNodes returns the named node, or the zero value, and the others that are up.
func splitNodes(nodes []NodeStatus, name topology.NodeName) (named NodeStatus, others []NodeStatus) {
	for _, node := range nodes {
		if node.Name == name {
			named = node
		} else if node.State != topology.StateDown {
			others = append(others, node)
		}
	}
	return named, others
}

// countEligibleHosts returns the number of hosts with a node that has role and is not draining.
func countEligibleHosts(nodes []NodeStatus, role topology.Role) int {
	var eligible []topology.Node
	for _, node := range nodes {
		if node.HasRole(role) && !node.Draining {
			eligible = append(eligible, node.Node)
		}
	}
	return topology.CountHosts(eligible)
}

// countLockNodes omits the drained nodes that are down, as the lock's majority does.
func countLockNodes(nodes []NodeStatus) (count int) {
	for _, node := range nodes {
		if node.HasRole(topology.RoleLock) && (!node.Draining || node.State != topology.StateDown) {
			count++
		}
	}
	return count
}

// checkDrain returns an error unless the other nodes can take over every role of
// the named one. A drain is voluntary, so the remaining hosts must tolerate as many
// failures as a cluster file requires.
func (c *Connection) checkDrain(nodes []NodeStatus, name topology.NodeName) error {
	node, others := splitNodes(nodes, name)
	if node.Name == "" {
		return errNotMember
	}
	if node.State == topology.StateDown {
		return errors.New("the node does not answer; start it, or use `tilelog node remove` if it is lost")
	}
	if err := c.checkWriteSetSizeIsCurrent(others); err != nil {
		return err
	}
	for _, role := range node.Roles {
		requiredCount := topology.GetMinHostCount(role, c.Config.WriteSetSize)
		if role == topology.RoleLock {
			requiredCount = max(requiredCount, countLockNodes(nodes)/2+1)
		}
		if count := countEligibleHosts(others, role); count < requiredCount {
			return fmt.Errorf("%d other running hosts have the %s role, and %d are required; add a node first", count, role, requiredCount)
		}
	}
	return nil
}

// checkRemoval returns an error if the named node is running, or if a quorum
// needs it and waiting cannot change that.
func (c *Connection) checkRemoval(nodes []NodeStatus, shards []ShardStatus, name topology.NodeName) error {
	node, others := splitNodes(nodes, name)
	switch lockMajority := countLockNodes(nodes)/2 + 1; {
	case node.Name == "":
		return errNotMember
	case node.State != topology.StateDown:
		return errors.New("it is running; run `tilelog node drain`, then stop it")
	case node.HasRole(topology.RoleLock) && countLockNodes(others) < lockMajority:
		return fmt.Errorf("the lock's quorum is %d nodes, but %d are running; start the lock nodes that are down", lockMajority, countLockNodes(others))
	case node.HasRole(topology.RoleSubmit) && countEligibleHosts(others, topology.RoleSubmit) == 0:
		return errors.New("no other node with the submit role is running")
	}
	if err := c.checkWriteSetSizeIsCurrent(others); err != nil {
		return err
	}
	isRunning := func(member topology.NodeName) bool {
		return slices.ContainsFunc(others, func(other NodeStatus) bool { return other.Name == member })
	}
	// A write set of three shrinks to two; a larger one needs a spare.
	requiredHosts := c.Config.WriteSetSize
	if requiredHosts == 3 {
		requiredHosts = 2
	}
	for _, shard := range shards {
		switch hostCount := countEligibleHosts(others, topology.RoleStorage); {
		case !slices.Contains(shard.WriteSet, name):
		case shard.WriteSet.Count(isRunning) < shard.WriteSet.Majority():
			return fmt.Errorf("the write set %v of shard %s has no running majority without it", shard.WriteSet, shard.Name)
		case hostCount < requiredHosts:
			return fmt.Errorf("the write set of shard %s needs %d storage hosts, and %d others are running; add a node first", shard.Name, requiredHosts, hostCount)
		}
	}
	return nil
}

// checkRemainingCopies takes the redundancy of a node's segments without that node.
// Repair can add the pending copies, but not a first one.
func checkRemainingCopies(segments topology.Redundancy, required int) (pending problemList, _ error) {
	if count := segments.CountBelow(1); count > 0 {
		return nil, fmt.Errorf("no other running node has a copy of %d of its segments; start it, or the other nodes that are down", count)
	}
	pending.addIf(segments.CountBelow(required) > 0, "%d segments have fewer than %d other copies", segments.CountBelow(required), required)
	return pending, nil
}

// checkWriteSetSizeIsCurrent returns an error if a node has a larger write_set_size than the
// operator directory, from which the guards derive the required hosts and copies.
func (c *Connection) checkWriteSetSizeIsCurrent(nodes []NodeStatus) error {
	for _, node := range nodes {
		if node.WriteSetSize > c.Config.WriteSetSize {
			return fmt.Errorf("node %s runs with write_set_size %d, but the operator directory has %d; use a current operator directory, or run `tilelog apply`",
				node.Name, node.WriteSetSize, c.Config.WriteSetSize)
		}
	}
	return nil
}

// checkWriteSetSizes returns an error if a running node has another write_set_size than the
// operator directory, because waiting does not bring the write sets to that size.
func (c *Connection) checkWriteSetSizes(nodes []NodeStatus) error {
	for _, node := range nodes {
		if node.State != topology.StateDown && node.WriteSetSize != c.Config.WriteSetSize {
			return fmt.Errorf("node %s runs with write_set_size %d, expected %d; run `tilelog apply`, which restarts it", node.Name, node.WriteSetSize, c.Config.WriteSetSize)
		}
	}
	return nil
}
