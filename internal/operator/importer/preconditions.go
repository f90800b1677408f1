package importer

import (
	"context"
	"fmt"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// needsRunningSource reports whether only a new checkpoint can show that the source is no stale copy.
func (c Cutover) needsRunningSource() bool { return !c.IsPinned && c.FinalCheckpoint.Note == nil }

// checkSourceIsCurrent refuses what may be a stale copy of the source. Its files agree with
// each other, so only a new checkpoint or one from elsewhere distinguishes the original.
func (m *Importer) checkSourceIsCurrent(ctx context.Context, cutover Cutover) error {
	published, err := m.Source.ReadCheckpoint(ctx, m.Log)
	if err != nil {
		return fmt.Errorf("source: %w", err)
	}
	if !cutover.needsRunningSource() {
		return nil
	}
	m.Logger.Info("waiting for the source's next checkpoint")
	return cutover.Running.VerifyOriginal(ctx, m.Log, m.Source, published.TreeHead)
}

// verifyFinalCheckpoint accepts any tree if expected is zero.
func verifyFinalCheckpoint(ctx context.Context, tree *staticlog.Tree, expected ct.Checkpoint) error {
	err := tree.VerifyPrefix(ctx, expected.TreeHead)
	if err == nil && tree.Timestamp < expected.Timestamp {
		err = fmt.Errorf("its timestamp is %d, expected at least %d", tree.Timestamp, expected.Timestamp)
	}
	if err != nil {
		return fmt.Errorf("the source does not extend --final-checkpoint, so it may be a stale copy: %w", err)
	}
	return nil
}

// checkExistingShard admits only the repetition of the cutover that has created the shard.
func (m *Importer) checkExistingShard(ctx context.Context, cutover Cutover) error {
	published, err := m.Source.ReadCheckpoint(ctx, m.Log)
	if err == nil {
		err = m.verifyShard(ctx, published.TreeHead)
	}
	if err != nil && cutover.IsPinned {
		return fmt.Errorf("%w: %w\nThe lock records the shard. If every node's disk is lost, rebuild the cluster with a new, empty external lock", ErrCreated, err)
	} else if err != nil {
		return fmt.Errorf("%w: %w", ErrCreated, err)
	}
	record, err := m.Cluster.ReadLockRecord(ctx, m.Log)
	if err != nil {
		return err
	}
	return cutover.checkLifecycle(record.Head)
}

func (c Cutover) checkLifecycle(head protocol.Head) error {
	if actual, expected := describeLifecycle(head.Lifecycle >= protocol.Frozen, head.IsPinned()), describeLifecycle(c.IsFrozen, c.IsPinned); actual != expected {
		return fmt.Errorf("%w: it is %s, but this command would make it %s; `tilelog shard freeze` freezes an active shard, and nothing reverses that", ErrCreated, actual, expected)
	}
	return nil
}

func describeLifecycle(isFrozen, isPinned bool) string {
	switch {
	case isPinned:
		return "frozen at the source's checkpoint"
	case isFrozen:
		return "frozen"
	default:
		return "active"
	}
}
