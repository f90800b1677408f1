// Package fence stops another log implementation from extending its tree, now and
// after any restart, and reads the last tree that it committed. It deletes nothing.
package fence

import (
	"context"
	"errors"
	"fmt"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// Marker is prepended to a source's commit record, which the source then cannot parse.
	Marker = "fenced by tilelog import v1\n"
	// observationDuration spans several checkpoints of a busy source.
	observationDuration = 5 * time.Second
	// DefaultMinCheckpointAge spans several checkpoints of an idle source. TesseraCT
	// republishes every 30 s by default.
	DefaultMinCheckpointAge = 2 * time.Minute
)

// FinalTree is the last tree that a fenced source committed, published or not.
type FinalTree struct {
	// TreeHead has the timestamp of the last checkpoint, which entries may exceed.
	ct.TreeHead
	// Source has the unpublished tiles too.
	Source staticlog.Source
}

// Verifier returns an error if a tree cannot be imported. A Fence calls it before its irreversible step
// if it can keep the source from committing meanwhile, and then fails without any change.
type Verifier func(context.Context, FinalTree) error

// Fence fences the log that publishes to source. It can be repeated, with the same result.
type Fence func(ctx context.Context, log *ct.Log, source staticlog.Source, verify Verifier) (FinalTree, error)

// NewObservationFence fences nothing. It is for a log that is permanently stopped, and takes its
// checkpoint as final if it does not change for observationDuration, nor before its
// timestamp is minCheckpointAge old.
func NewObservationFence(minCheckpointAge time.Duration) Fence {
	return func(ctx context.Context, log *ct.Log, source staticlog.Source, _ Verifier) (FinalTree, error) {
		first, err := source.ReadCheckpoint(ctx, log)
		if err != nil {
			return FinalTree{}, err
		}
		deadline := computeAgeDeadline(first.TreeHead, minCheckpointAge)
		for wait.Sleep(ctx, observationDuration) {
			isOldEnough := !time.Now().Before(deadline)
			switch latest, err := source.ReadCheckpoint(ctx, log); {
			case err != nil:
				return FinalTree{}, err
			case latest.TreeHead != first.TreeHead:
				return FinalTree{}, errors.New("the source still publishes checkpoints; stop it first")
			case isOldEnough:
				return FinalTree{TreeHead: first.TreeHead, Source: source}, nil
			}
		}
		return FinalTree{}, ctx.Err()
	}
}

// WaitForNextCheckpoint returns once source publishes a checkpoint after first, which no stale copy of a log
// does. It fails when first is DefaultMinCheckpointAge old.
func WaitForNextCheckpoint(ctx context.Context, log *ct.Log, source staticlog.Source, first ct.TreeHead) error {
	const pollInterval = 250 * time.Millisecond
	deadline := computeAgeDeadline(first, DefaultMinCheckpointAge)
	for isExpired := false; !isExpired; {
		if !wait.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
		isExpired = !time.Now().Before(deadline)
		if latest, err := source.ReadCheckpoint(ctx, log); err != nil || latest.Timestamp > first.Timestamp {
			return err
		}
	}
	return fmt.Errorf("the source's checkpoint of size %d is %v old, so the log is stopped, or the source is a stale copy, whose import would fork the log; "+
		"if it is stopped, pass its last checkpoint from its public URL or a monitor as --final-checkpoint", first.Size, time.Since(first.Timestamp.Time()).Round(time.Second))
}

// computeAgeDeadline returns when head will have the given age. A future timestamp counts as the present.
func computeAgeDeadline(head ct.TreeHead, age time.Duration) time.Time {
	return time.Now().Add(age - max(0, time.Since(head.Timestamp.Time())))
}

// verifyCovers refuses a commit record that is older than a checkpoint which was
// read before it. committed may lack a timestamp.
func verifyCovers(committed, published ct.TreeHead) error {
	if committed.Size < published.Size || committed.Timestamp != 0 && committed.Timestamp < published.Timestamp {
		return fmt.Errorf("its tree (size %d, timestamp %d) is older than the published checkpoint (size %d, timestamp %d), so it is not what the source uses",
			committed.Size, committed.Timestamp, published.Size, published.Timestamp)
	}
	return nil
}
