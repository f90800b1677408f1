package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/scenario"
)

func newStallCommand(space *workspace) *cobra.Command {
	command := &cobra.Command{Use: "stall", Args: cobra.NoArgs, Short: "Pause all nodes behind HAProxy, with TLS on both sides, and measure the recovery"}
	options := scenario.StallOptions{WarmUp: 3 * time.Second, Observation: 10 * time.Second}
	command.Flags().DurationVar(&options.Stall, "duration", 2*time.Second, "length of the pause")
	command.RunE = func(*cobra.Command, []string) error {
		ctx := command.Context()
		options.Rate = space.rate
		return space.runOnDev(command, "", func(cluster *harness.Cluster) error {
			if err := cluster.EnablePublicTLS(ctx); err != nil {
				return err
			}
			if _, err := cluster.StartHAProxy(ctx, true); err != nil {
				return err
			}
			report, err := scenario.MeasureStall(ctx, cluster, options)
			if err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), report)
			_, err = cluster.VerifyHistory(ctx, 0)
			return err
		})
	}
	return command
}
