package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
)

// hasForked is false if the lock does not answer.
func (c *Connection) hasForked(ctx context.Context, log *ct.Log) bool {
	record, _ := c.ReadLockRecord(ctx, log)
	return record.ForkReason != ""
}

// checkForkedShards returns an error if the named node is in the write set of a forked shard, which no sequencer
// will change. If the lock does not answer, it returns nil, and the caller waits for that write set.
func (c *Connection) checkForkedShards(ctx context.Context, name topology.NodeName) error {
	return errors.Join(parallel.Map(maxConcurrentCalls, c.Logs, func(_ int, log *ct.Log) error {
		if record, _ := c.ReadLockRecord(ctx, log); record.ForkReason != "" && slices.Contains(record.Head.Membership.Members(), name) {
			return fmt.Errorf("shard %s has forked, so its write set cannot change; first follow \"The log has forked\" in the runbook", log.Name)
		}
		return nil
	})...)
}
