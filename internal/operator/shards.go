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
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator/operatorpb"
)

// ShardList is every shard in the operator's configuration.
type ShardList []ShardStatus

// ListShards describes the shards, with the retired ones last.
func (c *Connection) ListShards(ctx context.Context) ShardList {
	shards := c.describeShards(ctx)
	for i, log := range c.RetiredLogs {
		status := newShardStatus(c.Config.RetiredShards[i], log)
		status.State = ShardRetired
		shards = append(shards, status)
	}
	return shards
}

// describeShard waits out a takeover or a cold start.
func (c *Connection) describeShard(ctx context.Context, progress io.Writer, log *ct.Log) (description writeset.Description, _ error) {
	err := retryCommand(ctx, progress, func(ctx context.Context) (err error) {
		description, err = c.describeWriteSet(ctx, progress, log)
		return err
	}, writeset.ErrNotCreated)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		// Only the nodes know why the shard has no sequencer.
		var causes []string
		for _, node := range c.describeNodes(ctx) {
			causes = append(causes, node.listWaits()...)
		}
		err = fmt.Errorf("%w%s", err, formatList(truncateList(causes)))
	}
	return description, err
}

// CreateShard creates an empty shard, and returns once it has a checkpoint.
// isConfirmed is the operator's statement that the shard has never existed.
func (c *Connection) CreateShard(ctx context.Context, progress io.Writer, log *ct.Log, isConfirmed bool) error {
	if slices.Contains(c.Config.ImportedShards, log.Name) {
		return errors.New("its key has signed another log, which an empty tree would fork; use `tilelog import`")
	}
	for _, node := range c.describeNodes(ctx) {
		if node.State != topology.StateDown && !node.hasLog(log) {
			return fmt.Errorf("node %s lacks the shard; run `tilelog apply`", node.Name)
		}
	}
	if _, err := c.describeShard(ctx, progress, log); err == nil {
		return sequencer.ErrAlreadyExists
	} else if !errors.Is(err, writeset.ErrNotCreated) {
		return err
	}
	if err := c.CheckKeyIsUnused(ctx, log); err != nil && !isConfirmed {
		return err
	}
	// An attempt that failed may have taken effect.
	err := retryCommand(ctx, progress, func(ctx context.Context) error { return c.Sequencer.Create(ctx, log.Name) }, sequencer.ErrAlreadyExists, sequencer.ErrHalted)
	if err == nil {
		c.RecordCreation(progress, log)
	}
	if err == nil || errors.Is(err, sequencer.ErrAlreadyExists) {
		// A shard that an import has reserved is refused without being created.
		if _, describeErr := c.describeShard(ctx, progress, log); err == nil || !errors.Is(describeErr, writeset.ErrNotCreated) {
			return describeErr
		}
	}
	return err
}

// MoveShard makes successor the shard's sequencer, until the next failover.
func (c *Connection) MoveShard(ctx context.Context, progress io.Writer, log *ct.Log, successor topology.NodeName) error {
	node, err := c.Table.FindNode(successor)
	if err != nil {
		return err
	}
	if !node.HasRole(topology.RoleSequencer) || node.Draining || !c.describeNode(ctx, node).hasLog(log) {
		return fmt.Errorf("node %s is down, is draining, or lacks the shard or the sequencer role", successor)
	}
	return retryCommand(ctx, progress, func(ctx context.Context) error { return c.Sequencer.Move(ctx, log.Name, successor) }, writeset.ErrNotCreated)
}

// FreezeShard ends the shard's growth permanently, and returns a checkpoint of the
// final tree, which contains every receipt.
func (c *Connection) FreezeShard(ctx context.Context, progress io.Writer, log *ct.Log) (ct.Checkpoint, error) {
	err := retryCommand(ctx, progress, func(ctx context.Context) error { return c.Sequencer.Freeze(ctx, log.Name) }, writeset.ErrNotCreated)
	if err != nil {
		return ct.Checkpoint{}, err
	}
	description, err := c.describeShard(ctx, progress, log)
	return description.Checkpoint, err
}

// SuspendShard makes the shard refuse new entries, or accept them again. It returns a checkpoint from after the change.
func (c *Connection) SuspendShard(ctx context.Context, progress io.Writer, log *ct.Log, isSuspended bool) (ct.Checkpoint, error) {
	description, err := c.describeShard(ctx, progress, log)
	if err != nil {
		return ct.Checkpoint{}, err
	} else if description.Frozen {
		return ct.Checkpoint{}, errors.New("it is frozen, which is permanent")
	}
	if err := retryCommand(ctx, progress, func(ctx context.Context) error { return c.Sequencer.SuspendSubmissions(ctx, log.Name, isSuspended) }); err != nil {
		return ct.Checkpoint{}, err
	}
	description, err = c.describeShard(ctx, progress, log)
	return description.Checkpoint, err
}

// RetireShard makes a frozen shard's lock record a tombstone, which DeleteShard requires.
func (c *Connection) RetireShard(ctx context.Context, progress io.Writer, log *ct.Log, isMirrorAbandoned bool) (config.Retirement, error) {
	description, err := c.describeShard(ctx, progress, log)
	if err != nil {
		return config.Retirement{}, err
	}
	if !description.Frozen {
		return config.Retirement{}, errors.New("it is not frozen; run `tilelog shard freeze` first")
	}
	if err := c.waitUntilMirrored(ctx, progress, log, description.Checkpoint.TreeHead, isMirrorAbandoned); err != nil {
		return config.Retirement{}, err
	}
	err = retryCommand(ctx, progress, func(ctx context.Context) error { return c.Sequencer.Retire(ctx, log.Name) })
	final := description.Checkpoint
	return config.Retirement{RetiredAt: time.Now().UTC().Truncate(time.Second), FinalRootHash: final.Root[:], FinalTreeSize: int(final.Size)}, err
}

// DeleteShard frees the storage of a retired shard that no running node has in its
// configuration. It can be repeated for the nodes that were down.
func (c *Connection) DeleteShard(ctx context.Context, progress io.Writer, log *ct.Log, isMirrorAbandoned bool) error {
	record, err := c.ReadLockRecord(ctx, log)
	if err != nil {
		return err
	}
	if record.Head.Lifecycle != protocol.Retired {
		return errors.New("the lock has no tombstone for it, so nothing is deleted; take `retired` out of the cluster file, run `tilelog apply --allow-outage`, and retire it first")
	}
	nodes := c.describeNodes(ctx)
	if index := slices.IndexFunc(nodes, func(node NodeStatus) bool { return node.hasLog(log) }); index >= 0 {
		return fmt.Errorf("node %s still serves it, so nothing is deleted; run `tilelog apply`", nodes[index].Name)
	}
	if !isMirrorAbandoned {
		if err := c.confirmMirrorBeforeDeletion(ctx, progress, log, record.Head); err != nil {
			return err
		}
	}
	errs := parallel.Map(maxConcurrentCalls, nodes, func(_ int, node NodeStatus) error {
		_, err := connectNode(c.Pool, node.Name).RetireShard(ctx, &operatorpb.RetireShardRequest{Shard: string(log.Name), LogId: log.ID[:]})
		return describeCallError(node.Name, err)
	})
	if err := errors.Join(errors.Join(errs...), c.Index.DeleteLog(ctx, log.ID), c.Segments.DeleteLog(ctx, log.ID)); err != nil {
		return fmt.Errorf("the deletion is incomplete; repeat it once these nodes run:\n%w", err)
	}
	return nil
}
