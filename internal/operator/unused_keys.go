package operator

import (
	"context"
	"fmt"
	"io"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
)

// CheckKeyIsUnused returns an error unless the operator directory shows that the shard was never
// created. A cluster that has lost every disk cannot show that.
func (c *Connection) CheckKeyIsUnused(log *ct.Log) error {
	if config.IsKeyUnused(c.directory, log.ID) {
		return nil
	}
	return fmt.Errorf("its key may have signed in this cluster already: the shard has existed, or the operator directory is from a backup or an earlier release. "+
		"A second creation would fork the log, so start the nodes with their original data directories. Only if the shard has never existed here, add --confirm %s", log.Name)
}

// CheckImportIsFirst is CheckKeyIsUnused, except that a cutover may be repeated while the lock has its shard.
func (c *Connection) CheckImportIsFirst(ctx context.Context, log *ct.Log) error {
	refusal := c.CheckKeyIsUnused(log)
	if refusal == nil {
		return nil
	}
	if record, err := c.ReadLockRecord(ctx, log); err != nil || record.Head.IsCreated() {
		return err
	}
	return refusal
}

// RecordCreation makes CheckKeyIsUnused fail from now on. The operator directory may be read-only, so an error is only written to progress.
func (c *Connection) RecordCreation(progress io.Writer, log *ct.Log) {
	if err := config.MarkKeyUsed(c.directory, log.ID); err != nil {
		fmt.Fprintf(progress, "Cannot record that shard %s exists; delete this file in each copy of the operator directory: %v\n", log.Name, err)
	}
}

// RecordCreations calls RecordCreation for each shard in the lock, which another operator may have created.
func (c *Connection) RecordCreations(ctx context.Context, progress io.Writer) {
	isCreated := parallel.Map(maxConcurrentCalls, c.Logs, func(_ int, log *ct.Log) bool {
		if !config.IsKeyUnused(c.directory, log.ID) {
			return false
		}
		record, err := c.ReadLockRecord(ctx, log)
		return err == nil && record.Head.IsCreated()
	})
	for i, log := range c.Logs {
		if isCreated[i] {
			c.RecordCreation(progress, log)
		}
	}
}

// describeWriteSet also records the creation of a shard that it finds.
func (c *Connection) describeWriteSet(ctx context.Context, progress io.Writer, log *ct.Log) (writeset.Description, error) {
	description, err := c.WriteSets.Describe(ctx, log.Name)
	if err == nil {
		c.RecordCreation(progress, log)
	}
	return description, err
}
