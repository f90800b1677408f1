package operator

import (
	"context"
	"errors"
	"fmt"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/format/ct"
)

// hasForked is false if the lock does not answer.
func (c *Connection) hasForked(ctx context.Context, log *ct.Log) bool {
	record, _ := c.ReadLockRecord(ctx, log)
	return record.ForkReason != ""
}

// checkForkedShards returns an error if a listed shard has forked: no sequencer will change its write set, or show
// that it does not depend on a node. If the lock does not answer, it returns nil, and the caller waits for that write set.
func (c *Connection) checkForkedShards(ctx context.Context) error {
	return errors.Join(parallel.Map(maxConcurrentCalls, c.Logs, func(_ int, log *ct.Log) error {
		if c.hasForked(ctx, log) {
			return fmt.Errorf("shard %s has forked, so its write set cannot change; first follow \"The log has forked\" in the runbook", log.Name)
		}
		return nil
	})...)
}
