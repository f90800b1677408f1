package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator"
	"navarretrust.example/tilelog/internal/operator/fsck"
)

func newFsckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fsck {SHARD | --public-key FILE URL_OR_DIRECTORY}",
		Short: "Verify every copy of a shard, or any static-ct-api log",
		Long: "Verify a log's tiles and issuers against its signed checkpoint, and name each bad object.\n" +
			"For a shard, also verify every segment copy, write set member and deduplication replica.",
		Args: cobra.ExactArgs(1),
	}
	publicKeyFile := command.Flags().String("public-key", "", "PEM `file` with the key of the log at a URL or in a directory")
	getWorkerCount := addWorkersFlag(command)
	runCheck := func(log *ct.Log, nodes []topology.Node, check func(fsck.Options) (fsck.Summary, error)) (err error) {
		options := fsck.Options{
			Log: log, StartPhase: showPhases(command.ErrOrStderr()), ReportProblem: func(problem error) { fmt.Fprintln(command.OutOrStdout(), problem) },
		}
		if options.WorkerCount, err = getWorkerCount(nodes); err != nil {
			return err
		}
		start := time.Now()
		summary, err := check(options)
		if err != nil {
			return fmt.Errorf("the check did not finish: %w", err)
		}
		fmt.Fprintf(command.OutOrStdout(), "%s: %d of %d entries (%.1f MB) match the checkpoint, %d issuers, %d problems, in %v\n", log.Origin, summary.EntryCount,
			summary.Checkpoint.Size, float64(summary.EntryBytes)/1e6, summary.IssuerCount, summary.ProblemCount, time.Since(start).Round(time.Millisecond))
		if summary.ProblemCount > 0 {
			return errors.New("the check found problems")
		}
		return nil
	}
	checkShard := runAsOperator(command, func(command *cobra.Command, connection *operator.Connection, arguments []string) error {
		log, err := connection.FindLog(ct.ShardName(arguments[0]))
		if err != nil {
			return fmt.Errorf("%w; a URL or directory needs --public-key", err)
		}
		return runCheck(log, connection.Table.Nodes(), func(options fsck.Options) (fsck.Summary, error) {
			return fsck.CheckShard(command.Context(), connection, options)
		})
	}).RunE
	command.MarkFlagsMutuallyExclusive("operator", "public-key")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *publicKeyFile == "" {
			return checkShard(command, arguments)
		}
		source, log, err := openForeignLog(command.Context(), arguments[0], *publicKeyFile)
		if err != nil {
			return err
		}
		return runCheck(log, nil, func(options fsck.Options) (fsck.Summary, error) {
			return fsck.CheckLog(command.Context(), source, options)
		})
	}
	return command
}

// openForeignLog takes the origin from the checkpoint: the key alone identifies a log.
func openForeignLog(ctx context.Context, location, publicKeyFile string) (staticlog.Source, *ct.Log, error) {
	publicKey, err := config.ReadPublicKey(publicKeyFile)
	if err != nil {
		return nil, nil, err
	}
	source, err := staticlog.Open(location)
	if err != nil {
		return nil, nil, err
	}
	signedNote, err := source.ReadUncompressed(ctx, ct.CheckpointPath)
	if err != nil {
		return nil, nil, err
	}
	origin, _, _ := bytes.Cut(signedNote, []byte("\n"))
	log, err := ct.NewLog("", string(origin), publicKey)
	return source, log, err
}
