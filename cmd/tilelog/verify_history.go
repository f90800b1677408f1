package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/testkit/history"
	"navarretrust.example/tilelog/internal/testkit/targetfile"
)

func newVerifyHistoryCommand() *cobra.Command {
	var options history.VerifyOptions
	var clusterFile, tlsRootsFile string
	var printJSON bool
	command := &cobra.Command{
		Use:   "verify-history RECORD...",
		Short: "Check the records of load runs against the log's promises",
		Long: "Check the records of load runs against the log's promises, downloading the whole tree from the running log.\n" +
			"The exit status is 1 if a promise was violated or the records prove nothing.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			options.RecordFiles = arguments
			if options.TLS, err = readLoadTLSConfig(tlsRootsFile); err != nil {
				return err
			}
			if clusterFile != "" {
				target, err := targetfile.ReadCluster(clusterFile)
				if err != nil {
					return err
				}
				options.Logs = target.Logs
			}
			result, err := history.Verify(command.Context(), options)
			failure := errors.Join(err, result.Err())
			switch output := command.OutOrStdout(); {
			case printJSON:
				err = json.NewEncoder(output).Encode(result)
			case failure == nil:
				_, err = fmt.Fprintf(output, "%s\nPASS: P1 to P5 hold\n", result)
			case result.Receipts > 0:
				_, err = fmt.Fprintln(output, result)
			default:
				return failure
			}
			return errors.Join(failure, err)
		},
	}
	flags := command.Flags()
	flags.DurationVar(&options.MaxWriteGap, "max-write-gap", 1500*time.Millisecond, "longest permitted time without a new receipt while a submission is pending; 0 is unlimited")
	flags.DurationVar(&options.ClockTolerance, "clock-tolerance", history.DefaultClockTolerance, "how far a timestamp may be ahead of the recording client's clock")
	flags.StringVar(&clusterFile, "cluster", "", "cluster.json `file` with the current addresses (default the recorded ones)")
	flags.StringVar(&tlsRootsFile, "tls-roots", "", tlsRootsUsage)
	flags.BoolVar(&printJSON, "json", false, "print the result as JSON")
	return command
}
