package operator

import (
	"context"
	"fmt"
	"io"
	"slices"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
)

// CheckKeyIsUnused returns an error unless the operator directory shows that the shard was never created. A cluster that
// has lost every disk cannot show that. A marker that may be outdated suffices only if outside evidence would refute it.
func (c *Connection) CheckKeyIsUnused(ctx context.Context, log *ct.Log) error {
	if config.IsKeyUnused(c.directory, log.ID) {
		return nil
	}
	if config.HasKeyMarker(c.directory, log.ID) {
		if hasOutsideEvidence(c.describeNodes(ctx)) {
			return nil
		}
		return fmt.Errorf("its key may have signed already: the operator directory is a copy or from an earlier release, or the key was supplied, and no outside evidence would refuse a second creation. "+
			"That would fork the log. Only if the shard has never existed, add --confirm %s", log.Name)
	}
	return fmt.Errorf("its key may have signed in this cluster already: the shard has existed, or the operator directory is from a backup or an earlier release. "+
		"A second creation would fork the log, so start the nodes with their original data directories. Only if the shard has never existed here, add --confirm %s", log.Name)
}

// hasOutsideEvidence reports whether a sequencer node has answered, and each that has answered has a mirror or a witness.
func hasOutsideEvidence(nodes []NodeStatus) bool {
	var sourceCounts []int
	for _, node := range nodes {
		if node.EvidenceSourceCount != nil {
			sourceCounts = append(sourceCounts, *node.EvidenceSourceCount)
		}
	}
	return len(sourceCounts) > 0 && slices.Min(sourceCounts) > 0
}

// CheckImportIsFirst is CheckKeyIsUnused, except that a cutover may be repeated while the lock has its shard.
func (c *Connection) CheckImportIsFirst(ctx context.Context, log *ct.Log) error {
	refusal := c.CheckKeyIsUnused(ctx, log)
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
		if !config.HasKeyMarker(c.directory, log.ID) {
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
