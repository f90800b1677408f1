package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator"
	"navarretrust.example/tilelog/internal/operator/importer"
	"navarretrust.example/tilelog/internal/operator/importer/fence"
)

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import",
		Short: "Move an existing static-ct-api log into the cluster",
		Long: "Move an existing static-ct-api log into the cluster.\n\n" +
			"Configure a shard with the log's key and origin, but do not create it. Run `copy` while\n" +
			"the log serves, then `cutover`. SOURCE is the log's monitoring URL, its directory,\n" +
			"or s3://BUCKET/PREFIX.",
	}
	command.AddCommand(newImportDescribeCommand(), newImportCopyCommand(), newImportCutoverCommand(), newImportKeyCommand())
	return command
}

// runAsImporter completes a command that takes the arguments SHARD and SOURCE.
func runAsImporter(command *cobra.Command, run func(context.Context, *importer.Importer) error) *cobra.Command {
	getWorkerCount := addWorkersFlag(command)
	openSource := addSourceFlags(command)
	isRelayed := command.Flags().Bool("relay", false, "read a URL only from this machine, and not from the storage nodes")
	command.Args = cobra.ExactArgs(2)
	return runAsOperator(command, func(command *cobra.Command, connection *operator.Connection, arguments []string) (err error) {
		options := importer.Options{
			Cluster: connection, StartPhase: showPhases(command.ErrOrStderr()), Logger: slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)),
		}
		if options.WorkerCount, err = getWorkerCount(connection.Table.Nodes()); err != nil {
			return err
		}
		if options.Log, err = connection.FindLog(ct.ShardName(arguments[0])); err != nil {
			return err
		}
		if options.Source, err = openSource(arguments[1]); err != nil {
			return err
		}
		if location := arguments[1]; !*isRelayed && !staticlog.IsDirectory(location) && !strings.HasPrefix(location, bucketScheme) {
			options.SourceURL = location
		}
		migration, err := importer.New(command.Context(), options)
		if err != nil {
			return err
		}
		return run(command.Context(), migration)
	})
}

func newImportCopyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "copy SHARD SOURCE",
		Short: "Copy, verify and index a running log; resumes an earlier run",
	}
	follow := command.Flags().Bool("follow", false, "keep copying until a signal or the cutover")
	partIndex := command.Flags().Uint16("part", 0, "with --parts, the `number` of this importer, from 0")
	partCount := command.Flags().Uint16("parts", 1, "`count` of importers that share the copy; above 1, a later copy or the cutover builds the index")
	command.MarkFlagsRequiredTogether("part", "parts")
	command.MarkFlagsMutuallyExclusive("follow", "parts")
	return runAsImporter(command, func(ctx context.Context, migration *importer.Importer) error {
		if *partIndex >= *partCount {
			return fmt.Errorf("--part is %d, expected less than --parts %d", *partIndex, *partCount)
		}
		size, err := migration.Copy(ctx, importer.Part{Index: ct.SegmentIndex(*partIndex), Count: ct.SegmentIndex(*partCount)})
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Copied up to tree size %d, the end of the source's last full segment of %d entries.\n"+
			"`tilelog import cutover` copies the rest. The cluster signs nothing until then.\n", size, ct.SegmentSize)
		if *follow {
			if err = migration.Follow(ctx); errors.Is(err, importer.ErrCreated) || errors.Is(err, context.Canceled) {
				return nil
			}
		}
		return err
	})
}

func newImportCutoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cutover SHARD SOURCE",
		Short: "Fence the old log permanently, and continue its tree in the cluster",
	}
	flags := command.Flags()
	flags.SortFlags = false
	sunlightLock := flags.String("sunlight-lock", "", "fence Sunlight through its SQLite checkpoints `file`; needs sqlite3")
	tesseractDirectory := flags.String("tesseract-directory", "", "fence TesseraCT through its POSIX storage `directory`")
	var key fence.Key
	flags.StringVar(&key.File, "source-key", "", "fence any other stopped log by renaming this key `file`")
	flags.StringVar(&key.Address, "source-address", "", "with --source-key: `host:port` on which the stopped log listened")
	flags.StringVar(&key.FinalCheckpointFile, "final-checkpoint", "", "`file` with the last checkpoint of a stopped log; with --source-key, it must cover all that the log committed")
	readOnly := flags.Bool("read-only", false, "freeze the shard at the source's tree; needs no fence if the source is permanently stopped")
	minCheckpointAge := flags.Duration("min-checkpoint-age", fence.DefaultMinCheckpointAge,
		"with --read-only and no fence: must exceed the source's idle checkpoint interval plus any cache lifetime")
	isDryRun := flags.Bool("dry-run", false, "copy and check, but do not fence the source; needs --load-balancer")
	checkPublicSide, isConfirmed := addPublicCheckFlags(command), addUnusedKeyFlag(command)
	command.MarkFlagsRequiredTogether("source-key", "source-address")
	command.MarkFlagsMutuallyExclusive("sunlight-lock", "tesseract-directory", "source-key")
	return runAsImporter(command, func(ctx context.Context, migration *importer.Importer) error {
		if *isDryRun && command.Flag("load-balancer").Value.String() == "" {
			return errors.New("--dry-run needs --load-balancer, the address to which the shard's host names will point")
		}
		var checkFence fence.Check
		cutover := importer.Cutover{IsFrozen: *readOnly}
		if key.FinalCheckpointFile != "" {
			var err error
			if cutover.FinalCheckpoint, err = staticlog.ReadCheckpointFile(key.FinalCheckpointFile, migration.Log); err != nil {
				return err
			}
		}
		switch {
		case *sunlightLock != "":
			cutover.ApplyFence, checkFence = fence.NewSunlightFence(*sunlightLock), fence.NewSunlightCheck(*sunlightLock)
			cutover.Running = fence.NewRunningSunlight(*sunlightLock, migration.Cluster.AuthorityKeyID)
		case *tesseractDirectory != "":
			cutover.ApplyFence, checkFence = fence.NewTesseraCTFence(*tesseractDirectory), fence.NewTesseraCTCheck(*tesseractDirectory)
			cutover.Running = fence.NewRunningTesseraCT(*tesseractDirectory, migration.Cluster.AuthorityKeyID)
		case key.File != "" && key.FinalCheckpointFile == "":
			return errors.New("--source-key needs --final-checkpoint")
		case key.File != "":
			cutover.ApplyFence, cutover.AdoptsFinalCheckpoint, checkFence = fence.RefuseUnpublishedEntries(flags.Arg(1), key.Apply), true, key.Check
		case *readOnly:
			fmt.Fprintf(command.ErrOrStderr(), "The cutover waits until the source's checkpoint is %v old, and first watches a TesseraCT directory for that long.\n", *minCheckpointAge)
			observe := fence.RefuseUnpublishedEntries(flags.Arg(1), fence.NewObservationFence(*minCheckpointAge))
			cutover.ApplyFence, cutover.IsPinned = fence.RefuseRunningTesseraCT(flags.Arg(1), *minCheckpointAge, observe), true
		default:
			return errors.New("a cutover needs a fence: --sunlight-lock, --tesseract-directory or --source-key")
		}
		// A pinned shard signs nothing.
		if !cutover.IsPinned && !isConfirmed(migration.Log) {
			if err := migration.Cluster.CheckImportIsFirst(ctx, migration.Log); err != nil {
				return fmt.Errorf("import shard %s: %w", migration.Log.Name, err)
			}
		}
		if err := checkPublicSide(ctx, migration, cutover); err != nil {
			return err
		}
		if *isDryRun {
			err := migration.Rehearse(ctx, cutover, checkFence)
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "Shard %s can take over, and the load balancer serves its URLs. The source is not fenced.\n", migration.Log.Name)
			}
			return err
		}
		outcome, err := migration.CutOver(ctx, cutover)
		if err == nil {
			migration.Cluster.RecordCreation(command.ErrOrStderr(), migration.Log)
			remark := fmt.Sprintf("%d entries were unpublished", outcome.UnpublishedCount)
			if cutover.IsPinned {
				remark = "read-only; the number of receipts that it lacks is unknown"
			}
			fmt.Fprintf(command.OutOrStdout(), "Shard %s took over at tree size %d (%s) in %v. Send its traffic to the cluster now.\n",
				migration.Log.Name, outcome.Final.Size, remark, outcome.Duration.Round(time.Millisecond))
		}
		return err
	})
}

func newImportKeyCommand() *cobra.Command {
	var recipients []config.AgeRecipient
	command := &cobra.Command{
		Use:   "sunlight-key SECRET_FILE NEW_PEM_FILE",
		Short: "Derive the PEM log key from a Sunlight secret",
		Args:  cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, arguments []string) error {
			key, err := fence.ReadSunlightKey(arguments[0])
			if err != nil {
				return err
			}
			content, err := config.EncodePrivateKey(key, recipients...)
			if err != nil {
				return err
			}
			file, err := os.OpenFile(arguments[1], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
			if err != nil {
				return err
			}
			_, err = file.Write(content)
			return errors.Join(err, file.Close())
		},
	}
	command.Flags().Func("age-recipient", "encrypt the file for this age public `key`", func(value string) error {
		recipients = append(recipients, config.AgeRecipient(value))
		return nil
	})
	return command
}
