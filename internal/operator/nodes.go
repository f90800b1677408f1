package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/operator/operatorpb"
)

// changeTimeout bounds one node's attempt to change the membership table.
const changeTimeout = 10 * time.Second

// AddNode puts a new or drained node into service. It returns once the node is
// ready, has the cluster's configuration, and every shard has full redundancy.
func (c *Connection) AddNode(ctx context.Context, progress io.Writer, name topology.NodeName) error {
	if err := c.WaitUntilReady(ctx, progress, name); err != nil {
		return err
	}
	if err := c.setDraining(ctx, name, false); err != nil {
		return err
	}
	repaired := map[topology.NodeName]bool{}
	return waitUntilDone(ctx, progress, func() (pending []string, _ error) {
		now, status := time.Now(), c.ReadStatus(ctx)
		if err := errors.Join(c.checkWriteSetSizes(status.Nodes), c.CheckShardsAreKnown(ctx, status.Nodes)); err != nil {
			return nil, err
		}
		node, others := splitNodes(status.Nodes, name)
		pending = c.listNodeProblems(node)
		// With too few hosts, full redundancy is left to a later addition.
		if node.HasRole(topology.RoleStorage) && countEligibleHosts(append(others, node), topology.RoleStorage) >= c.Config.WriteSetSize {
			for i, shard := range status.Shards {
				if problems := c.listShardProblems(shard, now); shard.State != ShardNotCreated && len(problems) > 0 && !c.hasForked(ctx, c.Logs[i]) {
					pending = append(pending, problems...)
				}
			}
			for _, other := range status.Nodes {
				c.startRepair(ctx, other.Name, repaired)
			}
		}
		return pending, nil
	})
}

// DrainNode moves a running node's roles and data to the others, and returns once
// stopping it costs no redundancy. The drain continues if ctx ends.
func (c *Connection) DrainNode(ctx context.Context, progress io.Writer, name topology.NodeName) error {
	nodes := c.describeNodes(ctx)
	if err := errors.Join(c.checkDrain(nodes, name), c.CheckShardsAreKnown(ctx, nodes)); err != nil {
		return fmt.Errorf("refusing to drain node %s: %w", name, err)
	}
	if err := c.checkForkedShards(ctx); err != nil {
		return fmt.Errorf("refusing to drain node %s: %w", name, err)
	}
	if err := c.setDraining(ctx, name, true); err != nil {
		return err
	}
	if err := c.cancelConflictingDrain(ctx, nodes, name); err != nil {
		return err
	}
	return waitUntilDone(ctx, progress, func() ([]string, error) {
		pending, nodes := c.ListRemainingData(ctx, name), c.describeNodes(ctx)
		// Another node may have failed, or begun to drain, since the first check.
		if err := c.checkDrain(nodes, name); err != nil {
			pending = append(pending, err.Error())
		}
		return pending, c.CheckShardsAreKnown(ctx, nodes)
	})
}

// cancelConflictingDrain repeats the check of checked with the current draining flags, and reverts
// the named node's if it fails. Of two simultaneous drains, at least the later one sees both flags.
func (c *Connection) cancelConflictingDrain(ctx context.Context, checked []NodeStatus, name topology.NodeName) error {
	if node, _ := splitNodes(checked, name); node.Draining {
		return nil
	}
	nodes := slices.Clone(checked)
	for i := range nodes {
		row, _ := c.Table.FindNode(nodes[i].Name) // A node that was removed meanwhile was down.
		nodes[i].Draining = nodes[i].Draining || row.Draining
	}
	if err := c.checkDrain(nodes, name); err != nil {
		return errors.Join(fmt.Errorf("refusing to drain node %s beside a simultaneous drain: %w", name, err), c.setDraining(ctx, name, false))
	}
	return nil
}

// ListRemainingData describes the shards, segments and index partitions that a drain has yet to
// move from the named node.
func (c *Connection) ListRemainingData(ctx context.Context, name topology.NodeName) []string {
	pending := problemList(c.ListRemainingEntries(ctx, name))
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	partitions := c.Index.InspectNode(ctx, name)
	pending.addIf(partitions.CountAll() > 0, "%d index partitions remain on the node", partitions.CountAll())
	return pending
}

// ListRemainingEntries omits the index partitions, which only a running node can list, and which are rebuilt from the segments.
func (c *Connection) ListRemainingEntries(ctx context.Context, name topology.NodeName) []string {
	pending := listDependentShards(c.describeShards(ctx), name)
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	segments, err := c.Segments.InspectNode(ctx, name)
	pending.addIf(err != nil, "the segment catalog is unreadable: %v", err)
	pending.addIf(segments.CountAll() > 0, "%d segments remain on the node", segments.CountAll())
	return pending
}

