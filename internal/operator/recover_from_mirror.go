package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/format/ct"
)

// MirrorRecovery has the arguments of `tilelog recover --from-mirror` for one shard.
type MirrorRecovery struct {
	Log *ct.Log
	// Checkpoints are from outside the cluster. They can only cause a refusal or a halt.
	Checkpoints   []ct.Checkpoint
	IsCopyTrusted bool
}

// CheckMirrorRecovery returns the refusal that RecoverFromMirror would get, and changes nothing.
func (c *Connection) CheckMirrorRecovery(ctx context.Context, output io.Writer, recovery MirrorRecovery) error {
	return c.sendMirrorRecovery(ctx, output, recovery, true)
}

// RecoverFromMirror continues a shard from the bucket, and returns once it serves its checkpoint. Submissions may still wait for the index.
func (c *Connection) RecoverFromMirror(ctx context.Context, output io.Writer, recovery MirrorRecovery) error {
	if err := c.sendMirrorRecovery(ctx, output, recovery, false); err != nil {
		return err
	}
	return c.haltUnlessExtended(ctx, output, recovery.Log, recovery.Checkpoints)
}

// sendMirrorRecovery gives an attempt no timeout, because the sequencer ends one that makes no progress. It repeats failed ones for commandTimeout.
func (c *Connection) sendMirrorRecovery(ctx context.Context, output io.Writer, recovery MirrorRecovery, isDryRun bool) error {
	command := sequencer.MirrorRecovery{SignedNote: findNewestCheckpoint(recovery.Checkpoints).Note, IsCopyTrusted: recovery.IsCopyTrusted, IsDryRun: isDryRun}
	var deadline time.Time
	err := waitUntilDone(ctx, output, func() ([]string, error) {
		err := c.Sequencer.RecoverFromMirror(ctx, recovery.Log.Name, command)
		if deadline.IsZero() {
			deadline = time.Now().Add(commandTimeout)
		}
		if err == nil || errors.Is(err, sequencer.ErrHalted) || errors.Is(err, sequencer.ErrNotInMirror) || time.Now().After(deadline) {
			return nil, err
		}
		return []string{fmt.Sprintf("shard %s: %v", recovery.Log.Name, err)}, nil
	})
	if err != nil {
		return fmt.Errorf("shard %s is not rebuilt: %w", recovery.Log.Name, err)
	}
	return nil
}
