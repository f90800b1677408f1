package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator"
)

const mirrorRecoveryRisk = `This forks the log if the bucket was rolled back to a snapshot, or if the cluster
has continued without it through "tilelog mirror detach".
Any old machine that still runs can no longer sign afterwards.`

// mirrorRecovery is `tilelog recover --from-mirror`.
type mirrorRecovery struct {
	isRequested, isCopyTrusted bool
}

func addMirrorRecoveryFlags(command *cobra.Command) *mirrorRecovery {
	r := new(mirrorRecovery)
	command.Flags().BoolVar(&r.isRequested, "from-mirror", false, "rebuild synchronous shards, writable, from the mirror's bucket, after the loss of every data directory")
	command.Flags().BoolVar(&r.isCopyTrusted, "trust-copy", false, "with --from-mirror: the bucket is a complete copy, taken after the last node had stopped")
	return r
}

// rebuildShards lets no refusal delay the other shards. maySkip exempts those that were never created.
func (r *mirrorRecovery) rebuildShards(
	command *cobra.Command, connection *operator.Connection, logs []*ct.Log, checkpoints map[*ct.Log][]ct.Checkpoint, maySkip, isDryRun bool,
) error {
	if !r.isRequested {
		return errors.New("--trust-copy needs --from-mirror")
	}
	ctx, output := command.Context(), command.OutOrStdout()
	newRecovery := func(log *ct.Log) operator.MirrorRecovery {
		return operator.MirrorRecovery{Log: log, Checkpoints: checkpoints[log], IsCopyTrusted: r.isCopyTrusted}
	}
	refusals := parallel.Map(len(logs), logs, func(_ int, log *ct.Log) error { return connection.CheckMirrorRecovery(ctx, output, newRecovery(log)) })
	var accepted []*ct.Log
	var errs []error
	for i, state := range connection.ReadRecoveryStates(ctx, logs) {
		fmt.Fprintln(output, state)
		switch log := logs[i]; {
		case refusals[i] == nil:
			fmt.Fprintf(output, "Verdict: shard %s can continue from the bucket, or is serving already.\n\n", log.Name)
			accepted = append(accepted, log)
		case maySkip && errors.Is(refusals[i], sequencer.ErrNotInMirror):
			fmt.Fprintf(output, "Verdict: the bucket has no trace of shard %s, so it is skipped.\n\n", log.Name)
		default:
			fmt.Fprintf(output, "Verdict: %v\n\n", refusals[i])
			errs = append(errs, refusals[i])
		}
	}
	if len(accepted)+len(errs) == 0 {
		return errors.New("the bucket has none of the shards; check the bucket and the prefix in outside_evidence.mirror")
	}
	if len(accepted) == 0 || isDryRun {
		return errors.Join(errs...)
	}
	fmt.Fprintln(output, mirrorRecoveryRisk)
	if err := confirmRecovery(command); err != nil {
		return err
	}
	errs = append(errs, parallel.Map(len(accepted), accepted, func(_ int, log *ct.Log) error { return connection.RecoverFromMirror(ctx, output, newRecovery(log)) })...)
	if err := errors.Join(errs...); err != nil {
		return err
	}
	_, err := fmt.Fprintln(output, "Submissions get 503 until the nodes have rebuilt the deduplication index. `tilelog status` shows the progress.")
	return err
}
