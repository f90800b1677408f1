package main

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator"
)

func newRecoverCommand() *cobra.Command {
	var checkpointFiles []string
	var isDryRun bool
	command := &cobra.Command{
		Use:   "recover [SHARD...]",
		Short: "Resume shards that wait for a lost machine, a wiped lock or a confirmation",
		Long: `Show what the lock, each storage node and the mirror hold of each shard (default:
all), and a verdict. Then resume the shard if every majority of its write set includes
an intact data directory. Otherwise it signs nothing. A shard that is serving is not
changed. If resuming can fork the log, ask for confirmation on a terminal.

A volume that was rolled back to a snapshot is detected only if another member or
outside evidence has a later state. Otherwise, while a node does not answer, this
command can fork the log: start that node instead. The command also overrides a
mirror that cannot confirm the history, so it forks the log if all hosts were
restored from snapshots, or are copies.`,
	}
	command.Flags().StringArrayVar(&checkpointFiles, "checkpoint", nil, "`file` with a checkpoint that the tree must cover; it can only cause a refusal, or halt a shard that has forked (repeatable)")
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "only show the evidence and the verdict, and compare the served trees with --checkpoint")
	command.Flags().Bool("yes", false, "do not ask for confirmation on a terminal")
	fromMirror := addMirrorRecoveryFlags(command)
	return runAsOperator(command, func(command *cobra.Command, connection *operator.Connection, arguments []string) error {
		logs, err := findLogs(connection, arguments)
		if err != nil {
			return err
		}
		if len(logs) == 0 {
			logs = connection.Logs
		}
		checkpoints, err := readCheckpoints(connection, logs, checkpointFiles)
		if err != nil {
			return err
		}
		if fromMirror.isRequested || fromMirror.isCopyTrusted {
			return fromMirror.rebuildShards(command, connection, logs, checkpoints, len(arguments) == 0, isDryRun)
		}
		ctx, output := command.Context(), command.OutOrStdout()
		var forecasts []operator.RecoveryForecast
		for _, state := range connection.ReadRecoveryStates(ctx, logs) {
			forecast := state.ForecastRecovery(checkpoints[state.Log])
			fmt.Fprintf(output, "%v\n%v\n\n", state, forecast)
			forecasts = append(forecasts, forecast)
		}
		if !isDryRun && slices.ContainsFunc(forecasts, func(forecast operator.RecoveryForecast) bool { return len(forecast.ForkRisks) > 0 }) {
			if err := confirmRecovery(command); err != nil {
				return err
			}
		}
		// A shard that cannot be recovered must not prolong the outage of the others.
		errs := parallel.Map(len(logs), logs, func(i int, log *ct.Log) error {
			known, isSupplied := checkpoints[log]
			switch {
			case isDryRun && isSupplied:
				return connection.CompareCheckpoints(ctx, output, log, known)
			case isDryRun:
				return nil
			case forecasts[i].IsLost && !isSupplied:
				return fmt.Errorf("shard %s is not recovered: %s", log.Name, forecasts[i].Summary)
			case len(arguments) == 0 && !isSupplied && connection.IsShardAbsent(ctx, log):
				_, err := fmt.Fprintf(output, "Shard %s is not created, so it is skipped.\n", log.Name)
				return err
			}
			err := connection.RecoverShard(ctx, output, log, known, forecasts[i].OmitsMember || !needsConfirmation(command))
			if len(arguments) == 0 && !isSupplied && errors.Is(err, operator.ErrBeingImported) {
				_, err = fmt.Fprintf(output, "Shard %s is being imported, so it is skipped.\n", log.Name)
			}
			return err
		})
		if len(arguments) == 0 {
			errs = append(errs, connection.CheckShardsAreKnown(ctx, connection.DescribeMembers(ctx)))
		}
		return errors.Join(errs...)
	})
}

// needsConfirmation is true only on a terminal, and not with --yes.
func needsConfirmation(command *cobra.Command) bool {
	isConfirmed, _ := command.Flags().GetBool("yes") // Without the flag, the command asks.
	input, isFile := command.InOrStdin().(*os.File)
	return !isConfirmed && isFile && term.IsTerminal(int(input.Fd()))
}

func confirmRecovery(command *cobra.Command) error {
	if !needsConfirmation(command) {
		return nil
	}
	return readConfirmation(command)
}

func readCheckpoints(connection *operator.Connection, logs []*ct.Log, paths []string) (map[*ct.Log][]ct.Checkpoint, error) {
	checkpoints := map[*ct.Log][]ct.Checkpoint{}
	for _, path := range paths {
		content, err := config.ReadCheckpointFile(path)
		if err != nil {
			return nil, err
		}
		log, checkpoint, err := connection.VerifyCheckpoint(content)
		switch {
		case err != nil:
			return nil, fmt.Errorf("%s: %w", path, err)
		case !slices.Contains(logs, log):
			return nil, fmt.Errorf("%s is a checkpoint of shard %s, which is not among the arguments", path, log.Name)
		}
		checkpoints[log] = append(checkpoints[log], checkpoint)
	}
	return checkpoints, nil
}
