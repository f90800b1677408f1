package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator"
)

const (
	detachmentRisks = `The shards continue from the nodes' disks, and no longer wait for the bucket.
That forks the log, which cannot be undone, in these cases:
  - More than f members of a write set (1 of 3, or 2 of 5) are absent, or have a disk
    that was restored from a snapshot. Such a disk can look intact.
  - A copy of the cluster is running or can start, and still reaches the bucket.
  - The bucket returns, and the nodes are later started on disks from before this
    command, or are rebuilt from that bucket.
Until another mirror is synchronous, the loss of every machine loses receipts.`

	detachmentSteps = `Next:
  1. Revoke the old bucket's credentials, or delete the bucket.
  2. Name another bucket in the cluster file, or "mirror: none", and run "tilelog apply".
     Until then, the shards wait for the old bucket after a power cut.`
)

func newMirrorCommand() *cobra.Command {
	return newCommandGroup("mirror", "Continue without a bucket that is down or lost", newMirrorDetachCommand())
}

func newMirrorDetachCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "detach [SHARD...]",
		Short: "Resume synchronous shards (default: all) without their bucket",
		Long: "Resume synchronous shards (default: all) whose bucket is lost, or is down for too long.\n" +
			"If the bucket works, apply \"mode: asynchronous\" instead, which has none of these risks.\n\n" + detachmentRisks,
	}
	isConfirmed := command.Flags().Bool("yes", false, "do not ask for confirmation")
	return runAsOperator(command, func(command *cobra.Command, connection *operator.Connection, arguments []string) error {
		ctx, output := command.Context(), command.OutOrStdout()
		logs, err := findAttachedLogs(command, connection, arguments)
		if err != nil {
			return err
		} else if len(logs) == 0 {
			_, err = fmt.Fprintln(output, "No shard waits for the mirror.")
			return err
		}
		for _, state := range connection.ReadRecoveryStates(ctx, logs) {
			fmt.Fprintln(output, state)
		}
		fmt.Fprintf(output, "\n%s\n", detachmentRisks)
		if !*isConfirmed {
			if err := readConfirmation(command); err != nil {
				return err
			}
		}
		// A shard that cannot be detached must not prolong the outage of the others.
		errs := parallel.Map(len(logs), logs, func(_ int, log *ct.Log) error { return connection.DetachMirror(ctx, command.ErrOrStderr(), log) })
		for i, log := range logs {
			if errs[i] == nil {
				fmt.Fprintf(output, "Shard %s is asynchronous.\n", log.Name)
			}
		}
		if err := errors.Join(errs...); err != nil {
			return err
		}
		_, err = fmt.Fprintln(output, detachmentSteps)
		return err
	})
}

func findAttachedLogs(command *cobra.Command, connection *operator.Connection, names []string) (attached []*ct.Log, _ error) {
	logs, err := findLogs(connection, names)
	if err != nil {
		return nil, err
	} else if len(names) == 0 {
		logs = connection.Logs
	}
	for _, log := range logs {
		if isAttached, err := connection.IsAttachedToMirror(command.Context(), log); err != nil {
			return nil, err
		} else if isAttached {
			attached = append(attached, log)
		}
	}
	return attached, nil
}
