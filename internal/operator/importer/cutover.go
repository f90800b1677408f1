package importer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/client/staticlog/clustersource"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator/importer/fence"
)

// Outcome describes a completed cutover.
type Outcome struct {
	Final ct.TreeHead
	// UnpublishedCount entries were committed by the source but not published.
	UnpublishedCount ct.TreeSize
	// Duration runs from the start of the fence to the cluster's first checkpoint.
	Duration time.Duration
}

// Cutover says how to end the source.
type Cutover struct {
	ApplyFence fence.Fence
	// Running is required unless the cutover is pinned or has a FinalCheckpoint.
	Running fence.RunningSource
	// IsFrozen keeps the shard from extending the source's tree.
	IsFrozen bool
	// IsPinned makes the shard serve the source's checkpoint and sign no other. It is for an
	// ApplyFence that cannot show that the log has signed nothing later.
	IsPinned bool
	// FinalCheckpoint, if it has a note, is the operator's proof of how far the live log came.
	FinalCheckpoint ct.Checkpoint
	// AdoptsFinalCheckpoint means that ApplyFence returns the tree of FinalCheckpoint, which may be unpublished.
	AdoptsFinalCheckpoint bool
}

// CutOver fences the source and continues its tree in the cluster. It can be repeated
// after an error, and after success.
func (m *Importer) CutOver(ctx context.Context, cutover Cutover) (Outcome, error) {
	// All that is slow or likely to fail happens while the source can still serve.
	unsealed, err := m.prepareCutover(ctx, cutover)
	if err != nil {
		return Outcome{}, err
	}
	defer unsealed.close()
	if unsealed != nil {
		if err := m.checkCluster(ctx, unsealed, cutover.IsPinned); err != nil {
			return Outcome{}, fmt.Errorf("the cluster cannot take over: %w\nThis run has not fenced the source", err)
		}
	}
	applyFence, isVerifiedRunning := cutover.ApplyFence, unsealed != nil && cutover.needsRunningSource()
	if isVerifiedRunning {
		applyFence = cutover.Running.ApplyFence
	}
	start := time.Now()
	final, err := applyFence(ctx, m.Log, m.Source, func(ctx context.Context, committed fence.FinalTree) error {
		return m.readCommittedEntries(ctx, unsealed, committed)
	})
	if err != nil {
		return Outcome{}, fmt.Errorf("fence the source: %w", err)
	}
	outcome, err := m.completeCutover(ctx, final, unsealed, cutover)
	if err != nil && cutover.IsPinned {
		return outcome, fmt.Errorf("%w\nThis run has not fenced the source. Remove the cause and run the same command again", err)
	} else if err != nil {
		return outcome, fmt.Errorf("%w\nThe source is fenced. Keep it so, remove the cause and run the command again", err)
	}
	outcome.Duration = time.Since(start)
	// The source is now a stale copy, which a cluster that has lost its data must not accept.
	if isVerifiedRunning {
		if _, err := cutover.ApplyFence(ctx, m.Log, m.Source, func(context.Context, fence.FinalTree) error { return nil }); err != nil {
			m.Logger.Warn("cannot record in the source that the cutover is complete; run the command again", "error", err)
		}
	}
	if err := m.state.deleteKeys(ctx); err != nil {
		m.Logger.Warn("cannot delete the import's state from the lock", "error", err)
	}
	return outcome, nil
}

// readCommittedEntries adds the unpublished entries to unsealed, which is nil for a shard that exists.
func (m *Importer) readCommittedEntries(ctx context.Context, unsealed *tail, committed fence.FinalTree) error {
	if unsealed == nil {
		return nil
	}
	tree, err := m.openTree(ctx, committed.Source, committed.TreeHead)
	if err == nil {
		err = m.extendTail(ctx, unsealed, tree)
	}
	if err != nil {
		return fmt.Errorf("the source's committed state: %w\nThis run has not fenced the source", err)
	}
	return nil
}

// prepareCutover copies all that the source has published. It returns nil for a
// shard that an earlier cutover has created.
func (m *Importer) prepareCutover(ctx context.Context, cutover Cutover) (*tail, error) {
	err := m.reserveShard(ctx)
	if errors.Is(err, ErrCreated) {
		return nil, m.checkExistingShard(ctx, cutover)
	} else if err != nil {
		return nil, err
	}
	if err := m.checkSourceIsCurrent(ctx, cutover); err != nil {
		return nil, err
	}
	// The source grows meanwhile. Each pass is shorter, or further ones gain nothing.
	var tree *staticlog.Tree
	for previousCount := ct.SegmentIndex(ct.MaxTreeSize); ; {
		start := m.copiedCount
		if tree, err = m.copyPublished(ctx, AllSegments); err != nil {
			return nil, err
		}
		count := m.copiedCount - start
		if count == 0 {
			break
		}
		if err := m.buildIndex(ctx); err != nil {
			return nil, err
		}
		if count >= previousCount {
			break
		}
		previousCount = count
	}
	// Only the fence can read a final checkpoint that is unpublished.
	if !cutover.AdoptsFinalCheckpoint {
		if err := verifyFinalCheckpoint(ctx, tree, cutover.FinalCheckpoint); err != nil {
			return nil, err
		}
	}
	unsealed, err := newTail(m.getCopiedSize())
	if err != nil {
		return nil, err
	}
	err = m.state.issuers.visitPages(func(fingerprints []ct.Fingerprint, _ [][]byte) error {
		return unsealed.copyIssuers(ctx, m.Source, m.WorkerCount, fingerprints)
	})
	if err == nil {
		err = unsealed.copySegmentRoots(ctx, tree, m.WorkerCount)
	}
	if err == nil {
		err = m.extendTail(ctx, unsealed, tree)
	}
	if err != nil {
		unsealed.close()
		return nil, fmt.Errorf("source: %w", err)
	}
	return unsealed, nil
}

