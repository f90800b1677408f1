package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/testkit/load"
	"navarretrust.example/tilelog/internal/testkit/testca"
)

func newLoadCommand() *cobra.Command {
	options := load.DefaultOptions()
	var target loadTargetFlags
	var reportFile string
	var quiet, noRecord bool
	command := &cobra.Command{
		Use:     "load",
		Short:   "Send measured and recorded traffic to a static-ct-api log",
		Long:    "Send measured and recorded traffic to a static-ct-api log.\nThe exit status is 1 if a valid submission ends without a receipt.",
		Example: "  tilelog load --cluster DIR/cluster.json --rate 3000 --duration 1m",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := target.applyTo(&options); err != nil {
				return err
			}
			if !quiet {
				options.Progress = command.ErrOrStderr()
			}
			if options.RecordFile == "" && !noRecord {
				name := fmt.Sprintf("load-%s-%d.history", time.Now().UTC().Format("20060102-150405"), os.Getpid())
				options.RecordFile = filepath.Join(filepath.Dir(target.clusterFile), name)
			}
			return runLoad(command, options, reportFile)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	target.addFlags(command)
	flags.Float64Var(&options.Rate, "rate", options.Rate, "mean submissions per second, duplicates and invalid ones included; 0 runs only the readers")
	flags.IntVar(&options.Connections, "connections", 0, "run a closed loop with this many concurrent submissions instead of a rate")
	flags.DurationVar(&options.Duration, "duration", options.Duration, "length of the run; 0 runs until a signal")
	options.AddLeafFlags(flags)
	flags.StringVar(&options.CorpusFile, "corpus", "", "take new leaves from this `file` (see create-corpus)")
	options.AddTrafficFlags(flags)
	flags.StringVar(&options.RecordFile, "record", "", "new `file` for the record (default load-TIME-PID.history, beside the cluster file if there is one)")
	flags.BoolVar(&noRecord, "no-record", false, "write no record; the responses then cannot be verified")
	flags.StringVar(&reportFile, "json", "", "also write the report, with time series, to this `file`")
	flags.BoolVar(&quiet, "quiet", false, "show no progress")
	command.MarkFlagsMutuallyExclusive("rate", "connections")
	command.MarkFlagsMutuallyExclusive("record", "no-record")
	for _, name := range []string{"key-mix", "precertificate-share", "old-share", "large-leaf-share", "leaf-padding", "new-issuer-share", "issuer-padding"} {
		command.MarkFlagsMutuallyExclusive("corpus", name)
	}
	command.AddCommand(newLoadCreateCACommand(), newLoadCreateCorpusCommand())
	return command
}

func runLoad(command *cobra.Command, options load.Options, reportFile string) error {
	load.TuneGarbageCollector()
	report, err := load.Run(command.Context(), options)
	if err != nil {
		return err
	}
	_, err = fmt.Fprint(command.OutOrStdout(), report)
	if options.RecordFile != "" {
		command.PrintErrf("Check the responses: tilelog verify-history %s\n", options.RecordFile)
	}
	if reportFile != "" {
		encoded, encodeErr := json.Marshal(report)
		err = errors.Join(err, encodeErr, os.WriteFile(reportFile, append(encoded, '\n'), 0o600))
	}
	if failed := report.FinalErrors + report.Unanswered; failed > 0 {
		err = errors.Join(err, fmt.Errorf("%d of %d valid submissions received no receipt", failed, report.Submissions))
	}
	return err
}

func newLoadCreateCACommand() *cobra.Command {
	return &cobra.Command{
		Use:   "create-ca DIRECTORY",
		Short: "Create a test CA, unless it exists, and print the path of its roots",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := testca.Create(arguments[0]); err != nil {
				return err
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), filepath.Join(arguments[0], testca.RootsFile))
			return err
		},
	}
}

func newLoadCreateCorpusCommand() *cobra.Command {
	options := load.DefaultOptions()
	var target loadTargetFlags
	var leafCount int
	command := &cobra.Command{
		Use:   "create-corpus FILE",
		Short: "Sign leaves in advance, for runs on fresh logs with the same test CA and NotAfter ranges",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := target.applyTo(&options); err != nil {
				return err
			}
			options.CorpusFile = arguments[0]
			return load.WriteCorpus(command.Context(), options, leafCount)
		},
	}
	target.addFlags(command)
	options.AddLeafFlags(command.Flags())
	command.Flags().IntVar(&leafCount, "count", 100_000, "number of leaves")
	return command
}
