package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/operator"
)

func newStatusCommand() *cobra.Command {
	var isJSON bool
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes, the shards and every problem",
		Long:  "Show the nodes, the shards and every problem. The exit status is 1 unless the cluster is healthy.",
		Args:  cobra.NoArgs,
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	command.Flags().DurationVar(&timeout, "wait", 0, "wait up to this `duration` for the cluster to become healthy")
	return runAsOperator(command, func(command *cobra.Command, connection *operator.Connection, _ []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		status := connection.WaitUntilHealthy(ctx, command.ErrOrStderr())
		if err := printTextOrJSON(command, status, isJSON); err != nil || len(status.Problems) == 0 {
			return err
		}
		return errors.New("the cluster is degraded")
	})
}
