package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/operator"
)

func newStatusCommand() *cobra.Command {
	var isJSON, showsClients bool
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes, the shards and every problem",
		Long: `Show the cause, the effect and the next step of every problem, then the nodes and
the shards. The exit status is 1 if there is a problem, other than an advisory one:
refused or rejected requests, missing health checks, past restarts, a configuration or
roots that a node has not loaded, a suspended shard, or a mirror that is not yet
synchronous or complete.`,
		Args: cobra.NoArgs,
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	command.Flags().BoolVar(&showsClients, "clients", false, "also show the heaviest clients and samples of error responses")
	command.Flags().DurationVar(&timeout, "wait", 0, "wait up to this `duration` for the cluster to become healthy")
	return runWithOperatorDirectory(command, func(directory string, _ []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		status, err := operator.WaitUntilHealthy(ctx, command.ErrOrStderr(), directory)
		if err != nil {
			return err
		}
		if err := printTextOrJSON(command, status, isJSON); err != nil {
			return err
		}
		if showsClients && !isJSON {
			fmt.Fprint(command.OutOrStdout(), "\n", status.FormatClients())
		}
		if len(status.Problems) > 0 {
			return errors.New("the cluster is not healthy")
		}
		return nil
	})
}
