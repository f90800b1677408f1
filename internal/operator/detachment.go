package operator

import (
	"context"
	"fmt"
	"io"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/format/ct"
)

// IsAttachedToMirror reports whether the latest head that the lock or a storage node has is not asynchronous.
func (c *Connection) IsAttachedToMirror(ctx context.Context, log *ct.Log) (bool, error) {
	record, err := c.ReadLockRecord(ctx, log)
	if err != nil {
		return false, fmt.Errorf("shard %s: %w", log.Name, err)
	}
	head := c.queryStorageNodes(ctx, log).FindLatestHead(record.Head)
	return head.Mirror.Mode != protocol.Asynchronous || record.Head.Mirror.Mode != protocol.Asynchronous, nil
}

// DetachMirror makes a synchronous shard asynchronous without its bucket. The sequencer alone judges the evidence.
func (c *Connection) DetachMirror(ctx context.Context, progress io.Writer, log *ct.Log) error {
	err := retryCommand(ctx, progress, func(ctx context.Context) error { return c.Sequencer.DetachMirror(ctx, log.Name) }, sequencer.ErrHalted)
	if err == nil {
		// The first asynchronous head follows the command's.
		err = retryCommand(ctx, progress, func(ctx context.Context) error {
			record, err := c.ReadLockRecord(ctx, log)
			if mode := record.Head.Mirror.Mode; err == nil && mode != protocol.Asynchronous {
				return fmt.Errorf("shard %s is %s", log.Name, mode)
			}
			return err
		})
	}
	if err != nil {
		return fmt.Errorf("shard %s is not detached: %w", log.Name, err)
	}
	return nil
}