// RemoveNode drops a stopped or dead node from the cluster, once no write set
// needs it and its data has f+1 copies elsewhere.
func (c *Connection) RemoveNode(ctx context.Context, progress io.Writer, name topology.NodeName) error {
	var remaining []NodeStatus
	repaired := map[topology.NodeName]bool{}
	err := waitUntilDone(ctx, progress, func() ([]string, error) {
		nodes, shards := c.describeNodes(ctx), c.describeShards(ctx)
		if err := errors.Join(c.checkRemoval(nodes, shards, name), c.CheckShardsAreKnown(ctx, nodes)); err != nil {
			return nil, err
		}
		if err := c.checkForkedShards(ctx); err != nil {
			return nil, err
		}
		_, remaining = splitNodes(nodes, name)
		pending, err := c.listMissingCopies(ctx, name)
		if len(pending) > 0 {
			c.startRepair(ctx, name, repaired)
		}
		row, _ := c.Table.FindNode(name) // checkRemoval reports an unknown node.
		pending.addIf(row.State != topology.StateDown, "the cluster has not yet marked the node down")
		return append(pending, listDependentShards(shards, name)...), err
	})
	if err != nil {
		return fmt.Errorf("node %s is not removed: %w", name, err)
	}
	// Only a submit node can withdraw the roots of another.
	if countEligibleHosts(remaining, topology.RoleSubmit) > 0 {
		remaining = slices.DeleteFunc(remaining, func(node NodeStatus) bool { return !node.HasRole(topology.RoleSubmit) })
	}
	// The tombstone is last, because the command cannot be repeated after it.
	if err := retryCommand(ctx, progress, func(ctx context.Context) error { return c.Segments.DeleteNodeRecords(ctx, name) }); err != nil {
		return err
	}
	return c.callAnyNode(ctx, remaining, func(ctx context.Context, client operatorpb.OperatorClient) (*operatorpb.Empty, error) {
		return client.RemoveNode(ctx, &operatorpb.RemoveNodeRequest{Node: string(name)})
	})
}

// startRepair ends the reboot allowance of a down storage node that is not in repaired, so that a command
// that needs its copies replaced does not wait for that. The caller's next poll repeats a failed call.
func (c *Connection) startRepair(ctx context.Context, name topology.NodeName, repaired map[topology.NodeName]bool) {
	if row, _ := c.Table.FindNode(name); row.State == topology.StateDown && row.HasRole(topology.RoleStorage) && !row.Draining && !repaired[name] {
		repaired[name] = c.setDraining(ctx, name, false) == nil
	}
}

// listMissingCopies ignores index partitions, which are rebuilt from the segments.
func (c *Connection) listMissingCopies(ctx context.Context, name topology.NodeName) (pending problemList, _ error) {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	segments, err := c.Segments.InspectNode(ctx, name)
	// A holder that answers late counts as having no copy, so one result does not justify a refusal.
	for deadline := time.Now().Add(readTimeout); segments.CountBelow(1) > 0 && time.Now().Before(deadline) && wait.Sleep(ctx, pollInterval); {
		segments, err = c.Segments.InspectNode(ctx, name)
	}
	if err != nil {
		// The lock may be electing a leader, or be stalled.
		return problemList{fmt.Sprintf("the segment catalog is unreadable: %v", err)}, nil
	}
	return checkRemainingCopies(segments, c.Segments.GetRequiredCopies())
}

func (c *Connection) setDraining(ctx context.Context, name topology.NodeName, isDraining bool) error {
	err := c.callAnyNode(ctx, c.describeNodes(ctx), func(ctx context.Context, client operatorpb.OperatorClient) (*operatorpb.Empty, error) {
		return client.SetDraining(ctx, &operatorpb.SetDrainingRequest{Node: string(name), Draining: isDraining})
	})
	if err != nil {
		return err
	}
	// Placement is computed from the table, so later checks need the new flag.
	return retryCommand(ctx, io.Discard, func(ctx context.Context) error {
		err := c.Table.Refresh(ctx)
		if node, _ := c.Table.FindNode(name); err == nil && node.Draining != isDraining {
			return errors.New("the seeds have not seen the change of the draining flag")
		}
		return err
	})
}

// callAnyNode tries call on a few of the nodes that are up and may change other nodes' records, until it succeeds.
func (c *Connection) callAnyNode(ctx context.Context, nodes []NodeStatus, call func(context.Context, operatorpb.OperatorClient) (*operatorpb.Empty, error)) error {
	const maxAttempts = 3
	errs := []error{errors.New("no node could change the membership table")}
	for _, node := range nodes {
		if node.State == topology.StateDown || !slices.ContainsFunc(cluster.TrustedRoles, node.HasRole) || len(errs) > maxAttempts {
			continue
		}
		callCtx, cancel := context.WithTimeout(ctx, changeTimeout)
		_, err := call(callCtx, connectNode(c.Pool, node.Name))
		cancel()
		if err == nil {
			return nil
		}
		errs = append(errs, describeCallError(node.Name, err))
	}
	return errors.Join(errs...)
}

// listDependentShards lists the shards that depend on the named node, or may do so.
func listDependentShards(shards []ShardStatus, name topology.NodeName) (dependencies problemList) {
	for _, shard := range shards {
		dependencies.addIf(shard.State == ShardUnavailable, "%s", shard.Error)
		dependencies.addIf(shard.Sequencer == name, "the node is the sequencer of shard %s", shard.Name)
		dependencies.addIf(slices.Contains(shard.WriteSet, name), "the node is in the write set of shard %s", shard.Name)
	}
	return dependencies
}