// checkCluster runs the shard's creation as a dry run. Each attempt reads a new
// checkpoint, because a running source may have advanced a witness meanwhile.
func (m *Importer) checkCluster(ctx context.Context, unsealed *tail, isPinned bool) error {
	var warning sync.Once
	return retryOperation(ctx, func() error {
		published, err := m.Source.ReadCheckpoint(ctx, m.Log)
		if err != nil {
			return fmt.Errorf("source: %w", err)
		}
		err = m.Cluster.Sequencer.CheckImport(ctx, m.Log.Name, published.Note, unsealed.lastTimestamp, isPinned)
		// createShard waits for an earlier cutover that is about to be committed.
		if err == nil || errors.Is(err, sequencer.ErrAlreadyExists) {
			return nil
		}
		warning.Do(func() { m.Logger.Warn("the cluster cannot take over yet", "error", err, "timeout", retryTimeout) })
		return err
	})
}

func (m *Importer) completeCutover(ctx context.Context, final fence.FinalTree, unsealed *tail, cutover Cutover) (Outcome, error) {
	// A stale copy of the source's lock is behind this checkpoint.
	published, err := m.Source.ReadCheckpoint(ctx, m.Log)
	if err != nil {
		return Outcome{}, fmt.Errorf("source: %w", err)
	}
	final.Timestamp = max(final.Timestamp, published.Timestamp)
	tree, err := m.openTree(ctx, final.Source, final.TreeHead)
	if err == nil {
		err = tree.VerifyPrefix(ctx, published.TreeHead)
	}
	if err != nil {
		return Outcome{}, fmt.Errorf("the source's committed state: %w", err)
	}
	if err := verifyFinalCheckpoint(ctx, tree, cutover.FinalCheckpoint); err != nil {
		return Outcome{}, err
	}
	outcome := Outcome{Final: final.TreeHead, UnpublishedCount: final.Size - published.Size}
	if unsealed != nil {
		if err := m.extendTail(ctx, unsealed, tree); err != nil {
			return outcome, fmt.Errorf("source: %w", err)
		}
		imported := sequencer.ImportedTree{Head: final.TreeHead, SignedNote: published.Note, IsFrozen: cutover.IsFrozen, IsPinned: cutover.IsPinned}
		if published.Size < m.state.checkpoint.Size {
			imported.SignedNote = m.state.checkpoint.Note
		}
		imported.Head.Timestamp = max(final.Timestamp, m.state.checkpoint.Timestamp, unsealed.lastTimestamp)
		imported.WriteChunks = unsealed.writeChunks
		if err := m.createShard(ctx, imported, cutover); err != nil {
			return outcome, fmt.Errorf("create the shard: %w", err)
		}
	}
	return outcome, m.verifyShard(ctx, final.TreeHead)
}

func (m *Importer) createShard(ctx context.Context, imported sequencer.ImportedTree, cutover Cutover) error {
	return retryOperation(ctx, func() error {
		if record, err := m.Cluster.ReadLockRecord(ctx, m.Log); err != nil {
			return err
		} else if record.Head.IsCreated() {
			return cutover.checkLifecycle(record.Head)
		}
		err := m.Cluster.Sequencer.Import(ctx, m.Log.Name, imported)
		if errors.Is(err, sequencer.ErrAlreadyExists) {
			return fmt.Errorf("waiting for a standby to commit an earlier attempt, which needs every member of its write set; "+
				"if one is permanently lost, start a node with its name and an empty data directory: %s", err.Error())
		}
		return err
	})
}

// verifyShard returns an error unless the cluster's published tree extends head.
func (m *Importer) verifyShard(ctx context.Context, head ct.TreeHead) error {
	source := clustersource.Open(m.Cluster, m.Log.Name)
	checkpoint, err := source.ReadCheckpoint(ctx, m.Log)
	var tree *staticlog.Tree
	if err == nil {
		tree, err = m.openTree(ctx, source, checkpoint.TreeHead)
	}
	if err == nil {
		err = tree.VerifyPrefix(ctx, head)
	}
	if err != nil {
		return fmt.Errorf("compare the shard with the source: %w", err)
	}
	return nil
}
